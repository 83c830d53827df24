#pragma once

#include <algorithm>

#include "base/bytes.h"
#include "runtime/scheduler.h"

namespace pagestore::storage {

// Chooses the part of their budgets that a worker's caches may use. It falls quickly while the
// process is short of memory, because work in progress exceeds its reserve, and recovers slowly.
class CacheTrimmer {
 public:
  static constexpr Duration kStepInterval = 2ms;
  static constexpr double kMinFraction = 0.125;

  explicit CacheTrimmer(size_t budget_bytes)
      : step_(std::min(kMaxStep, kMaxStepBytes / std::max<double>(budget_bytes, 1))) {}

  // Returns true if the fraction has changed.
  bool update_fraction(bool is_under_memory_pressure, TimePoint now) {
    if (now < next_step_time_) return false;
    next_step_time_ = now + kStepInterval;
    const double change = is_under_memory_pressure ? -step_ : step_ / kRecoveryDivisor;
    const double previous =
        std::exchange(fraction_, std::clamp(fraction_ + change, kMinFraction, 1.0));
    return fraction_ != previous;
  }
  [[nodiscard]] double get_fraction() const { return fraction_; }

 private:
  static constexpr double kMaxStep = 1.0 / 32;
  static constexpr double kMaxStepBytes = 2 * kMiB;  // Bounds the evictions of one step.
  static constexpr double kRecoveryDivisor = 128;

  double step_;
  double fraction_ = 1;
  TimePoint next_step_time_;
};

}  // namespace pagestore::storage
