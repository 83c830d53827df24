#include "shard/demand_policy.h"

#include <gtest/gtest.h>

namespace pagestore {
namespace {

TEST(DemandPolicyTest, SparseReadsFetchFramesAndDenseReadsSubscribe) {
  DemandPolicy policy;
  TimePoint now;
  uint64_t index = 0;
  const auto record_reads = [&](uint64_t gap) {
    for (int count = 0; count < 20; ++count) policy.record_read(now += 1ms, index += gap, false);
    return policy.record_read(now += 1s, index += gap, false);
  };
  EXPECT_EQ(record_reads(60), 0s);
  EXPECT_EQ(record_reads(2), DemandPolicy::kDuration);
  EXPECT_EQ(policy.record_read(now, index, false), std::nullopt);
  EXPECT_EQ(policy.record_read(now, std::nullopt, false), DemandPolicy::kDuration);
}

TEST(DemandPolicyTest, HedgeDemandsBrieflyAndDoesNotSuppressLaterDemand) {
  DemandPolicy policy;
  EXPECT_EQ(policy.record_read({}, std::nullopt, true), DemandPolicy::kHedgeDuration);
  EXPECT_EQ(policy.record_read(TimePoint(DemandPolicy::kHedgeDuration), std::nullopt, false),
            DemandPolicy::kDuration);
}

}  // namespace
}  // namespace pagestore
