#include "cli/blocking_page_reader.h"

#include <future>

namespace pagestore {

struct BlockingPageReader::PendingRead {
  ~PendingRead() { promise.set_value(std::move(pages)); }

  std::vector<PageKey> keys;
  Result<std::vector<PageData>> pages = make_error(ErrorCode::kUnavailable, "read cancelled");
  std::promise<Result<std::vector<PageData>>> promise;
};

Result<Bytes> BlockingPageReader::read_pages(const PageKey& first_key, BlockNumber block_count) {
  auto read = std::make_unique<PendingRead>();
  for (BlockNumber index = 0; index < block_count; ++index) {
    read->keys.push_back(make_page_key(first_key.get_fork_id(), first_key.block + index));
  }
  auto future = read->promise.get_future();
  ++posted_read_count_;
  if (is_cancelled_) {
    --posted_read_count_;
    return Failure(read->pages.error());
  }
  runtime_.post_from_any_thread([this, read = std::move(read)]() mutable {
    tasks_.spawn(serve_read(std::move(read)));
    --posted_read_count_;
  });
  ASSIGN_OR_RETURN(const std::vector<PageData> pages, future.get());
  Bytes bytes;
  bytes.reserve(pages.size() * kPageSize);
  for (const PageData& page : pages) bytes.append(page.bytes);
  if (checksums_) checksums_->set_checksums(first_key, bytes);
  return bytes;
}

Task<> BlockingPageReader::serve_read(std::unique_ptr<PendingRead> read) {
  read->pages = co_await reader_.get_pages(read->keys);
}

Task<> BlockingPageReader::cancel_reads() {
  is_cancelled_ = true;
  while (posted_read_count_ != 0) co_await yield_to_io(runtime_);
  tasks_.cancel_all();
}

}  // namespace pagestore
