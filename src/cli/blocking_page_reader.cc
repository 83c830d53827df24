#include "cli/blocking_page_reader.h"

#include <future>

#include "postgres/page_repair.h"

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
    if (const PageKey& key = read->keys.back(); postgres::is_key_unchecked(unchecked_keys_, key)) {
      return make_error(
          ErrorCode::kCorruption,
          "key={} was corrupt at the overlay's creation, and can lack a page repair; "
          "mount again once the page is restored, and if this error stays, create a new overlay",
          key);
    }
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
  auto pages = co_await reader_.get_pages(read->keys);
  if (!pages) {
    read->pages = std::move(pages);
    co_return;
  }
  const Status identity = co_await check_identity();
  read->pages = identity ? std::move(pages) : Failure(identity.error());
}

// A new cluster has another UUID, and a restarted one skips database IDs. Only a snapshot that
// includes the controller's memory repeats both, so an unavailable control page fails no read.
Task<Status> BlockingPageReader::check_identity() {
  constexpr Duration kValidity = 100ms;  // Far below the time to replace a cluster.
  constexpr Duration kTimeout = 500ms;
  constexpr Duration kRetryInterval = 2s;
  const TimePoint start_time = runtime_.get_time();
  if (start_time < identity_expiry_time_) co_return {};
  const auto page =
      co_await database_.get_page(postgres::kControlKey, lsn_, {}, start_time + kTimeout);
  if (!page) {
    identity_expiry_time_ = runtime_.get_time() + kRetryInterval;
    co_return {};
  }
  if (load<postgres::ControlState>(page->bytes.data()).backup_control_file !=
      state_.backup_control_file) {
    co_return make_error(ErrorCode::kConflict,
                         "the database has been replaced by one of another base backup");
  }
  identity_expiry_time_ = start_time + kValidity;
  co_return {};
}

Task<> BlockingPageReader::cancel_reads() {
  is_cancelled_ = true;
  while (posted_read_count_ != 0) co_await yield_to_io(runtime_);
  tasks_.cancel_all();
}

}  // namespace pagestore
