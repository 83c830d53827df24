#pragma once

#include "log/log_options.h"

namespace pagestore {

// Detects that the bytes of a journal keep its disk busy, so that compression would shorten
// commits.
class DiskMeter {
 public:
  explicit DiskMeter(const DiskLimitOptions& options) : options_(options) {}

  // Both times ascend from call to call.
  void add_write(size_t byte_count, TimePoint start_time, TimePoint end_time) {
    if (window_bytes_ == 0) window_start_time_ = std::max(start_time, last_end_time_);
    window_bytes_ += byte_count;
    busy_duration_ += end_time - std::max(start_time, last_end_time_);
    last_end_time_ = end_time;
    const Duration duration = end_time - window_start_time_;
    if (duration < options_.window_duration) return;
    if (busy_duration_ >= options_.min_busy_fraction * duration &&
        window_bytes_ >= options_.min_bytes_per_second * (duration / 1.0s)) {
      relief_end_time_ = end_time + options_.relief_duration;
    }
    window_bytes_ = 0;
    busy_duration_ = {};
  }

  [[nodiscard]] bool is_limited(TimePoint now) const { return now < relief_end_time_; }

 private:
  const DiskLimitOptions& options_;
  TimePoint window_start_time_;
  size_t window_bytes_ = 0;
  Duration busy_duration_{};
  TimePoint last_end_time_ = TimePoint::min();
  TimePoint relief_end_time_ = TimePoint::min();
};

}  // namespace pagestore
