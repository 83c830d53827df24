// Appends that wait for the allocation of journal space, with the production options.
#include "log/testing/log_scenario.h"

namespace pagestore::log_testing {
namespace {

// The controller replaces a leader that reports this lag, if the followers report at most half.
constexpr uint64_t kMinLongLagMs = 500;

// Sends an append every 50 ms, unless 16 are unanswered. Returns the lags of each server's pings.
std::array<std::vector<uint64_t>, 3> measure_lags(LogScenario& log, size_t append_bytes) {
  std::array<std::vector<uint64_t>, 3> lags_ms;
  std::deque<Future<Result<AppendRequest::Response>>> responses;
  for (int step = 0; step < 80; ++step) {
    while (!responses.empty() && responses.front().is_ready()) responses.pop_front();
    if (responses.size() < 16) {
      responses.push_back(
          log.endpoint->call(log.servers[0].get_address(), log.make_append(append_bytes), 10s));
    }
    log.simulator.run_for(50ms);
    for (size_t index = 0; index < lags_ms.size(); ++index) {
      const uint64_t lag_ms = log.ping(index).journal_lag_ms;
      if (step >= 60) lags_ms[index].push_back(lag_ms);
    }
  }
  return lags_ms;
}

TEST(JournalSpaceTest, StalledAllocationIsReportedAsLag) {
  LogScenario log{LogOptions{}};
  log.append(1);
  log.simulator.run_for(1s);
  ASSERT_EQ(log.ping(0).journal_lag_ms, 0);
  log.servers[0].node.get_disk().get_faults() = {.min_latency = 1h, .max_latency = 1h};
  ASSERT_FALSE(log.call(log.make_append(15 * kMiB), 200ms));
  std::ignore = log.ping(0);
  log.simulator.run_for(600ms);
  EXPECT_GE(log.ping(0).journal_lag_ms, kMinLongLagMs);
  EXPECT_EQ(log.ping(1).journal_lag_ms, 0);
}

TEST(JournalSpaceTest, LeaderWhoseAllocationsLimitTheAppendRateReportsLag) {
  LogScenario log{LogOptions{}};
  log.servers[0].node.get_disk().get_faults() = {.min_latency = 150ms, .max_latency = 150ms};
  const auto lags_ms = measure_lags(log, 3 * kMiB);
  ASSERT_LT(log.sequence, 60);  // Of 80 appends without a limit.
  EXPECT_GE(std::ranges::min(lags_ms[0]), kMinLongLagMs);
  EXPECT_LE(std::ranges::max(lags_ms[1]), kMinLongLagMs / 2);

  log.servers[0].node.get_disk().get_faults() = {};
  log.expect_complete_log(0);
  EXPECT_EQ(log.ping(0).journal_lag_ms, 0);
}

TEST(JournalSpaceTest, AppendThatWaitsForAllocationDuringAFailoverIsStoredOnce) {
  LogScenario log{LogOptions{}};
  log.servers[0].node.get_disk().get_faults() = {.min_latency = 500ms, .max_latency = 500ms};
  const AppendRequest request = log.make_append(15 * kMiB);
  ASSERT_FALSE(log.call(request, 200ms));
  log.appoint(1);
  ASSERT_TRUE(log.call(request));
  log.servers[0].node.get_disk().get_faults() = {};
  log.appoint(0);
  ASSERT_TRUE(log.call(request));
  log.append(3);
  for (size_t index = 0; index < 3; ++index) log.expect_complete_log(index);
}

TEST(JournalSpaceTest, LeaderAcceptsSmallAppendsAfterRefusingOneAboveItsDiskCapacity) {
  LogOptions options = make_tiny_log_options();
  options.max_spare_segment_count = 8;
  LogScenario log(options);
  log.append(100, 3000);
  log.simulator.run_for(1s);
  SimulatedDisk& disk = log.servers[0].node.get_disk();
  disk.get_faults().capacity_bytes = disk.get_used_bytes() + 8 * options.segment_bytes;
  EXPECT_EQ(get_error_code(log.call(log.make_append(40 * options.segment_bytes))),
            ErrorCode::kOverloaded);
  log.simulator.run_for(100ms);
  EXPECT_TRUE(log.ping(0).logs.at(0).needs_new_leader);
  log.open_writer();
  log.append(100, 3000);
  log.expect_complete_log(0);
  EXPECT_LT(disk.get_used_bytes(), disk.get_faults().capacity_bytes - options.segment_bytes);
}

}  // namespace
}  // namespace pagestore::log_testing
