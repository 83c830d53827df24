#include "log/leader/delegation_rule.h"

#include <gtest/gtest.h>

namespace pagestore {
namespace {

using Names = std::vector<std::string_view>;

class DelegationRuleTest : public testing::Test {
 protected:
  // Appends every 10 ms, and returns the last delegate.
  std::string run_for(Duration duration, size_t bytes_per_second,
                      const Names& caught_up_followers) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 10ms) {
      rule_->record_append(bytes_per_second / 100, now_);
      const std::string& delegate = rule_->choose_delegate(caught_up_followers, now_);
      change_count_ += std::exchange(delegate_, delegate) != delegate;
    }
    return delegate_;
  }

  const DelegationOptions options_;
  TimePoint now_;
  std::optional<DelegationRule> rule_{std::in_place, options_, "", now_};
  std::string delegate_;
  size_t change_count_ = 0;
};

TEST_F(DelegationRuleTest, DelegatesFromFourMegabytesPerSecondUntilThirtySecondsLater) {
  EXPECT_EQ(run_for(60s, 3'900'000, {"a", "b"}), "");
  EXPECT_EQ(run_for(2s, 4'200'000, {"a", "b"}), "b");
  EXPECT_EQ(run_for(28s, 1000, {"b", "a"}), "b");
  EXPECT_EQ(run_for(3s, 1000, {"b", "a"}), "");
  EXPECT_EQ(change_count_, 2);
}

TEST_F(DelegationRuleTest, OneLargeAppendOfQuietLogIsNoSustainedRate) {
  rule_->record_append(100 * kMiB, now_);
  now_ += 5s;
  EXPECT_EQ(run_for(5s, 1000, {"a", "b"}), "");
  EXPECT_EQ(change_count_, 0);
}

TEST_F(DelegationRuleTest, OnlyLagOfOneSecondReplacesDelegate) {
  EXPECT_EQ(run_for(40s, 50'000'000, {"a", "b"}), "b");
  EXPECT_EQ(run_for(900ms, 50'000'000, {"a"}), "b");
  EXPECT_EQ(run_for(100ms, 50'000'000, {"a", "b"}), "b");
  EXPECT_EQ(run_for(1100ms, 50'000'000, {"a"}), "a");
}

TEST_F(DelegationRuleTest, FollowersThatLagInTurnCauseAtMostOneChangeInThirtySeconds) {
  for (int round = 0; round < 75; ++round) {
    run_for(2s, 50'000'000, {"a"});
    run_for(2s, 50'000'000, {"b"});
  }
  EXPECT_GE(change_count_, 5);
  EXPECT_LE(change_count_, 10);
}

TEST_F(DelegationRuleTest, NewLeaderKeepsDelegateOfPreviousOne) {
  rule_.emplace(options_, "a", now_);
  EXPECT_EQ(run_for(500ms, 0, {}), "a");
  EXPECT_EQ(run_for(60s, 50'000'000, {"a", "b"}), "a");
}

}  // namespace
}  // namespace pagestore
