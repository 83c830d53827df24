#include "controller/retention/log_release.h"

#include "controller/retention/layer_read_back.h"
#include "integrity/finding_log.h"
#include "log/archive/archive_release.h"

namespace pagestore {
namespace {

constexpr Duration kEntryReadTimeout = 1min;

// The request is derived from the names of objects. After a revert of the log's disks, the last one
// can be of the abandoned history, while the present entries are only in the journals. An entry
// that is released already, or that nothing can read, contradicts no name.
Task<Status> check_last_entry_has_expired(const TermContext& context, ReleaseLogRequest request) {
  CO_ASSIGN_OR_RETURN(const WorkerId leader, context.find_log_leader(request.database_id));
  const ReadLogRequest read{request.database_id, request.first_index - 1, 1};
  const auto entries = co_await context.call_worker(leader, read, kEntryReadTimeout);
  if (!entries && (entries.error().code == ErrorCode::kLsnTooOld ||
                   entries.error().code == ErrorCode::kCorruption)) {
    co_return {};
  }
  CO_RETURN_IF_ERROR(entries);
  if (entries->empty()) {
    co_return make_error(ErrorCode::kUnavailable, "index={} is not committed", read.first_index);
  }
  if (entries->front().position.lsn < request.retention_lsn) co_return {};
  co_return make_error(ErrorCode::kUnavailable,
                       "the log has position={}, but an archive object ends at that index below "
                       "retention_lsn={}, because the log's disks were reverted without the object "
                       "store",
                       entries->front().position, request.retention_lsn);
}

// For a leader that does not reach the object store.
Task<Result<uint64_t>> release_log_for_leader(const TermContext& context,
                                              ReleaseLogRequest request) {
  const auto commit_first_index = [&](uint64_t first_index) {
    return context.call_log_leader(SetFirstLogIndexRequest{request.database_id, first_index},
                                   context.runtime.get_time() + 2s);
  };
  CO_ASSIGN_OR_RETURN(const uint64_t first_index, co_await commit_first_index(1));
  const LogOptions options;
  Archive archive(context.runtime, context.object_store, options);
  co_return co_await release_archive(archive, request, first_index, /*swept_index=*/0,
                                     commit_first_index);
}

}  // namespace

Task<Status> read_back_and_release(const TermContext& context, BackupWriter& backups,
                                   BranchFamilies& families, ReleaseLogRequest request,
                                   uint64_t first_index) {
  CO_RETURN_IF_ERROR(co_await check_last_entry_has_expired(context, request));
  LayerReadBack read_back(context, backups, families, request.database_id);
  CO_RETURN_IF_ERROR(co_await read_back.check_release(first_index, request));
  // This is the release. No call to the object store lies between it and the check above.
  const SetFirstLogIndexRequest commit{request.database_id, request.first_index};
  CO_RETURN_IF_ERROR(co_await context.call_log_leader(commit, context.runtime.get_time() + 2s));
  // A layer can have been damaged since its read. Its repair uses the objects that are still there.
  CO_RETURN_IF_ERROR(co_await read_back.confirm_release());
  co_return co_await remove_log_entries(context, request);
}

Task<Status> remove_log_entries(const TermContext& context, ReleaseLogRequest request) {
  if (!co_await context.call_log_leader(request, context.runtime.get_time() + 2s)) {
    CO_RETURN_IF_ERROR(co_await release_log_for_leader(context, request));
  }
  co_return {};
}

}  // namespace pagestore
