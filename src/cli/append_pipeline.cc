#include "cli/append_pipeline.h"

namespace pagestore {

Task<Status> AppendPipeline::append(AppendContent content, Callback on_acknowledged) {
  co_await writer_.wait_for_capacity();
  CO_RETURN_IF_ERROR(status_);
  tasks_.spawn(
      await_acknowledgement(writer_.append(std::move(content)), std::move(on_acknowledged)));
  co_return status_;
}

Task<Status> AppendPipeline::wait_until_idle() {
  while (tasks_.get_task_count() != 0) co_await completed_.wait();
  co_return status_;
}

Task<> AppendPipeline::await_acknowledgement(Future<Result<Lsn>> future, Callback on_acknowledged) {
  if (const Result<Lsn> result = co_await future) {
    on_acknowledged();
  } else if (status_) {
    status_ = Failure(result.error());
  }
  completed_.notify_all();
}

}  // namespace pagestore
