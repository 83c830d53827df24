#include "cli/append_pipeline.h"

#include "postgres/wal_format.h"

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

WalChunk make_append_content(const postgres::WalChunk& chunk) {
  // The stream of an unbound cursor starts with a segment header, which states its LSN.
  const Lsn start_lsn = chunk.start_cursor.end_lsn != Lsn{}
                            ? chunk.start_cursor.end_lsn
                            : Lsn{load<postgres::WalPageHeader>(chunk.bytes.data()).page_lsn};
  return {.start_lsn = start_lsn, .bytes = chunk.bytes};
}

}  // namespace pagestore
