#pragma once

#include "net/step_monitor.h"

namespace pagestore::log_testing {

// Sets the result of get_loop_utilization_percent for all simulated loops, which share a thread.
class ScopedLoopUtilization {
 public:
  explicit ScopedLoopUtilization(int percent) { record_second(percent); }
  ScopedLoopUtilization(const ScopedLoopUtilization&) = delete;
  ~ScopedLoopUtilization() { record_second(0); }

 private:
  static void record_second(int percent) {
    const TimePoint end_time = TimePoint() + 1s;
    StepMonitor().record_step(end_time - percent * 10ms, end_time);
  }
};

}  // namespace pagestore::log_testing
