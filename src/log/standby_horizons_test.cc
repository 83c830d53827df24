#include "log/standby_horizons.h"

#include <gtest/gtest.h>

namespace pagestore {
namespace {

constexpr TimePoint kStartTime;

TEST(StandbyHorizonsTest, MinimumCoversTheLastUnexpiredReportOfEachStream) {
  StandbyHorizons horizons(kStartTime);
  ASSERT_TRUE(horizons.record_report({.stream_id = 1, .horizon = {100, 0}}, kStartTime));
  ASSERT_TRUE(horizons.record_report({.stream_id = 2, .horizon = {90, 0}}, kStartTime));
  ASSERT_TRUE(horizons.record_report({.stream_id = 2, .horizon = {200, 150}}, kStartTime + 1s));
  const auto early = horizons.get_horizon(kStartTime + kHorizonLifetime - 1ms);
  EXPECT_EQ(early.horizon, (Horizon{100, 150}));
  EXPECT_FALSE(early.is_complete);
  const auto late = horizons.get_horizon(kStartTime + kHorizonLifetime);
  EXPECT_EQ(late.horizon, (Horizon{200, 150}));
  EXPECT_TRUE(late.is_complete);
  EXPECT_EQ(horizons.get_horizon(kStartTime + kHorizonLifetime + 1s).horizon, Horizon{});
}

TEST(StandbyHorizonsTest, LimitRefusesOnlyNewStreams) {
  StandbyHorizons horizons(kStartTime);
  for (uint64_t id = 0; id < StandbyHorizons::kMaxStreamCount; ++id)
    ASSERT_TRUE(horizons.record_report({.stream_id = id, .horizon = {5}}, kStartTime));
  EXPECT_TRUE(horizons.record_report({.stream_id = 0, .horizon = {6}}, kStartTime));
  EXPECT_FALSE(horizons.record_report({.stream_id = 5000, .horizon = {6}}, kStartTime));
  EXPECT_TRUE(horizons.record_report({.stream_id = 5000}, kStartTime + kHorizonLifetime));
}

}  // namespace
}  // namespace pagestore
