#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "runtime/scheduler.h"

namespace pagestore {

// The least round trip of one kind of exchange with one peer, which is that of empty queues.
class RoundTripBaseline {
 public:
  // Returns the part of round_trip that was spent in queues.
  Duration measure_queueing_delay(Duration round_trip, TimePoint now) {
    const Duration growth = (now - std::exchange(sample_time_, now)) / kGrowthDivisor;
    baseline_ = baseline_ ? std::min(*baseline_ + growth, round_trip) : round_trip;
    return round_trip - *baseline_;
  }

 private:
  // The baseline follows a longer network path by 0.1 ms a second.
  static constexpr int kGrowthDivisor = 10'000;

  std::optional<Duration> baseline_;
  TimePoint sample_time_;
};

}  // namespace pagestore
