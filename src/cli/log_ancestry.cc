#include "cli/log_ancestry.h"

#include "postgres/wal_decoder.h"

namespace pagestore {
namespace {

// Returns the first entry that ends at or above lsn.
Task<Result<LogEntry>> find_entry(Database& database, Lsn lsn) {
  CO_ASSIGN_OR_RETURN(const LogStatus status, co_await database.get_log_status());
  LogEntry entry;
  uint64_t first_index = status.first_index;
  uint64_t end_index = status.commit_position.index + 1;
  while (first_index < end_index) {
    const uint64_t index = first_index + (end_index - first_index) / 2;
    CO_ASSIGN_OR_RETURN(auto entries, co_await database.read_log(index, 1));
    if (entries.empty())
      co_return make_error(ErrorCode::kUnavailable, "the log has no entry with index={}", index);
    if (entries.front().position.lsn < lsn) {
      first_index = index + 1;
    } else {
      end_index = index;
      entry = std::move(entries.front());
    }
  }
  co_return entry;
}

// Returns the cursor after the record that ends at lsn or contains it.
Task<Result<postgres::WalCursor>> find_cursor(Database& database, Lsn lsn) {
  CO_ASSIGN_OR_RETURN(const LogEntry entry, co_await find_entry(database, lsn));
  const auto* chunk = entry.find_content<WalChunk>();
  if (chunk == nullptr || chunk->start_lsn > lsn) {
    co_return make_error(ErrorCode::kLsnTooOld, "the retained log starts after it");
  }
  postgres::WalDecoder decoder(postgres::WalDecoder::CrcCheck::kSkip);
  decoder.start_chunk(entry.start_cursor, chunk->bytes);
  while (decoder.get_cursor().end_lsn == Lsn{} || get_next_record_lsn(decoder.get_cursor()) < lsn) {
    CO_ASSIGN_OR_RETURN(const postgres::DecodedRecord* record, decoder.read_record());
    if (record == nullptr) break;
  }
  co_return decoder.get_cursor();
}

}  // namespace

Task<Status> check_log_ancestry(Database& database, postgres::TimelineHistory history,
                                Lsn end_lsn) {
  const Result<postgres::WalCursor> cursor = co_await find_cursor(database, end_lsn);
  if (!cursor) {
    co_return make_error(
        cursor.error().code,
        "the log has left the source's timeline {}, and it is unknown whether that was "
        "before the source's end {}: {}",
        history.back().timeline, end_lsn, cursor.error().message);
  }
  co_return postgres::check_history_contains(history, *cursor);
}

}  // namespace pagestore
