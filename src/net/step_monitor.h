#pragma once

#include "runtime/scheduler.h"

namespace pagestore {

// Reports the steps of one event loop to the metrics and the trace. A step is the work between two
// polls for I/O, so its duration is the longest time for which a new request goes unnoticed.
class StepMonitor {
 public:
  void record_step(TimePoint start_time, TimePoint end_time);

 private:
  TimePoint window_start_time_;
  Duration window_busy_duration_{};
  TimePoint second_start_time_;
  Duration second_busy_duration_{};
};

// Returns the part of the last complete second that the calling thread's loop has spent in steps.
// It is 0 on a thread without a StepMonitor, as in the simulator.
[[nodiscard]] uint32_t get_loop_utilization_percent();

}  // namespace pagestore
