#pragma once

#include "runtime/scheduler.h"

namespace pagestore {

enum class PollCondition : uint8_t {
  kHighLoad,        // For servers, whose cores cost money.
  kFrequentEvents,  // For load generators, whose wakeups would count as the server's latency.
};

// Decides whether a thread polls or sleeps. A wakeup adds tens of microseconds to a request, and
// polling costs a whole core. So a thread polls only while it is busy and no other needs its core.
class PollPolicy {
 public:
  // Returns the CPU time of the thread.
  using CpuClock = absl::AnyInvocable<Duration()>;

  explicit PollPolicy(CpuClock cpu_clock) : cpu_clock_(std::move(cpu_clock)) {}

  void set_poll_duration(Duration duration, PollCondition condition);
  [[nodiscard]] Duration get_poll_duration() const { return poll_duration_; }

  // Call at the start of each iteration. has_handled_event describes the previous one.
  [[nodiscard]] bool should_poll(TimePoint now, bool has_handled_event);
  // Returns true if the mean time between events is below half of the poll duration.
  [[nodiscard]] bool has_frequent_events() const { return mean_gap_ < poll_duration_ / 2; }
  [[nodiscard]] bool is_load_sufficient() const {
    return is_load_high_ || condition_ == PollCondition::kFrequentEvents;
  }
  [[nodiscard]] double get_load() const { return mean_load_; }

  // Stops polling for a while, because the thread has no core of its own.
  void pause(TimePoint now);
  [[nodiscard]] bool is_paused(TimePoint now) const { return now < resume_time_; }

 private:
  struct LoadWindow {
    TimePoint start_time;
    Duration start_cpu_time{};
    Duration empty_poll_time{};
    Duration short_gap_time{};
  };

  void count_preemption(TimePoint now);
  void finish_window(TimePoint now);

  CpuClock cpu_clock_;
  Duration poll_duration_{};
  PollCondition condition_ = PollCondition::kHighLoad;
  Duration mean_gap_{};
  LoadWindow window_;
  double mean_load_ = 0;
  TimePoint event_time_;
  TimePoint iteration_time_;
  TimePoint resume_time_;
  TimePoint first_preemption_time_;
  int preemption_count_ = 0;
  bool is_load_high_ = false;
  bool is_polling_ = false;
};

}  // namespace pagestore
