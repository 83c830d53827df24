#include "shard/read_limiter.h"

#include <gmock/gmock.h>

#include "simulation/simulator.h"

namespace pagestore {
namespace {

using testing::ElementsAre;

Task<bool> run_read(Runtime& runtime, ReadLimiter& limiter, BlockNumber block) {
  const auto permit = co_await limiter.acquire_permit({nullptr, {.block = block}});
  if (permit) co_await sleep_for(runtime, 1s);
  co_return permit.has_value();
}

// Returns whether each read has run. Each takes a second.
std::vector<bool> run_concurrent_reads(ReadLimiter::Limits limits,
                                       const std::vector<BlockNumber>& blocks) {
  Simulator simulator(1);
  Runtime& runtime = simulator.add_node("node").get_runtime();
  ReadLimiter limiter(runtime, limits);
  std::vector<Task<bool>> reads;
  reads.reserve(blocks.size());
  for (const BlockNumber block : blocks) reads.push_back(run_read(runtime, limiter, block));
  std::vector<bool> results = simulator.run_task(wait_for_all(runtime, std::move(reads)));
  EXPECT_TRUE(simulator.run_task(run_read(runtime, limiter, blocks.front())));
  return results;
}

TEST(ReadLimiterTest, RefusesReadsBeyondTheQueueLength) {
  EXPECT_THAT(run_concurrent_reads({.running_count = 1, .waiting_count = 2}, {1, 2, 3, 4}),
              ElementsAre(true, true, true, false));
}

TEST(ReadLimiterTest, OneFlowLeavesRoomForOthers) {
  EXPECT_THAT(
      run_concurrent_reads({.running_count = 1, .waiting_count = 2, .waiting_count_per_flow = 1},
                           {1, 1, 1, 2}),
      ElementsAre(true, true, false, true));
}

TEST(ReadLimiterTest, ReadDoesNotWaitBehindReadsOfAnotherPage) {
  const ReadLimiter::Limits limits{.running_count = 2, .running_count_per_page = 1, .wait = 500ms};
  EXPECT_THAT(run_concurrent_reads(limits, {1, 1, 1, 2}), ElementsAre(true, false, false, true));
}

TEST(ReadLimiterTest, RefusesReadsThatHaveWaitedTooLong) {
  EXPECT_THAT(run_concurrent_reads({.running_count = 1, .wait = 1500ms}, {1, 2, 3}),
              ElementsAre(true, true, false));
}

}  // namespace
}  // namespace pagestore
