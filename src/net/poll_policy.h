#pragma once

#include "runtime/scheduler.h"

namespace pagestore {

// Decides whether a thread polls or sleeps. Waking a sleeping thread costs both sides tens of
// microseconds, so it polls, but only while it is busy and no other thread needs its core.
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
      count_preemption(now);
    }
    iteration_time_ = now;
    is_polling_ =
        mean_gap_ < poll_duration_ / 2 && now - event_time_ < poll_duration_ && !is_paused(now);
    return is_polling_;
  }

  // Stops polling for a while, because the thread has no core of its own.
  void pause(TimePoint now) {
    resume_time_ = now + kContentionPause;
    is_polling_ = false;
  }
  [[nodiscard]] bool is_paused(TimePoint now) const { return now < resume_time_; }

 private:
  static constexpr int kAveragedEventCount = 32;
  // An empty poll that takes this long has been preempted.
  static constexpr Duration kPreemptionDuration = 1ms;
  // Fewer preemptions within kContentionPause are the kernel's or the hypervisor's own work.
  static constexpr int kMinContendedCount = 3;
  static constexpr Duration kContentionPause = 200ms;

  void count_preemption(TimePoint now) {
    if (now - first_preemption_time_ > kContentionPause) {
      first_preemption_time_ = now;
      preemption_count_ = 0;
    }
    if (++preemption_count_ == kMinContendedCount) pause(now);
  }

  Duration poll_duration_{};
  Duration mean_gap_{};
  TimePoint event_time_;
  TimePoint iteration_time_;
  TimePoint resume_time_;
  TimePoint first_preemption_time_;
  int preemption_count_ = 0;
  bool is_polling_ = false;
};

}  // namespace pagestore
