#include "storage/newest/build_pacer.h"

#include <gtest/gtest.h>

#include "simulation/simulator.h"

namespace pagestore::storage {
namespace {

class BuildPacerTest : public ::testing::Test {
 protected:
  Task<Status> run_step(Duration latency) {
    co_await sleep_for(runtime_, latency);
    ++step_count_;
    co_return {};
  }
  Task<> run_build(Duration latency) {
    for (Status status; status;) status = co_await pacer_.run_io(run_step(latency));
  }
  // Returns the steps of two builds in one second.
  int count_steps(Duration latency) {
    step_count_ = 0;
    TaskGroup tasks;
    for (int index = 0; index < 2; ++index) tasks.spawn(run_build(latency));
    simulator_.run_for(1s);
    return step_count_;
  }

  Simulator simulator_;
  Runtime& runtime_ = simulator_.add_node("node").get_runtime();
  BuildPacer pacer_{runtime_};
  int step_count_ = 0;
};

TEST_F(BuildPacerTest, PacedBuildsTogetherUseAQuarterOfTheTime) {
  EXPECT_NEAR(count_steps(1ms), 250, 1);
  EXPECT_NEAR(count_steps(10ms), 25, 1);
}

TEST_F(BuildPacerTest, PauseAfterAStallIsBounded) {
  EXPECT_NEAR(count_steps(200ms - BuildPacer::kMaxPause), 5, 1);
}

TEST_F(BuildPacerTest, AccelerationLastsUntilTheLatestRequestedTime) {
  pacer_.accelerate_for(1s);
  pacer_.accelerate_for(0s);
  EXPECT_NEAR(count_steps(1ms), 2000, 2);
  EXPECT_NEAR(count_steps(1ms), 250, 1);
}

}  // namespace
}  // namespace pagestore::storage
