#pragma once

#include <algorithm>

#include "runtime/scheduler.h"

namespace pagestore::storage {

// A token bucket for the device reads of optional background work.
class DeviceReadBudget {
 public:
  static constexpr int64_t kReadsPerSecond = 250;
  static constexpr int64_t kBurstReadCount = 16384;

  void add_reads(TimePoint now, int64_t read_count) {
    paid_time_ = std::clamp(paid_time_, now, now + kBurstDuration + kMaxDelay) +
                 read_count * Duration(1s) / kReadsPerSecond;
  }
  // Returns the time until the next reads may start.
  [[nodiscard]] Duration get_delay(TimePoint now) const {
    return std::max(paid_time_, now + kBurstDuration) - (now + kBurstDuration);
  }

 private:
  static constexpr Duration kBurstDuration = kBurstReadCount * Duration(1s) / kReadsPerSecond;
  // Limits the debt of the foreground work that shares the budget and never waits.
  static constexpr Duration kMaxDelay = 2s;

  TimePoint paid_time_;  // At which the bucket is full again.
};

}  // namespace pagestore::storage
