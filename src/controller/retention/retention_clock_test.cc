// Retention samples from a clock that is wrong for a while.
#include <gtest/gtest.h>

#include "controller/retention/retention_rules.h"
#include "metadata/backup.h"

namespace pagestore {
namespace {

constexpr int64_t kYearSeconds = 365LL * 24 * 3600;
constexpr uint64_t kWindowSeconds = 160;

// Runs a round each second. The commit LSN is the true time in seconds, until the log is idle.
class RetentionClockTest : public testing::Test {
 protected:
  void run_rounds(int round_count, int64_t offset_seconds, bool is_idle = false) {
    for (int round = 0; round < round_count; ++round) {
      const uint64_t now_ms = 1000 * (++true_seconds + 10 * kYearSeconds + offset_seconds);
      if (!is_idle) commit_lsn = Lsn{true_seconds};
      add_sample(database.retention, {now_ms, commit_lsn});
      advance_retention(database, {}, now_ms);
    }
  }

  DatabaseRecord database{.retention = {.window_seconds = kWindowSeconds}};
  uint64_t true_seconds = 0;
  Lsn commit_lsn;
};

TEST_F(RetentionClockTest, FutureSampleDelaysNoLaterOne) {
  run_rounds(3, kYearSeconds);
  run_rounds(400, 0);
  EXPECT_LE(database.retention.lsn, Lsn{true_seconds - kWindowSeconds});
  EXPECT_GE(database.retention.lsn, Lsn{true_seconds - kWindowSeconds - 12});
}

TEST_F(RetentionClockTest, FutureSampleOfAnIdleLogExpiresAfterOneWindow) {
  run_rounds(1, kYearSeconds);
  run_rounds(kWindowSeconds, 0, /*is_idle=*/true);
  EXPECT_EQ(database.retention.lsn, Lsn{});
  run_rounds(2, 0, /*is_idle=*/true);
  EXPECT_EQ(database.retention.lsn, commit_lsn);
}

TEST_F(RetentionClockTest, ClockThatWasBehindShortensNoHistory) {
  run_rounds(400, 0);
  for (const auto& [round_count, offset_seconds] :
       {std::pair(100, -kYearSeconds), std::pair(400, int64_t{0})}) {
    for (int round = 0; round < round_count; ++round) {
      run_rounds(1, offset_seconds);
      ASSERT_LE(database.retention.lsn, Lsn{true_seconds - kWindowSeconds});
    }
  }
  EXPECT_GE(database.retention.lsn, Lsn{true_seconds - kWindowSeconds - 12});
}

TEST_F(RetentionClockTest, LeaseOfARecoveryLastsAnHourOnTheControllersClock) {
  database.leases = {{Lsn{}, "recovery", /*expiry_unix_time_ms=*/5, kEstimatedExpiryMarker}};
  run_rounds(kMaxUnsavedLeaseSeconds, 0);
  EXPECT_EQ(database.retention.lsn, Lsn{});
  run_rounds(2, 0);
  EXPECT_GT(database.retention.lsn, Lsn{});
}

}  // namespace
}  // namespace pagestore
