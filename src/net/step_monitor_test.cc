#include "net/step_monitor.h"

#include <gtest/gtest.h>

#include <thread>

namespace pagestore {
namespace {

TEST(StepMonitorTest, UtilizationIsThatOfTheLastCompleteSecondOfItsThread) {
  std::thread([] {
    StepMonitor monitor;
    TimePoint time;
    for (const int busy_ms : {8, 2}) {
      for (int count = 0; count < 100; ++count) {
        time += 10ms;
        monitor.record_step(time - busy_ms * 1ms, time);
      }
      EXPECT_EQ(get_loop_utilization_percent(), 10 * busy_ms);
    }
    std::thread([] { EXPECT_EQ(get_loop_utilization_percent(), 0); }).join();
  }).join();
}

}  // namespace
}  // namespace pagestore
