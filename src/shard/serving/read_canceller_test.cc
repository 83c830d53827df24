#include "shard/serving/read_canceller.h"

#include <gmock/gmock.h>

#include "simulation/simulator.h"

namespace pagestore {
namespace {

class ReadCancellerTest : public ::testing::Test {
 protected:
  Task<Result<int>> read_slowly(Duration duration) {
    co_await sleep_for(runtime_, duration);
    co_return 0;
  }
  Task<> run_read(Duration duration, Duration timeout) {
    const TimePoint start_time = runtime_.get_time();
    const Result<int> result =
        co_await canceller_.run_until(start_time + timeout, read_slowly(duration));
    outcomes_.push_back(fmt::format("{} at {} ms", result ? "finished" : "cancelled",
                                    (runtime_.get_time() - start_time) / 1ms));
  }

  Simulator simulator_;
  Runtime& runtime_ = simulator_.add_node("node").get_runtime();
  ReadCanceller canceller_{runtime_};
  std::vector<std::string> outcomes_;
  TaskGroup tasks_;
};

TEST_F(ReadCancellerTest, CancelsAtDeadlineAllButTheFirstOverdueReads) {
  tasks_.spawn(run_read(900ms, 300ms));
  tasks_.spawn(run_read(800ms, 100ms));
  tasks_.spawn(run_read(700ms, 100ms));
  tasks_.spawn(run_read(600ms, 100ms));
  tasks_.spawn(run_read(200ms, 400ms));
  simulator_.run_for(1s);
  EXPECT_THAT(outcomes_, ::testing::ElementsAre("cancelled at 100 ms", "finished at 200 ms",
                                                "cancelled at 300 ms", "finished at 700 ms",
                                                "finished at 800 ms"));
}

}  // namespace
}  // namespace pagestore
