#include "router/writer_limit.h"

#include <gtest/gtest.h>

namespace pagestore {
namespace {

constexpr uint64_t kMinLagBytes = kMiB;

// A writer and a shard with constant rates in bytes per millisecond.
class WriterLimitTest : public testing::Test {
 protected:
  // Returns the number of milliseconds in which the writer was throttled. A shard with a rate of 0
  // does not report.
  size_t run_for(Duration duration, uint64_t writer_rate, uint64_t shard_rate) {
    size_t throttled_ms = 0;
    for (const TimePoint end_time = now + duration; now < end_time; now += 1ms) {
      if (limit.is_exceeded(end, now)) {
        ++throttled_ms;
      } else {
        end.lsn = end.lsn + writer_rate;
      }
      shard_lsn = std::min(end.lsn, shard_lsn + shard_rate);
      if (shard_rate > 0 && now.time_since_epoch() % 100ms == 0ms) {
        limit.apply_report({.lsn = shard_lsn}, end, now, kMinLagBytes);
      }
    }
    return throttled_ms;
  }

  WriterLimit limit;
  AppendedEnd end;
  Lsn shard_lsn;
  TimePoint now;
};

TEST_F(WriterLimitTest, LagOfSlowShardIsBoundedInTime) {
  for (const uint64_t shard_rate : {100'000, 20'000, 5'000}) {
    EXPECT_GT(run_for(30s, 200'000, shard_rate), 0);
    EXPECT_LT((end.lsn - shard_lsn) / shard_rate, 700) << "shard_rate=" << shard_rate;
  }
}

TEST_F(WriterLimitTest, StoppedShardNeverThrottlesConstantWriter) {
  run_for(3s, 100'000, 400'000);
  EXPECT_EQ(run_for(3s, 100'000, 400'000), 0);
  EXPECT_EQ(run_for(3s, 100'000, 0), 0);
}

TEST_F(WriterLimitTest, ReturningShardLeavesWriterMostOfItsRate) {
  run_for(5s, 100'000, 0);
  const Lsn start_lsn = end.lsn;
  run_for(4s, 100'000, 50'000);
  EXPECT_GT(end.lsn - start_lsn, 4000 * 50'000 * 0.7);
  run_for(60s, 100'000, 50'000);
  EXPECT_LT((end.lsn - shard_lsn) / 50'000, 700);
}

TEST_F(WriterLimitTest, ExcessOverGrantIsDeductedFromNextGrants) {
  limit.apply_report({.granted_bytes = 100}, end, now, kMinLagBytes);
  EXPECT_FALSE(limit.is_exceeded(end, now));
  end.byte_count += 250;
  limit.apply_report({.granted_bytes = 100}, end, now, kMinLagBytes);
  EXPECT_TRUE(limit.is_exceeded(end, now));
  EXPECT_FALSE(limit.is_exceeded(end, now + WriterLimit::kReportLifetime));
  limit.apply_report({.granted_bytes = 100}, end, now, kMinLagBytes);
  EXPECT_FALSE(limit.is_exceeded(end, now));
}

}  // namespace
}  // namespace pagestore
