#include "controller/log_release.h"

#include "controller/layer_read_back.h"
#include "log/archive_release.h"

namespace pagestore {
namespace {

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
