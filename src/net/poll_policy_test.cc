#include "net/poll_policy.h"

#include <gtest/gtest.h>

namespace pagestore {
namespace {

class PollPolicyTest : public testing::Test {
 protected:
  PollPolicyTest() { policy.set_poll_duration(2ms); }

  bool handle_events(int count, Duration gap) {
    bool should_poll = false;
    for (int index = 0; index < count; ++index) should_poll = policy.should_poll(now += gap, true);
    return should_poll;
  }

  PollPolicy policy;
  TimePoint now{1h};
};

TEST_F(PollPolicyTest, PollsOnlyWhileEventsAreFrequent) {
  EXPECT_FALSE(handle_events(100, 50ms));
  EXPECT_FALSE(handle_events(5, 10us));
  EXPECT_TRUE(handle_events(200, 300us));
  for (int index = 0; index < 3; ++index) EXPECT_TRUE(policy.should_poll(now += 600us, false));
  EXPECT_FALSE(policy.should_poll(now += 600us, false));
}

TEST_F(PollPolicyTest, SleepsForSomeTimeAfterRepeatedPreemption) {
  ASSERT_TRUE(handle_events(200, 300us));
  for (int index = 0; index < 2; ++index) {
    EXPECT_TRUE(policy.should_poll(now += 1500us, false));
    ASSERT_TRUE(handle_events(10, 300us));
  }
  EXPECT_FALSE(policy.should_poll(now += 1500us, false));
  EXPECT_FALSE(handle_events(200, 300us));
  EXPECT_TRUE(handle_events(600, 300us));
}

}  // namespace
}  // namespace pagestore
