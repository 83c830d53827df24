#pragma once

#include <algorithm>

#include "runtime/scheduler.h"

namespace pagestore::storage {

// A token bucket for the device reads of background work.
class DeviceReadBudget {
 public:
  // Those of optional work.
  static constexpr int64_t kReadsPerSecond = 250;
  static constexpr int64_t kBurstReadCount = 16384;

  DeviceReadBudget() : DeviceReadBudget(kReadsPerSecond, kBurstReadCount) {}
  DeviceReadBudget(int64_t reads_per_second, int64_t burst_read_count)
      : read_interval_(Duration(1s) / reads_per_second),
        burst_duration_(burst_read_count * read_interval_) {}

  void add_reads(TimePoint now, int64_t read_count) {
    paid_time_ = std::clamp(paid_time_, now, now + burst_duration_ + kMaxDelay) +
                 read_count * read_interval_;
    total_cost_ += read_count * read_interval_;
  }
  // Returns the time that all reads so far take at the budget's rate.
  [[nodiscard]] Duration get_total_cost() const { return total_cost_; }
  // Returns the time until the next reads may start.
  [[nodiscard]] Duration get_delay(TimePoint now) const {
    return std::max(paid_time_, now + burst_duration_) - (now + burst_duration_);
  }

 private:
  // Limits the debt of the foreground work that shares the budget and never waits.
  static constexpr Duration kMaxDelay = 2s;

  Duration read_interval_;
  Duration burst_duration_;
  Duration total_cost_{};
  TimePoint paid_time_;  // At which the bucket is full again.
};

}  // namespace pagestore::storage
