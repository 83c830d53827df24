#pragma once

#include <list>
#include <optional>

#include "runtime/future.h"

namespace pagestore {

// Bounds the bytes that tasks hold, to max_bytes plus those of the last permit. So a request of any
// size is granted, without waiting for all other holders. Must outlive its permits and waiters.
class ByteSemaphore {
 public:
  class [[nodiscard]] Permit {
   public:
    Permit(ByteSemaphore& semaphore, size_t byte_count)
        : semaphore_(&semaphore), byte_count_(byte_count) {
      semaphore.used_bytes_ += byte_count;
    }
    Permit(Permit&& other) noexcept
        : semaphore_(std::exchange(other.semaphore_, nullptr)), byte_count_(other.byte_count_) {}
    ~Permit() {
      if (semaphore_ != nullptr) semaphore_->release_bytes(byte_count_);
    }

   private:
    ByteSemaphore* semaphore_;
    size_t byte_count_;
  };

  ByteSemaphore(Scheduler& scheduler, size_t max_bytes)
      : scheduler_(scheduler), max_bytes_(max_bytes) {}

  // Grants permits in the order of the calls.
  Future<Permit> acquire_bytes(size_t byte_count) {
    if (used_bytes_ < max_bytes_) return make_ready_future(Permit(*this, byte_count));
    return waiters_.emplace_back(Promise<Permit>(scheduler_), byte_count).first.get_future();
  }

  // For optional work. Leaves a quarter of max_bytes free, so such permits never block the others.
  [[nodiscard]] std::optional<Permit> try_acquire_spare_bytes(size_t byte_count) {
    if (used_bytes_ + byte_count > max_bytes_ / 4 * 3) return std::nullopt;
    return Permit(*this, byte_count);
  }

 private:
  void release_bytes(size_t byte_count) {
    used_bytes_ -= byte_count;
    while (!waiters_.empty() && used_bytes_ < max_bytes_) {
      const auto [promise, requested_bytes] = std::move(waiters_.front());
      waiters_.pop_front();
      if (!promise.is_abandoned()) promise.set_value(Permit(*this, requested_bytes));
    }
  }

  Scheduler& scheduler_;
  const size_t max_bytes_;
  size_t used_bytes_ = 0;  // At least max_bytes_ while there are waiters.
  std::list<std::pair<Promise<Permit>, size_t>> waiters_;
};

}  // namespace pagestore
