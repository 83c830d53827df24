#include <gmock/gmock.h>

#include "shard/serving/read_canceller.h"
#include "simulation/simulator.h"

namespace pagestore {
namespace {

using testing::ElementsAre;
using testing::Pair;

class ReadLimitTest : public testing::Test {
 protected:
  Task<Result<int>> sleep_in_read(Duration duration) {
    co_await sleep_for(runtime, duration);
    co_return 0;
  }
  Task<> run_read(int read_index, Duration duration) {
    const Result<int> result =
        co_await canceller.run_until(runtime.get_time() + 30s, sleep_in_read(duration));
    if (!result) errors[read_index] = result.error().code;
  }
  void start_reads(int read_count, Duration duration) {
    for (; read_count > 0; --read_count) tasks.spawn(run_read(started_count++, duration));
    simulator.run_for(10ms);
  }

  Simulator simulator;
  Runtime& runtime = simulator.add_node("server").get_runtime();
  ReadCanceller canceller{runtime, /*max_running_count=*/4};
  int started_count = 0;
  std::map<int, ErrorCode> errors;
  TaskGroup tasks;
};

TEST_F(ReadLimitTest, NewestReadsAboveTheLimitAreRefused) {
  start_reads(6, 100ms);
  simulator.run_for(1s);
  start_reads(4, 100ms);
  simulator.run_for(1s);
  EXPECT_THAT(errors,
              ElementsAre(Pair(4, ErrorCode::kOverloaded), Pair(5, ErrorCode::kOverloaded)));
}

TEST_F(ReadLimitTest, NewReadReplacesStalledOne) {
  start_reads(5, 10s);
  simulator.run_for(ReadCanceller::kStallDuration);
  start_reads(1, 100ms);
  simulator.run_for(10s);
  EXPECT_THAT(errors,
              ElementsAre(Pair(2, ErrorCode::kUnavailable), Pair(4, ErrorCode::kOverloaded)));
}

}  // namespace
}  // namespace pagestore
