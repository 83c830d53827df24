#include "net/poll_policy.h"
#include "base/trial.h"

namespace pagestore {
namespace {

constexpr int kAveragedEventCount = 32;

constexpr Duration kWindowDuration = 10ms;
constexpr Duration kLoadAveragingDuration = 50ms;
// Fractions of a core. They differ because the load of a sleeping thread includes its wakeups.
constexpr double kMinLoadToStart = 0.4;
constexpr double kMinLoadToContinue = 0.3;
// A client that waits for each reply causes little load, but pays a wakeup for each call. The load
// also counts as high if nearly all of the time passes in gaps up to kShortGap between events.
constexpr Duration kShortGap = 200us;
constexpr double kMinShortGapShare = 0.9;

// An empty poll that takes this long has been preempted.
constexpr Duration kPreemptionDuration = 1ms;
// Fewer preemptions within kContentionPause are the kernel's or the hypervisor's own work.
constexpr int kMinContendedCount = 3;
constexpr Duration kContentionPause = 200ms;

double divide_durations(Duration dividend, Duration divisor) {
  return std::chrono::duration<double>(dividend) / divisor;
}

}  // namespace

void PollPolicy::set_poll_duration(Duration duration, PollCondition condition) {
  poll_duration_ = duration;
  condition_ = condition;
}

bool PollPolicy::should_poll(TimePoint now, bool has_handled_event) {
  if (poll_duration_ == 0s) return false;
  if (has_handled_event) {
    const Duration gap = now - std::exchange(event_time_, now);
    mean_gap_ += (std::min(gap, 4 * poll_duration_) - mean_gap_) / kAveragedEventCount;
    if (gap <= kShortGap) window_.short_gap_time += gap;
  } else if (is_polling_ && now - iteration_time_ > kPreemptionDuration) {
    count_preemption(now);
  } else if (is_polling_) {
    window_.empty_poll_time += now - iteration_time_;
  }
  if (now - window_.start_time >= kWindowDuration) finish_window(now);
  iteration_time_ = now;
  is_polling_ = is_load_sufficient() && has_frequent_events() &&
                now - event_time_ < poll_duration_ && !is_paused(now);
  return is_polling_;
}

void PollPolicy::finish_window(TimePoint now) {
  const LoadWindow window = std::exchange(window_, {now, cpu_clock_()});
  const Duration duration = now - window.start_time;
  const Duration work_time =
      window_.start_cpu_time - window.start_cpu_time - window.empty_poll_time;
  mean_load_ += (divide_durations(work_time, duration) - mean_load_) *
                std::min(1.0, divide_durations(duration, kLoadAveragingDuration));
  is_load_high_ = mean_load_ >= TRIAL("POLL", 0) + (is_load_high_ ? kMinLoadToContinue : kMinLoadToStart) ||
                  divide_durations(window.short_gap_time, duration) >= kMinShortGapShare;
}

void PollPolicy::pause(TimePoint now) {
  resume_time_ = now + kContentionPause;
  is_polling_ = false;
}

void PollPolicy::count_preemption(TimePoint now) {
  if (now - first_preemption_time_ > kContentionPause) {
    first_preemption_time_ = now;
    preemption_count_ = 0;
  }
  if (++preemption_count_ == kMinContendedCount) pause(now);
}

}  // namespace pagestore
