#include "log/leader/shard_credit.h"

#include <gtest/gtest.h>

namespace pagestore {
namespace {

constexpr uint64_t kMinLagBytes = kMiB;

// A writer and a shard with constant rates in bytes per millisecond.
class ShardCreditTest : public testing::Test {
 protected:
  // Returns the number of milliseconds in which the writer was throttled. A shard with a rate of 0
  // does not report.
  size_t run_for(Duration duration, uint64_t writer_rate, uint64_t shard_rate) {
    size_t throttled_ms = 0;
    for (const TimePoint end_time = now + duration; now < end_time; now += 1ms) {
      if (limit.find_denial(end, now)) {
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

  ShardCredit limit;
  AppendedEnd end;
  Lsn shard_lsn;
  TimePoint now;
};

TEST_F(ShardCreditTest, LagOfSlowShardIsBoundedInTime) {
  for (const uint64_t shard_rate : {100'000, 20'000, 5'000}) {
    EXPECT_GT(run_for(30s, 200'000, shard_rate), 0);
    EXPECT_LT((end.lsn - shard_lsn) / shard_rate, 700) << "shard_rate=" << shard_rate;
  }
}

TEST_F(ShardCreditTest, StoppedShardNeverThrottlesConstantWriter) {
  run_for(3s, 100'000, 400'000);
  EXPECT_EQ(run_for(3s, 100'000, 400'000), 0);
  EXPECT_EQ(run_for(3s, 100'000, 0), 0);
}

// As the primary of a split child does when the child moves.
TEST_F(ShardCreditTest, ShardThatStopsAfterFewReportsNeverThrottlesConstantWriter) {
  end.bytes_per_second = 100e6;
  for (const Duration duration : {100ms, 200ms, 300ms}) {
    EXPECT_EQ(run_for(duration, 100'000, 400'000), 0);
    EXPECT_EQ(run_for(1s, 100'000, 0), 0);
  }
}

TEST_F(ShardCreditTest, ReturningShardLeavesWriterMostOfItsRate) {
  run_for(5s, 100'000, 0);
  const Lsn start_lsn = end.lsn;
  run_for(4s, 100'000, 50'000);
  EXPECT_GT(end.lsn - start_lsn, 4000 * 50'000 * 0.7);
  run_for(60s, 100'000, 50'000);
  EXPECT_LT((end.lsn - shard_lsn) / 50'000, 700);
}

// Returns the bytes per millisecond that a writer without a rate of its own achieves.
uint64_t run_with_pressure(ShardCredit& limit, AppendedEnd& end, TimePoint& now,
                           uint32_t permille) {
  constexpr uint64_t kAppendBytes = 1000;
  constexpr int kMaxAppendsPerMillisecond = 100;
  const uint64_t start_byte_count = end.byte_count;
  for (const TimePoint end_time = now + 1s; now < end_time; now += 1ms) {
    if (now.time_since_epoch() % 10ms == 0ms) {
      limit.apply_report({.write_pressure_permille = permille}, end, now, kMinLagBytes);
    }
    for (int count = 0; count < kMaxAppendsPerMillisecond && !limit.find_denial(end, now);
         ++count) {
      end.byte_count += kAppendBytes;
    }
  }
  return (end.byte_count - start_byte_count) / 1000;
}

TEST_F(ShardCreditTest, RateFallsGraduallyWithWritePressure) {
  EXPECT_EQ(run_with_pressure(limit, end, now, 0), 100'000);
  EXPECT_EQ(run_with_pressure(limit, end, now, 100), 100'000);
  EXPECT_NEAR(run_with_pressure(limit, end, now, 500), 37'500, 1000);
  EXPECT_NEAR(run_with_pressure(limit, end, now, 900), 1500, 100);
  EXPECT_EQ(run_with_pressure(limit, end, now, 1000), 0);
  EXPECT_FALSE(limit.find_denial(end, now + ShardCredit::kReportLifetime));
  EXPECT_EQ(run_with_pressure(limit, end, now, 0), 100'000);
}

TEST_F(ShardCreditTest, DenialNamesFirstTimeAtWhichCreditIsGranted) {
  run_with_pressure(limit, end, now, 0);
  run_with_pressure(limit, end, now, 500);
  end.byte_count += 1'000'000;
  const CreditDenial denial = limit.find_denial(end, now).value();
  EXPECT_EQ(denial.cause, ThrottleCause::kShardWritePressure);
  EXPECT_LT(denial.retry_time, now + 50ms);
  EXPECT_TRUE(limit.find_denial(end, denial.retry_time - 2us));
  EXPECT_FALSE(limit.find_denial(end, denial.retry_time));
}

TEST_F(ShardCreditTest, ExcessOfLargeAppendIsDeductedFromLaterAllowance) {
  run_with_pressure(limit, end, now, 0);
  run_with_pressure(limit, end, now, 500);
  end.byte_count += 1000 * 30'000;
  EXPECT_LT(run_with_pressure(limit, end, now, 500), 25'000);
}

TEST_F(ShardCreditTest, SaturatedShardIsKeptBusyWithLagOfMilliseconds) {
  constexpr uint64_t kShardRate = 100'000;
  uint64_t max_lag_ms = 0;
  TimePoint idle_time = now;
  for (const TimePoint end_time = now + 10s; now < end_time; now += 1ms) {
    if (!limit.find_denial(end, now)) end.lsn = end.lsn + 5 * kShardRate;
    shard_lsn = std::min(end.lsn, shard_lsn + kShardRate);
    if (shard_lsn == end.lsn) idle_time = now;
    if (now.time_since_epoch() > 2s)
      max_lag_ms = std::max(max_lag_ms, (end.lsn - shard_lsn) / kShardRate);
    if (now.time_since_epoch() % 10ms != 0ms) continue;
    limit.apply_report({.lsn = shard_lsn, .is_saturated = now - idle_time >= 10ms}, end, now,
                       24 * kMiB);
  }
  EXPECT_GT(shard_lsn.value, 10'000 * kShardRate * 9 / 10);
  EXPECT_LT(max_lag_ms, 20);
}

TEST_F(ShardCreditTest, IntermittentReportsOfSaturationStillBoundTheLag) {
  constexpr uint64_t kShardRate = 10'000;
  uint64_t max_lag_ms = 0;
  for (const TimePoint end_time = now + 20s; now < end_time; now += 1ms) {
    if (!limit.find_denial(end, now)) end.lsn = end.lsn + 2 * kShardRate;
    shard_lsn = std::min(end.lsn, shard_lsn + kShardRate);
    const Duration time = now.time_since_epoch();
    if (time > 5s) max_lag_ms = std::max(max_lag_ms, (end.lsn - shard_lsn) / kShardRate);
    if (time % 50ms != 0ms) continue;
    limit.apply_report(
        {.lsn = shard_lsn, .is_saturated = time % 150ms == 0ms && shard_lsn < end.lsn}, end, now,
        24 * kMiB);
  }
  EXPECT_GT(shard_lsn.value, 20'000 * kShardRate * 9 / 10);
  EXPECT_LT(max_lag_ms, 200);
}

}  // namespace
}  // namespace pagestore
