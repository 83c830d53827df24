#include "net/poll_policy.h"

#include <gtest/gtest.h>

namespace pagestore {
namespace {

class PollPolicyTest : public testing::Test {
 protected:
  // Each event takes work_time, and the thread polls or sleeps for the rest of the gap.
  bool handle_events(int count, Duration gap, Duration work_time = 1us) {
    for (int index = 0; index < count; ++index) {
      now += gap - work_time;
      if (is_polling) {
        cpu_time += gap - work_time;
        is_polling = policy.should_poll(now, false);
      }
      cpu_time += work_time;
      is_polling = policy.should_poll(now += work_time, true);
    }
    return is_polling;
  }

  Duration cpu_time{};
  PollPolicy policy{[this] { return cpu_time; }};
  TimePoint now{1h};
  bool is_polling = false;
};

TEST_F(PollPolicyTest, ServerPollsOnlyAtHighLoad) {
  policy.set_poll_duration(2ms, PollCondition::kHighLoad);
  EXPECT_FALSE(handle_events(1000, 400us, 10us));
  EXPECT_FALSE(handle_events(1000, 400us, 140us));
  EXPECT_TRUE(handle_events(1000, 400us, 180us));
  EXPECT_TRUE(handle_events(1000, 400us, 140us));
  EXPECT_FALSE(handle_events(1000, 400us, 100us));
}

TEST_F(PollPolicyTest, ServerPollsForClientThatWaitsForEachReply) {
  policy.set_poll_duration(2ms, PollCondition::kHighLoad);
  EXPECT_TRUE(handle_events(300, 100us, 5us));
  EXPECT_FALSE(handle_events(100, 400us, 5us));
}

TEST_F(PollPolicyTest, GeneratorPollsOnlyWhileEventsAreFrequent) {
  policy.set_poll_duration(2ms, PollCondition::kFrequentEvents);
  EXPECT_FALSE(handle_events(100, 50ms));
  EXPECT_FALSE(handle_events(5, 10us));
  EXPECT_TRUE(handle_events(200, 300us));
  for (int index = 0; index < 3; ++index) EXPECT_TRUE(policy.should_poll(now += 600us, false));
  EXPECT_FALSE(policy.should_poll(now += 600us, false));
}

TEST_F(PollPolicyTest, SleepsForSomeTimeAfterRepeatedPreemption) {
  policy.set_poll_duration(2ms, PollCondition::kFrequentEvents);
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
