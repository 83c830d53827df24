#include "net/step_monitor.h"

#include <utility>

#include "base/metrics.h"
#include "base/trace.h"

namespace pagestore {
namespace {

constexpr Duration kMinTracedStepDuration = 200us;
constexpr Duration kLoadWindowDuration = 100ms;

DurationHistogram step_durations(
    "loop_step_seconds", "Time that a worker's event loop worked between two polls for I/O");

thread_local uint32_t utilization_percent = 0;

}  // namespace

uint32_t get_loop_utilization_percent() { return utilization_percent; }

void StepMonitor::record_step(TimePoint start_time, TimePoint end_time) {
  const Duration duration = end_time - start_time;
  step_durations.observe(duration);
  if (duration >= kMinTracedStepDuration) {
    trace_event(TraceEvent::kLongStep, start_time.time_since_epoch().count());
  }
  second_busy_duration_ += duration;
  if (end_time - second_start_time_ >= 1s) {
    utilization_percent =
        static_cast<uint32_t>(100 * std::exchange(second_busy_duration_, 0s) /
                              (end_time - std::exchange(second_start_time_, end_time)));
  }
  window_busy_duration_ += duration;
  if (end_time - window_start_time_ < kLoadWindowDuration) return;
  trace_event(TraceEvent::kLoopLoad,
              std::exchange(window_start_time_, end_time).time_since_epoch().count(),
              std::exchange(window_busy_duration_, 0s).count());
}

}  // namespace pagestore
