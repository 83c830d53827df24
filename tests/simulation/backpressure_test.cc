// A writer without a rate limit, against shard servers that are slow, stopped or unable to flush.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "base/metrics.h"
#include "client/client.h"
#include "postgres/wal_test_support.h"
#include "tests/hooks/hooks.h"
#include "tests/simulation/cost_model.h"
#include "tests/simulation/small_cluster_fixture.h"

namespace pagestore::simulation {
namespace {

using postgres::test_support::kRelation;

constexpr BlockNumber kBlockCount = 8;
constexpr size_t kWriterWindowBytes = 256 * kKiB;

double read_counter(const std::string& name) { return get_counter(name, "").Value(); }

class BackpressureTest : public SmallClusterFixture {
 protected:
  BackpressureTest() {
    options.shard.storage.write_buffer_bytes = 4 * kMiB;
    options.shard.storage.flush_threshold_bytes = kMiB;
    options.controller.warm_replica_reads_per_second = 5;
    options.controller.warm_replica_delay = 500ms;
    start_cluster();
    for (SimulatedServer& server : servers) {
      // Limits the writer to about 10 MB/s: a commit takes two consecutive writes.
      if (server.get_node().get_name().starts_with("log")) set_disk_latency(server, 10ms);
    }
    database = simulator.run_task(client->create_database({.name = "a", .shard_count = 2})).value();
    writer = simulator.run_task(database->open_writer()).value();
  }

  static void set_disk_latency(SimulatedServer& server, Duration latency) {
    server.get_node().get_disk().get_faults() = {.min_latency = latency, .max_latency = latency};
  }

  Task<> append_repeatedly() {
    postgres::WalWriter wal_writer(postgres::make_initial_cursor());
    EXPECT_TRUE(co_await writer->append(ImportEnd{wal_writer.get_cursor()}));
    std::string row(4000, 0);
    while (true) {
      const Lsn start_lsn = wal_writer.get_cursor().end_lsn;
      for (BlockNumber block = 0; block < kBlockCount; ++block) {
        append_record(wal_writer, postgres::test_support::make_insert(block, 1, row));
      }
      tasks.spawn(record_commit(writer->append(WalChunk{start_lsn, wal_writer.take_chunk()})));
      co_await writer->wait_for_capacity(kWriterWindowBytes);
    }
  }

  Task<> record_commit(Future<Result<Lsn>> future) {
    const TimePoint start_time = runtime.get_time();
    const Result<Lsn> lsn = co_await future;
    CHECK(lsn, "{}", lsn.error());
    acknowledged_lsn = *lsn;
    max_commit_duration = std::max(max_commit_duration, runtime.get_time() - start_time);
  }

  // Returns the longest read of a page that each append changes, at the acknowledged LSN.
  Duration read_repeatedly(Duration duration) {
    Duration max_duration{};
    for (const TimePoint end = simulator.get_time() + duration; simulator.get_time() < end;) {
      simulator.run_for(50ms);
      const TimePoint start_time = simulator.get_time();
      const auto page =
          simulator.run_task(database->get_page({kRelation, Fork::kMain, 0}, acknowledged_lsn));
      EXPECT_TRUE(page && page->is_present);
      max_duration = std::max(max_duration, simulator.get_time() - start_time);
    }
    return max_duration;
  }

  void start_writer() {
    tasks.spawn(append_repeatedly());
    simulator.run_for(1s);
    max_commit_duration = {};
  }

  uint64_t count_committed_bytes(Duration duration) {
    const Lsn start_lsn = acknowledged_lsn;
    simulator.run_for(duration);
    return acknowledged_lsn - start_lsn;
  }

