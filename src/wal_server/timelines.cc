#include "wal_server/timelines.h"

#include "postgres/control_file.h"
#include "postgres/redo/resource_manager.h"
#include "postgres/timestamp.h"
#include "postgres/version_layouts.h"
#include "postgres/wal_decoder.h"
#include "postgres/wal_format.h"

namespace pagestore::wal_server {
namespace {

Task<Result<LogEntry>> read_entry(Database& database, uint64_t index) {
  CO_ASSIGN_OR_RETURN(auto entries, co_await database.await_log(index, 1));
  if (!entries.empty()) co_return std::move(entries.front());
  co_return make_error(ErrorCode::kUnavailable, "the log has not committed index={}", index);
}

// Returns the last entry from first_index to before end_index that starts below timeline.
Task<Result<std::optional<LogEntry>>> find_entry_below(Database& database, uint32_t timeline,
                                                       uint64_t first_index, uint64_t end_index) {
  std::optional<LogEntry> result;
  while (first_index < end_index) {
    const uint64_t index = first_index + (end_index - first_index) / 2;
    CO_ASSIGN_OR_RETURN(LogEntry entry, co_await read_entry(database, index));
    if (entry.start_cursor.timeline < timeline) {
      first_index = index + 1;
      result = std::move(entry);
    } else {
      end_index = index;
    }
  }
  co_return result;
}

// Returns the timelines that end within entry, without their start_lsn.
Result<postgres::TimelineHistory> list_ended_timelines(const LogEntry& entry) {
  postgres::TimelineHistory ranges;
  const WalChunk* chunk = entry.find_content<WalChunk>();
  if (chunk == nullptr) return ranges;
  postgres::WalDecoder decoder(postgres::WalDecoder::CrcCheck::kSkip);
  decoder.skip_large_state_effects();
  decoder.start_chunk(entry.start_cursor, chunk->bytes);
  for (postgres::WalCursor cursor = entry.start_cursor;; cursor = decoder.get_cursor()) {
    ASSIGN_OR_RETURN(const postgres::DecodedRecord* record, decoder.read_record());
    if (record == nullptr) return ranges;
    if (cursor.timeline != 0 && cursor.timeline != decoder.get_cursor().timeline)
      ranges.push_back({.timeline = cursor.timeline, .end_lsn = cursor.end_lsn});
  }
}

}  // namespace

postgres::WalWriter write_timeline_switch(postgres::WalCursor cursor, uint32_t timeline) {
  constexpr uint64_t kReplicaWalLevel = 1;  // With its padding. Only `minimal` affects a reader.
  Bytes main_data;
  append_fixed(main_data, postgres::make_timestamp(std::time(nullptr)).microseconds);
  append_fixed(main_data, timeline);
  append_fixed(main_data, cursor.timeline);
  if (postgres::get_layouts(cursor.major_version).has_wal_level_in_checkpoint)
    append_fixed(main_data, kReplicaWalLevel);
  cursor.timeline = timeline;  // Of a page that the record starts.
  postgres::WalWriter writer(cursor);
  writer.append_record({.resource_manager = postgres::kXlogId,
                        .info = postgres::kXlogEndOfRecovery,
                        .main_data = main_data});
  return writer;
}

Task<Result<postgres::TimelineHistory>> read_timeline_history(Database& database) {
  CO_ASSIGN_OR_RETURN(const LogStatus status, co_await database.get_log_status());
  postgres::TimelineHistory history{{.timeline = status.cursor.timeline}};
  for (uint64_t end_index = status.commit_position.index + 1; history.front().timeline > 1;) {
    CO_ASSIGN_OR_RETURN(
        const std::optional<LogEntry> entry,
        co_await find_entry_below(database, history.front().timeline,
                                  std::max<uint64_t>(status.first_index, 1), end_index));
    if (!entry) break;
    CO_ASSIGN_OR_RETURN(const auto ranges, list_ended_timelines(*entry));
    if (ranges.empty()) break;  // The entry has bound the log to its first timeline.
    history.insert(history.begin(), ranges.begin(), ranges.end());
    end_index = entry->position.index;
  }
  for (size_t index = 1; index < history.size(); ++index)
    history[index].start_lsn = history[index - 1].end_lsn;
  co_return history;
}

}  // namespace pagestore::wal_server
