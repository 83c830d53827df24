#pragma once

#include <cmath>
#include <optional>

#include "tools/bench/workload.h"
#include "tools/generator/model/random.h"

namespace pagestore::bench {

// The send times of an open-loop request stream: a Poisson process, conditioned on each whole
// second having the number of requests that is the rate at its middle.
class ArrivalSchedule {
 public:
  ArrivalSchedule(RateCurve rates, double start_seconds, double end_seconds,
                  generator::Random random)
      : rates_(std::move(rates)),
        start_seconds_(start_seconds),
        end_seconds_(end_seconds),
        random_(random),
        carried_fraction_(random_.draw_fraction()),
        interval_end_(std::floor(start_seconds)) {}

  // Returns ascending times in [start_seconds, end_seconds), and then nullopt.
  std::optional<double> take_next_time() {
    do {
      while (remaining_count_ == 0 && interval_end_ < end_seconds_) start_next_second();
      if (remaining_count_ == 0) return std::nullopt;
      // The minimum of remaining_count_ uniform values.
      const double fraction = 1 - std::pow(1 - random_.draw_fraction(), 1 / remaining_count_--);
      time_ += (interval_end_ - time_) * fraction;
    } while (time_ < start_seconds_);
    return time_ < end_seconds_ ? std::optional(time_) : std::nullopt;
  }

 private:
  void start_next_second() {
    time_ = interval_end_++;
    carried_fraction_ =
        std::modf(carried_fraction_ + rates_.get_rate(time_ + 0.5), &remaining_count_);
  }

  RateCurve rates_;
  double start_seconds_;
  double end_seconds_;
  generator::Random random_;
  double carried_fraction_;  // Of a request.
  double interval_end_;
  double time_ = 0;
  double remaining_count_ = 0;
};

}  // namespace pagestore::bench
