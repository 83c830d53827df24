#include "cli/log_ancestry.h"

#include "net/cluster_binding.h"
#include "protocol/record_cursors.h"
#include "runtime/retry.h"

namespace pagestore {
namespace {

constexpr Duration kRequestTimeout = 10s;
constexpr Duration kRetryTimeout = 30s;

Task<Result<RecordCursors>> request_cursors(ClientContext& context, Database& database,
                                            uint64_t index, Lsn lsn) {
  CO_RETURN_IF_ERROR(co_await database.get_log_status());  // Finds the present leader.
  const LogMember* const leader = database.get_route().find_log_leader();
  if (leader == nullptr) co_return make_error(ErrorCode::kUnavailable, "the log has no leader");
  co_return co_await context.endpoint.call(
      leader->location.address,
      ListRecordCursorsRequest{database.get_route().database_id, index, lsn}, kRequestTimeout);
}

Task<Result<RecordCursors>> read_cursors(ClientContext& context, Database& database, uint64_t index,
                                         Lsn lsn) {
  co_return co_await retry(context.runtime,
                           {10ms, 500ms, context.runtime.get_time() + kRetryTimeout},
                           [&] { return request_cursors(context, database, index, lsn); });
}

// Returns the cursors of the first entry that ends at or above lsn; none if there is no such entry.
Task<Result<RecordCursors>> find_cursors(ClientContext& context, Database& database, Lsn lsn) {
  CO_ASSIGN_OR_RETURN(const LogStatus status, co_await database.get_log_status());
  RecordCursors found;
  uint64_t first_index = status.first_index;
  uint64_t end_index = status.commit_position.index + 1;
  while (first_index < end_index) {
    const uint64_t index = first_index + (end_index - first_index) / 2;
    CO_ASSIGN_OR_RETURN(RecordCursors entry, co_await read_cursors(context, database, index, lsn));
    if (entry.end_lsn < lsn) {
      first_index = index + 1;
    } else {
      end_index = index;
      found = std::move(entry);
    }
  }
  co_return found;
}

// The log is released up to the start of a segment, so the cursor of its first entry is all that
// remains of an archive's last segment switch.
bool starts_after_source_record(const RecordCursors& entry, Lsn lsn) {
  if (entry.cursors.empty()) return false;
  const std::optional<Lsn> crc_lsn = postgres::find_last_crc_lsn(entry.cursors.front());
  return crc_lsn && *crc_lsn < lsn;
}

Task<Status> compare_last_entry(ClientContext& context, Database& database,
                                wal_source::ProvenWalReader& source) {
  const Lsn lsn = source.get_content_end_lsn();
  CO_ASSIGN_OR_RETURN(const RecordCursors entry, co_await find_cursors(context, database, lsn));
  if (!entry.has_wal_at_lsn && !starts_after_source_record(entry, lsn)) {
    co_return make_error(ErrorCode::kLsnTooOld, "the retained log starts after it");
  }
  for (const postgres::WalCursor& cursor : entry.cursors) {
    CO_RETURN_IF_ERROR(source.check_last_record(cursor));
  }
  co_return postgres::check_history_contains(source.get_history(), entry.cursors.back());
}

}  // namespace

Task<Status> check_log_ancestry(ClientContext& context, Database& database,
                                wal_source::ProvenWalReader& source) {
  const Status status = co_await compare_last_entry(context, database, source);
  if (status || status.error().code == ErrorCode::kInvalidWal) co_return status;
  const Error& error = status.error();
  if (source.is_on_older_timeline()) {
    co_return wrap_error(
        error,
        "the log has left the source's timeline {}, and it is unknown whether that was "
        "before the source's end {}: {}",
        source.get_history().back().timeline, source.get_end_lsn(), error.message);
  }
  co_return wrap_error(error,
                       "the source ends at {}, before the log, and it is unknown whether the log "
                       "has its records: {}",
                       source.get_end_lsn(), error.message);
}

}  // namespace pagestore
