#pragma once

#include "base/result.h"
#include "runtime/synchronization.h"

namespace pagestore {

// Bounds the expensive reads that run and that wait. Must outlive its permits and waiters.
class ReadLimiter {
 public:
  ReadLimiter(Scheduler& scheduler, size_t max_running_count, size_t max_waiting_count,
              Duration max_wait)
      : scheduler_(scheduler),
        permits_(scheduler, max_running_count),
        max_waiting_count_(max_waiting_count),
        max_wait_(max_wait) {}

  // Returns kOverloaded at once if the queue is full, and instead of a permit that comes late.
  Task<Result<Semaphore::Permit>> acquire_permit() {
    if (waiting_count_ >= max_waiting_count_) {
      co_return make_error(ErrorCode::kOverloaded, "waiting_count={} reads are queued",
                           waiting_count_);
    }
    const TimePoint deadline = scheduler_.get_time() + max_wait_;
    ++waiting_count_;
    const std::shared_ptr<void> count_guard(nullptr, [this](void*) { --waiting_count_; });
    Semaphore::Permit permit = co_await permits_.acquire();
    if (scheduler_.get_time() <= deadline) co_return permit;
    co_return make_error(ErrorCode::kOverloaded, "the read was queued for more than {} ms",
                         max_wait_ / 1ms);
  }

 private:
  Scheduler& scheduler_;
  Semaphore permits_;
  const size_t max_waiting_count_;
  const Duration max_wait_;
  size_t waiting_count_ = 0;
};

}  // namespace pagestore
