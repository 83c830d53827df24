#include "log/leader.h"

namespace pagestore {

Task<Result<ComputeFiles>> Leader::get_compute_files() {
  CO_RETURN_IF_ERROR(co_await get_status());
  const auto files = replica_->get_committed_state().compute_files;
  co_return files ? *files : ComputeFiles();
}

Task<Result<EmptyResponse>> Leader::save_compute_files(SaveComputeFilesRequest request) {
  if (const size_t size = encode_tagged(request.files).size(); size > kMaxComputeFileBytes) {
    co_return make_error(ErrorCode::kInvalidArgument, "the files have size={}; the limit is {}",
                         size, kMaxComputeFileBytes);
  }
  CO_RETURN_IF_ERROR(co_await wait_until_ready());
  const TimePoint deadline = environment_.runtime.get_time() + environment_.options.request_timeout;
  uint64_t writer_epoch = 0;
  {
    const Semaphore::Permit permit = co_await proposal_mutex_.acquire();
    CO_RETURN_IF_ERROR(co_await wait_for_capacity(deadline));
    LogState state = make_next_state();
    writer_epoch = state.tail.writer_epoch;
    if (request.writer_epoch == writer_epoch &&
        (!state.compute_files || request.files.version > state.compute_files->version)) {
      state.compute_files = std::make_shared<const ComputeFiles>(std::move(request.files));
      propose(state, MembershipEntry{get_voters()});
    }
  }
  CO_RETURN_IF_ERROR(co_await confirm_tail());
  if (request.writer_epoch == writer_epoch) co_return EmptyResponse{};
  co_return make_error(ErrorCode::kFenced, "writer_epoch={} has been replaced by writer_epoch={}",
                       request.writer_epoch, writer_epoch);
}

}  // namespace pagestore
