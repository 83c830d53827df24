#include "log/leader/delegation_rule.h"

#include <gtest/gtest.h>

namespace pagestore {
namespace {

using Names = std::vector<std::string_view>;

class DelegationRuleTest : public testing::Test {
 protected:
  // Appends every 10 ms, and returns the last source of the secondaries.
  std::string run_for(Duration duration, size_t bytes_per_second,
                      const Names& caught_up_followers) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 10ms) {
      rule_->record_append(bytes_per_second / 100, now_);
      const LogDelegation previous = delegation_;
      rule_->choose_delegates(caught_up_followers, is_link_limited_, now_, delegation_);
      change_count_ += delegation_ != previous;
    }
    return delegation_.secondary_source;
  }

  const DelegationOptions options_;
  TimePoint now_;
  std::optional<DelegationRule> rule_{std::in_place, options_, LogDelegation{}, now_};
  LogDelegation delegation_;
  bool is_link_limited_ = true;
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

TEST_F(DelegationRuleTest, LimitedLinkStartsDelegationThatLastsUntilLogIsIdle) {
  is_link_limited_ = false;
  run_for(5s, 50'000'000, {"a", "b"});
  EXPECT_FALSE(delegation_.has_delegate());
  for (int round = 0; round < 100; ++round) {
    is_link_limited_ = round % 2 == 0;
    EXPECT_EQ(run_for(3s, 50'000'000, {"a", "b"}), "b");
    EXPECT_EQ(delegation_.primary_source, "a");
  }
  run_for(32s, 1000, {"a", "b"});
  EXPECT_FALSE(delegation_.has_delegate());
  EXPECT_EQ(change_count_, 2);
}

TEST_F(DelegationRuleTest, OnlyFollowerHasBothRolesUntilOtherOneReturns) {
  EXPECT_EQ(run_for(5s, 50'000'000, {"a"}), "a");
  EXPECT_EQ(delegation_.primary_source, "a");
  EXPECT_EQ(run_for(100ms, 50'000'000, {"a", "b"}), "b");
  EXPECT_EQ(delegation_.primary_source, "a");
}

TEST_F(DelegationRuleTest, FollowersThatLagInTurnCauseAtMostThreeChangesInThirtySeconds) {
  for (int round = 0; round < 75; ++round) {
    run_for(2s, 50'000'000, {"a"});
    run_for(2s, 50'000'000, {"b"});
  }
  EXPECT_LE(change_count_, 30);
}

TEST_F(DelegationRuleTest, NewLeaderKeepsDelegateOfPreviousOne) {
  rule_.emplace(options_, LogDelegation{.secondary_source = "a"}, now_);
  EXPECT_EQ(run_for(500ms, 0, {}), "a");
  EXPECT_EQ(run_for(60s, 50'000'000, {"a", "b"}), "a");
}

}  // namespace
}  // namespace pagestore
