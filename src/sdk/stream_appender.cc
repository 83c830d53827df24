#include "sdk/stream_appender.h"

#include <absl/cleanup/cleanup.h>

#include "client/wal_content.h"

namespace pagestore {

StreamAppender::StreamAppender(std::unique_ptr<Writer> writer, uint32_t first_timeline)
    : writer_(std::move(writer)),
      first_timeline_(first_timeline),
      cutter_(writer_->get_initial_cursor(), first_timeline),
      saved_lsn_(writer_->get_initial_cursor().end_lsn) {}

Task<Status> StreamAppender::append_bytes(ByteSpan bytes, std::optional<Lsn> end_lsn) {
  return run_append(save_bytes(bytes, end_lsn));
}

Task<Status> StreamAppender::append_chunk(WalChunk chunk) {
  return run_append(save_chunk(std::move(chunk)));
}

Task<Status> StreamAppender::run_append(Task<Status> append) {
  if (!status_) co_return status_;
  status_ = make_error(ErrorCode::kTimeout, "an earlier append was interrupted");
  // A failed or cancelled append is not sent again.
  const absl::Cleanup close_failed_writer = [this] {
    if (!status_) writer_.reset();
  };
  status_ = co_await Task<Status>(std::move(append));
  co_return status_;
}

Task<Status> StreamAppender::save_bytes(ByteSpan bytes, std::optional<Lsn> end_lsn) {
  cutter_.set_input(bytes, end_lsn);
  while (true) {
    const StreamCutter::Batch batch = cutter_.cut_batch();
    std::vector<std::pair<Lsn, Future<Result<Lsn>>>> appends;
    appends.reserve(batch.chunks.size());
    for (const postgres::WalChunk& chunk : batch.chunks) {
      appends.emplace_back(chunk.end_cursor.end_lsn, writer_->append(make_append_content(chunk)));
    }
    for (const auto& [chunk_end_lsn, future] : appends) {
      CO_RETURN_IF_ERROR(co_await future);
      saved_lsn_ = chunk_end_lsn;
    }
    if (batch.final_status) co_return *batch.final_status;
  }
}

Task<Status> StreamAppender::save_chunk(WalChunk chunk) {
  if (saved_lsn_ == Lsn{}) CO_RETURN_IF_ERROR(check_first_timeline(chunk.bytes, first_timeline_));
  CO_ASSIGN_OR_RETURN(saved_lsn_, co_await writer_->append(std::move(chunk)));
  co_return {};
}

}  // namespace pagestore
