#include "cli/log_ancestry.h"

#include "base/log.h"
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

Task<Status> compare_last_entry(Database& database, wal_source::ProvenWalReader& source) {
  const Lsn lsn = source.get_content_end_lsn();
  CO_ASSIGN_OR_RETURN(const LogEntry entry, co_await find_entry(database, lsn));
  const auto* chunk = entry.find_content<WalChunk>();
  if (chunk == nullptr || chunk->start_lsn > lsn) {
    co_return make_error(ErrorCode::kLsnTooOld, "the retained log starts after it");
  }
  CO_RETURN_IF_ERROR(source.check_last_record(entry.start_cursor));
  postgres::WalDecoder decoder(postgres::WalDecoder::CrcCheck::kSkip);
  decoder.start_chunk(entry.start_cursor, chunk->bytes);
  while (decoder.get_cursor().end_lsn == Lsn{} || get_next_record_lsn(decoder.get_cursor()) < lsn) {
    CO_ASSIGN_OR_RETURN(const postgres::DecodedRecord* record, decoder.read_record());
    if (record == nullptr) break;
    CO_RETURN_IF_ERROR(source.check_last_record(decoder.get_cursor()));
  }
  co_return postgres::check_history_contains(source.get_history(), decoder.get_cursor());
}

}  // namespace

Task<Status> check_log_ancestry(Database& database, wal_source::ProvenWalReader& source) {
  const Status status = co_await compare_last_entry(database, source);
  if (status || status.error().code == ErrorCode::kInvalidWal) co_return status;
  const Error& error = status.error();
  if (source.is_on_older_timeline()) {
    co_return wrap_error(
        error,
        "the log has left the source's timeline {}, and it is unknown whether that was "
        "before the source's end {}: {}",
        source.get_history().back().timeline, source.get_end_lsn(), error.message);
  }
  if (error.code != ErrorCode::kLsnTooOld && error.code != ErrorCode::kPermissionDenied) {
    co_return status;
  }
  log_warning("source_not_compared", {{"end_lsn", source.get_end_lsn()}, {"error", error}});
  co_return {};
}

}  // namespace pagestore
