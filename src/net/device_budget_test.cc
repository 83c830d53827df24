#include "net/device_budget.h"

#include <gtest/gtest.h>

namespace pagestore {
namespace {

constexpr TimePoint kStartTime{1000s};

// Returns the start time of the last step.
TimePoint write_at_full_speed(DeviceBudget& budget, size_t byte_count, TimePoint now) {
  for (size_t offset = 0; offset < byte_count; offset += DeviceBudget::kStepBytes) {
    now = budget.reserve_step(DeviceBudget::kStepBytes, now);
  }
  return now;
}

TEST(DeviceBudgetTest, SimultaneousStepsAreSpacedByTheirSize) {
  DeviceBudget budget;
  EXPECT_EQ(budget.reserve_step(DeviceBudget::kStepBytes / 2, kStartTime), kStartTime);
  EXPECT_EQ(budget.reserve_step(DeviceBudget::kStepBytes, kStartTime),
            kStartTime + DeviceBudget::kMaxStepInterval / 2);
}

TEST(DeviceBudgetTest, PeriodicBurstsAreSpreadOverHalfOfTheirPeriod) {
  for (const size_t burst_bytes : {200 * kMiB, 2000 * kMiB}) {
    DeviceBudget budget;
    TimePoint end_time = kStartTime;
    for (Duration offset = 0s; offset <= 60s; offset += 1s) {
      end_time = write_at_full_speed(budget, burst_bytes, std::max(end_time, kStartTime + offset));
    }
    EXPECT_NEAR((end_time - kStartTime - 60s) / 1.0ms, 500, 20) << burst_bytes;
  }
}

TEST(DeviceBudgetTest, StateFromAnotherClockDelaysNothing) {
  DeviceBudget budget;
  budget.record_journal_write(kStartTime + 1h);
  std::ignore = budget.reserve_step(DeviceBudget::kStepBytes, kStartTime + 1h);
  EXPECT_FALSE(budget.is_journal_active(kStartTime));
  EXPECT_EQ(budget.reserve_step(DeviceBudget::kStepBytes, kStartTime), kStartTime);
}

TEST(DeviceBudgetTest, JournalIsActiveForOneSecondAfterItsWrite) {
  DeviceBudget budget;
  EXPECT_FALSE(budget.is_journal_active(kStartTime));
  budget.record_journal_write(kStartTime);
  EXPECT_TRUE(budget.is_journal_active(kStartTime + 999ms));
  EXPECT_FALSE(budget.is_journal_active(kStartTime + 1s));
}

}  // namespace
}  // namespace pagestore
