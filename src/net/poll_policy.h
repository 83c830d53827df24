#pragma once

#include "runtime/scheduler.h"

namespace pagestore {

// Decides whether an event loop polls or sleeps. Waking a sleeping thread costs both sides tens of
// microseconds, so a loop polls, but only while it is busy and no other thread needs its core.
class PollPolicy {
 public:
  void set_poll_duration(Duration duration) { poll_duration_ = duration; }
  [[nodiscard]] Duration get_poll_duration() const { return poll_duration_; }

  // Call at the start of each iteration. has_handled_event describes the previous one.
  [[nodiscard]] bool should_poll(TimePoint now, bool has_handled_event) {
    if (has_handled_event) {
      const Duration gap = std::min(now - event_time_, 4 * poll_duration_);
      mean_gap_ += (gap - mean_gap_) / kAveragedEventCount;
      event_time_ = now;
    } else if (is_polling_ && now - iteration_time_ > kPreemptionDuration) {
      resume_time_ = now + kContentionPause;
    }
    iteration_time_ = now;
    is_polling_ =
        mean_gap_ < poll_duration_ / 2 && now - event_time_ < poll_duration_ && now >= resume_time_;
    return is_polling_;
  }

 private:
  static constexpr int kAveragedEventCount = 32;
  // An empty poll that takes this long has been preempted.
  static constexpr Duration kPreemptionDuration = 1ms;
  static constexpr Duration kContentionPause = 200ms;

  Duration poll_duration_{};
  Duration mean_gap_{};
  TimePoint event_time_;
  TimePoint iteration_time_;
  TimePoint resume_time_;
  bool is_polling_ = false;
};

}  // namespace pagestore
