#pragma once

#include <cmath>
#include <optional>

#include "tools/generator/model/random.h"

namespace pagestore::bench {

// The send times of an open-loop request stream: a Poisson process, conditioned on each whole
// second having the stated number of requests.
class ArrivalSchedule {
 public:
  ArrivalSchedule(double rate_per_second, double start_seconds, double end_seconds,
                  generator::Random random)
      : rate_(rate_per_second),
        start_seconds_(start_seconds),
        end_seconds_(end_seconds),
        random_(random),
        phase_(random_.draw_fraction()),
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
    remaining_count_ =
        std::floor(interval_end_ * rate_ + phase_) - std::floor(time_ * rate_ + phase_);
  }

  double rate_;
  double start_seconds_;
  double end_seconds_;
  generator::Random random_;
  double phase_;
  double interval_end_;
  double time_ = 0;
  double remaining_count_ = 0;
};

}  // namespace pagestore::bench
