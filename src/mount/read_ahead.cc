#include "mount/read_ahead.h"

namespace pagestore::mount {

constexpr size_t kThreadCount = 16;

ReadAhead::ReadAhead() {
  while (threads_.size() < kThreadCount) {
    threads_.emplace_back([this](const std::stop_token& stop_token) { run_fetches(stop_token); });
  }
}

void ReadAhead::record_read(const OverlayFile& file, BlockRange range) {
  if (!file.segment) return;
  for (const BlockRange chunk : file.segment->plan_read_ahead(range)) {
    const std::lock_guard lock(mutex_);
    queue_.emplace_back(file, chunk);
    fetch_queued_.notify_one();
  }
}

void ReadAhead::run_fetches(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    std::unique_lock lock(mutex_);
    if (!fetch_queued_.wait(lock, stop_token, [this] { return !queue_.empty(); })) return;
    const auto [file, chunk] = std::move(queue_.front());
    queue_.pop_front();
    lock.unlock();
    std::ignore = file.fetch_blocks(chunk);
  }
}

}  // namespace pagestore::mount