  ServerOptions standby_options;
  std::unique_ptr<Database> database;
  std::unique_ptr<Writer> writer;
  Lsn acknowledged_lsn;
  Duration max_commit_duration{};
  TaskGroup tasks;
};

TEST_F(BackpressureTest, SlowFlushesSlowWriterWhileShardStaysLiveAndReadable) {
  start_writer();
  const uint64_t unthrottled_bytes = count_committed_bytes(1s);
  const double initial_catch_up_bytes = read_counter("stream_catch_up_bytes_total");
  set_disk_latency(servers.back(), 500ms);
  simulator.run_for(3s);
  const Lsn start_lsn = acknowledged_lsn;
  EXPECT_LT(read_repeatedly(20s), 1s);
  const uint64_t throttled_bytes = (acknowledged_lsn - start_lsn) / 20;
  EXPECT_LT(throttled_bytes, unthrottled_bytes / 3);
  EXPECT_GT(throttled_bytes, 100 * kKiB);
  EXPECT_LT(read_counter("stream_catch_up_bytes_total") - initial_catch_up_bytes, kMiB);

  set_disk_latency(servers.back(), 100us);
  simulator.run_for(2s);
  EXPECT_GT(count_committed_bytes(1s), unthrottled_bytes * 9 / 10);
}

TEST_F(BackpressureTest, ShardCutOffFromLeaderSlowsWriterThroughFollower) {
  start_writer();
  const uint64_t unthrottled_bytes = count_committed_bytes(1s);
  simulator.get_network().partition("shard", database->get_route().log.leader_name);
  read_repeatedly(3s);
  set_disk_latency(servers.back(), 500ms);
  simulator.run_for(3s);
  const Lsn start_lsn = acknowledged_lsn;
  EXPECT_LT(read_repeatedly(10s), 1s);
  EXPECT_LT((acknowledged_lsn - start_lsn) / 10, unthrottled_bytes / 3);
}

TEST_F(BackpressureTest, StandbyWithFullWriteBufferDoesNotThrottle) {
  start_writer();
  const uint64_t unthrottled_bytes = count_committed_bytes(1s);
  standby_options.shard.storage.write_buffer_bytes = 64 * kKiB;
  set_disk_latency(
      servers.emplace_back(simulator, "standby", NodeRole::kShardServer, 1, standby_options), 1ms);
  const double initial_catch_up_bytes = read_counter("stream_catch_up_bytes_total");
  const double initial_throttled_seconds = read_counter("log_throttled_seconds_total");
  read_repeatedly(6s);
  ASSERT_GT(read_counter("stream_catch_up_bytes_total"), initial_catch_up_bytes + kMiB);
  EXPECT_EQ(read_counter("log_throttled_seconds_total"), initial_throttled_seconds);
  EXPECT_GT(count_committed_bytes(1s), unthrottled_bytes * 9 / 10);
}

TEST_F(BackpressureTest, SaturatedStandbySlowsWriterUntilItStops) {
  start_writer();
  const uint64_t unthrottled_bytes = count_committed_bytes(1s);
  SimulatedServer& standby =
      servers.emplace_back(simulator, "standby", NodeRole::kShardServer, 1, standby_options);
  read_repeatedly(6s);
  standby.get_node().set_cost_model(make_shard_cost_model(100));  // Below 5 MB/s.
  read_repeatedly(2s);
  EXPECT_LT(count_committed_bytes(1s), unthrottled_bytes * 2 / 3);
  standby.get_node().pause();
  simulator.run_for(500ms);
  EXPECT_GT(count_committed_bytes(1s), unthrottled_bytes * 9 / 10);
}

TEST_F(BackpressureTest, PausedShardServerDelaysNoCommit) {
  start_writer();
  simulator.run_for(1s);
  const Duration normal_commit_duration = max_commit_duration;
  servers.back().get_node().pause();
  simulator.run_for(3s);
  EXPECT_LE(max_commit_duration, normal_commit_duration + 5ms);

  servers.back().get_node().resume();
  EXPECT_LT(read_repeatedly(2s), kMaxReplayWait);
  EXPECT_LT(max_commit_duration, 500ms);
}

TEST_F(BackpressureTest, ShardServerKilledWhileThrottlingReleasesWriter) {
  start_writer();
  const uint64_t unthrottled_bytes = count_committed_bytes(1s);
  set_disk_latency(servers.back(), 1s);
  simulator.run_for(2s);
  ASSERT_LT(count_committed_bytes(1s), unthrottled_bytes / 3);
  servers.back().crash(CrashKind::kPowerLoss);
  simulator.run_for(400ms);
  EXPECT_GT(count_committed_bytes(1s), unthrottled_bytes * 9 / 10);
}

TEST_F(BackpressureTest, ReplicaThatCatchesUpSlowlyDoesNotStopCommits) {
  start_writer();
  const uint64_t unthrottled_bytes = count_committed_bytes(1s);
  servers.back().crash(CrashKind::kProcessKill);
  simulator.run_for(2s);
  set_disk_latency(servers.back(), 100ms);
  const double initial_catch_up_bytes = read_counter("stream_catch_up_bytes_total");
  servers.back().start();
  ASSERT_TRUE(simulator.run_until(
      [&] { return read_counter("stream_catch_up_bytes_total") > initial_catch_up_bytes; }, 10s));
  EXPECT_GT(count_committed_bytes(3s), 3 * unthrottled_bytes * 9 / 10);

  set_disk_latency(servers.back(), 100us);
  simulator.run_for(10s);
  EXPECT_LT(read_repeatedly(1s), 1s);
}

TEST_F(BackpressureTest, CatchUpThatOutlastsGracePeriodDoesNotStopCommits) {
  start_writer();
  const uint64_t unthrottled_bytes = count_committed_bytes(1s);
  servers.back().crash(CrashKind::kProcessKill);
  simulator.run_for(8s);
  set_disk_latency(servers.back(), 40ms);
  servers.back().start();
  simulator.run_for(7s);
  const double initial_seconds = read_counter("shard_write_pressure_seconds_total");
  for (int second = 0; second < 4; ++second) {
    EXPECT_GT(count_committed_bytes(1s), unthrottled_bytes / 3) << "second=" << second;
  }
  EXPECT_GT(read_counter("shard_write_pressure_seconds_total"), initial_seconds + 1);
}

TEST_F(BackpressureTest, CompactionDebtSlowsWriterWithoutStoppingIt) {
  start_writer();
  const uint64_t unthrottled_bytes = count_committed_bytes(1s);
  {
    const ScopedTestHook hook("hold.storage.compaction");
    simulator.run_for(12s);
    const uint64_t throttled_bytes = count_committed_bytes(1s);
    EXPECT_LT(throttled_bytes, unthrottled_bytes / 2);
    EXPECT_GT(throttled_bytes, unthrottled_bytes / 20);
  }
  simulator.run_for(3s);
  EXPECT_GT(count_committed_bytes(1s), unthrottled_bytes * 9 / 10);
}

TEST_F(BackpressureTest, ShardThatCannotFlushStopsThrottling) {
  start_writer();
  const uint64_t unthrottled_bytes = count_committed_bytes(1s);
  set_disk_latency(servers.back(), 1h);
  simulator.run_for(12s);
  EXPECT_GT(count_committed_bytes(1s), unthrottled_bytes * 9 / 10);
}

// An open bug: journal/bugs/bug-unflushable-primary-falls-behind.md.
TEST_F(BackpressureTest, OnlyServerThatCannotFlushServesAcknowledgedLsn) {
  start_writer();
  set_disk_latency(servers.back(), 1h);
  simulator.run_for(12s);
  const bool is_answered =
      simulator
          .run_task(database->get_page({kRelation, Fork::kMain, 0}, acknowledged_lsn, {},
                                       simulator.get_time() + 2s))
          .has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_answered), "is_answered");
}

}  // namespace
}  // namespace pagestore::simulation
