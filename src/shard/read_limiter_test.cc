#include "shard/read_limiter.h"

#include <gmock/gmock.h>

#include "simulation/simulator.h"

namespace pagestore {
namespace {

Task<bool> run_read(Runtime& runtime, ReadLimiter& limiter) {
  const Result<Semaphore::Permit> permit = co_await limiter.acquire_permit();
  if (permit) co_await sleep_for(runtime, 1s);
  co_return permit.has_value();
}

std::vector<bool> run_concurrent_reads(size_t max_waiting_count, Duration max_wait) {
  Simulator simulator(1);
  Runtime& runtime = simulator.add_node("node").get_runtime();
  ReadLimiter limiter(runtime, 1, max_waiting_count, max_wait);
  std::vector<Task<bool>> reads;
  while (reads.size() < 5) reads.push_back(run_read(runtime, limiter));
  std::vector<bool> results = simulator.run_task(wait_for_all(runtime, std::move(reads)));
  EXPECT_TRUE(simulator.run_task(run_read(runtime, limiter)));
  return results;
}

TEST(ReadLimiterTest, RefusesReadsBeyondTheQueueLength) {
  EXPECT_THAT(run_concurrent_reads(2, 1min), testing::ElementsAre(true, true, true, false, false));
}

TEST(ReadLimiterTest, RefusesReadsThatHaveWaitedTooLong) {
  EXPECT_THAT(run_concurrent_reads(9, 1500ms),
              testing::ElementsAre(true, true, false, false, false));
}

}  // namespace
}  // namespace pagestore
