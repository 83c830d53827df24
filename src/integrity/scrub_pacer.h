#pragma once

#include <algorithm>

#include "base/bytes.h"
#include "runtime/synchronization.h"

namespace pagestore {

// Limits the rate of one scrub pass. It allows no burst after a delay.
class ScrubPacer {
 public:
  // The size of one read of a scrub.
  static constexpr size_t kStepBytes = 512 * kKiB;

  ScrubPacer(Scheduler& scheduler, uint64_t bytes_per_second)
      : scheduler_(scheduler), bytes_per_second_(bytes_per_second), resumed_(scheduler) {}

  // Returns when one request for byte_count bytes may start.
  Task<> wait_for_budget(size_t byte_count) {
    const TimePoint now = scheduler_.get_time();
    const TimePoint start_time = std::max(now, next_time_);
    const auto cost = 1.0s * std::max(byte_count, kMinRequestBytes) / bytes_per_second_;
    next_time_ = start_time + std::chrono::duration_cast<Duration>(cost);
    verified_bytes_ += byte_count;
    co_await sleep_for(scheduler_, start_time - now);
    co_await wait_until_resumed();
  }
  Task<> wait_until_resumed() {
    while (is_paused_) co_await resumed_.wait();
  }
  void set_paused(bool is_paused) {
    is_paused_ = is_paused;
    resumed_.notify_all();
  }
  [[nodiscard]] uint64_t get_verified_bytes() const { return verified_bytes_; }

 private:
  // Bounds the request rate of a pass over many small databases.
  static constexpr size_t kMinRequestBytes = 64 * kKiB;

  Scheduler& scheduler_;
  uint64_t bytes_per_second_;
  TimePoint next_time_;
  uint64_t verified_bytes_ = 0;
  bool is_paused_ = false;
  Signal resumed_;
};

}  // namespace pagestore
