#include "shard/serving/read_latencies.h"

#include <gtest/gtest.h>

#include "simulation/simulator.h"

namespace pagestore {
namespace {

constexpr DatabaseId kDatabaseId{1};

class ReadLatenciesTest : public testing::Test {
 protected:
  void run_read(Duration duration, DatabaseId database_id = kDatabaseId) {
    const auto observer = latencies->observe_read(database_id);
    simulator.run_for(duration);
  }

  Simulator simulator{1};
  std::optional<ReadLatencies> latencies{simulator.add_node("shard").get_runtime()};
};

TEST_F(ReadLatenciesTest, QuantilesAreAtMost19PercentTooHigh) {
  for (int index = 0; index < 98; ++index) run_read(1ms);
  for (int index = 0; index < 2; ++index) run_read(2s);
  run_read(100ms, DatabaseId{2});
  const RecentLatencies recent = latencies->get_latencies(kDatabaseId);
  EXPECT_EQ(recent.count_requests(), 100);
  EXPECT_NEAR(recent.compute_quantile(0.98) / 1.0ms, 1.095, 0.095);
  EXPECT_NEAR(recent.compute_quantile(0.99) / 2.0s, 1.095, 0.095);
}

TEST_F(ReadLatenciesTest, AnswerCountsForOneToTwoIntervals) {
  for (const Duration pause : {0s, 3s, 20s}) {
    simulator.run_for(pause);
    run_read(1ms);
    simulator.run_for(LatencyMeter::kInterval);
    EXPECT_EQ(latencies->get_latencies(kDatabaseId).count_requests(), 1);
    simulator.run_for(LatencyMeter::kInterval);
    EXPECT_EQ(latencies->get_latencies(kDatabaseId).count_requests(), 0);
  }
}

TEST_F(ReadLatenciesTest, StalledReadIsPendingWhileIdleMetersAreRemoved) {
  const auto observer = latencies->observe_read(kDatabaseId);
  for (uint64_t id = 2; id < 302; ++id) run_read(1s, DatabaseId{id});
  EXPECT_EQ(latencies->get_latencies(kDatabaseId).max_pending_us, 300'000'000);
  latencies.reset();  // The observer outlives its meter.
}

TEST_F(ReadLatenciesTest, WriterIsSlowedByAThrottleOrBySlowCommits) {
  WriterActivity writer;
  EXPECT_FALSE(writer.is_slowed());
  run_read(500ms);
  writer.commits = latencies->get_latencies(kDatabaseId);
  EXPECT_FALSE(writer.is_slowed());
  EXPECT_TRUE((WriterActivity{.throttle = {ThrottleCause::kArchive}}).is_slowed());
  EXPECT_TRUE((WriterActivity{.commits = {.max_pending_us = 1'000'000}}).is_slowed());
  run_read(1s);
  writer.commits = latencies->get_latencies(kDatabaseId);
  EXPECT_TRUE(writer.is_slowed());
}

}  // namespace
}  // namespace pagestore
