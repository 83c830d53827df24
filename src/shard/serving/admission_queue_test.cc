#include "shard/serving/admission_queue.h"

#include <gtest/gtest.h>

#include <deque>

#include "simulation/simulator.h"

namespace pagestore {
namespace {

// A server that takes 20 requests from the queue in each millisecond.
class AdmissionQueueTest : public testing::Test {
 protected:
  static constexpr size_t kServedPerMillisecond = 20;

  // Returns the number of refusals.
  size_t add_requests(size_t count, Duration timeout = 30s) {
    size_t refusal_count = 0;
    for (size_t index = 0; index < count; ++index) {
      Result<AdmissionQueue::Entry> entry =
          queue.admit_request(runtime, runtime.get_time() + timeout);
      if (entry) entries.push_back(std::move(*entry));
      refusal_count += !entry && entry.error().code == ErrorCode::kOverloaded;
    }
    return refusal_count;
  }

  size_t run_load(Duration duration, size_t requests_per_millisecond, Duration timeout = 30s) {
    size_t refusal_count = 0;
    for (; duration > 0s; duration -= 1ms, simulator.run_for(1ms)) {
      refusal_count += add_requests(requests_per_millisecond, timeout);
      entries.erase(entries.begin(),
                    entries.begin() + std::min(entries.size(), kServedPerMillisecond));
    }
    return refusal_count;
  }

  Simulator simulator;
  Runtime& runtime = simulator.add_node("node").get_runtime();
  AdmissionQueue queue;
  std::deque<AdmissionQueue::Entry> entries;
};

TEST_F(AdmissionQueueTest, RepeatedBurstsBelowTheCapacityAreAdmitted) {
  for (int index = 0; index < 5; ++index) {
    EXPECT_EQ(add_requests(5000) + run_load(700ms, 10), 0);
    EXPECT_TRUE(queue.is_empty());
  }
}

TEST_F(AdmissionQueueTest, LastingOverloadShortensTheQueueAndRefusesOnlyTheExcess) {
  run_load(2s, 100);
  EXPECT_EQ(run_load(1s, 100), 1000 * (100 - kServedPerMillisecond));
  EXPECT_LE(entries.size(), AdmissionQueue::kLongQueueCount);
  run_load(100ms, 10);
  EXPECT_EQ(run_load(1s, 19), 0);
}

TEST_F(AdmissionQueueTest, RefusesOnlyRequestsWhoseDeadlineIsTooNear) {
  add_requests(4000);
  run_load(50ms, 1);
  EXPECT_EQ(add_requests(1, 100ms), 1);
  EXPECT_EQ(add_requests(1, 1s), 0);
}

}  // namespace
}  // namespace pagestore
