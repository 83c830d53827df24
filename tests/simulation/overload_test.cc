// Open-loop loads above the capacity of one shard server, whose work takes simulated time.
#include <gtest/gtest.h>

#include "postgres/page_mask.h"
#include "tests/simulation/cost_model.h"
#include "tests/simulation/small_cluster_fixture.h"
#include "tools/generator/compute.h"

namespace pagestore::simulation {
namespace {

constexpr double kSlowdown = 50;
constexpr Duration kAppendInterval = 5ms;
constexpr Duration kReadTimeout = 2s;
constexpr size_t kMaxUnacknowledgedBytes = kMiB;
constexpr uint32_t kProbeCount = 32;

struct Load {
  double log_bytes_per_second = 0;
  double reads_per_second = 0;
};
constexpr Load kNormalLoad{1e6, 300};
// The highest rates that the server sustains beside the normal load of the other kind.
constexpr double kReadCapacity = 1800;
constexpr double kLogCapacity = 4e6;

struct Measurement {
  Load completed;
  size_t failed_read_count = 0;
  std::vector<Duration>
      read_durations;  // Of the answered reads that were sent during the measurement.
  Duration max_failure_duration{};

  [[nodiscard]] Duration get_read_quantile(double fraction) const {
    if (read_durations.empty()) return Duration::max();
    std::vector<Duration> sorted = read_durations;
    std::ranges::sort(sorted);
    return sorted[static_cast<size_t>(fraction * static_cast<double>(sorted.size() - 1))];
  }
};

class OverloadTest : public SmallClusterFixture {
 protected:
  OverloadTest() {
    options.shard.storage.image_delta_count = 32;
    options.shard.storage.dependent_image_piece_count = 256;
    options.log.min_shard_lag_bytes = 8 * kMiB;
    options.controller.warm_replica_reads_per_second = 0;
    options.controller.worker_reads_per_second = 0;
    shard_server = &start_cluster();
    shard_server->get_node().set_cost_model(make_shard_cost_model(kSlowdown));
    database = simulator.run_task(client->create_database({.name = "a", .shard_count = 1})).value();
    writer = simulator.run_task(database->open_writer()).value();
    while (!compute.is_preloaded()) simulator.run_task(append_once(kMiB));
    simulator.run_task(append_once(kKiB));
    tasks.spawn(append_repeatedly());
    tasks.spawn(read_repeatedly());
    measure_load(kNormalLoad, 1s);
    initial = measure_load(kNormalLoad, 5s);
    measure_load(kNormalLoad, 10s);
    // Its p99 varies from 0.8 to 1.6 ms with the seed, so that quantile needs a longer reference.
    normal = measure_load(kNormalLoad, 30s);
  }

  Task<> append_once(size_t byte_count) {
    generator::ProbeCounts probe_counts;
    const auto kind_index = static_cast<size_t>(probe_kind);
    probe_counts.by_kind[kind_index] = kProbeCount;
    generator::Append append = compute.generate_nonempty_append(byte_count, probe_counts);
    byte_count = append.chunk.bytes.size();
    unacknowledged_bytes += byte_count;
    const Result<Lsn> lsn = co_await writer->append(std::move(append.chunk));
    CHECK(lsn, "{}", lsn.error());
    unacknowledged_bytes -= byte_count;
    current.completed.log_bytes_per_second += static_cast<double>(byte_count);
    acknowledged_lsn = append.end_lsn;
    probes = std::move(append.probes.by_kind[kind_index]);
  }

  // Like a compute whose transactions wait for their commits.
  Task<> append_repeatedly() {
    while (true) {
      co_await sleep_for(runtime, kAppendInterval);
      if (unacknowledged_bytes >= kMaxUnacknowledgedBytes) continue;
      tasks.spawn(append_once(std::llround(load.log_bytes_per_second * kAppendInterval / 1s)));
    }
  }

  Task<> read_repeatedly() {
    for (size_t index = 0;; ++index) {
      co_await sleep_for(runtime, std::chrono::round<Duration>(1s / load.reads_per_second));
      tasks.spawn(read_once(probes[index % probes.size()]));
    }
  }

  Task<> read_once(generator::Probe probe) {
    const TimePoint send_time = runtime.get_time();
    const Result<PageData> page =
        co_await database->get_page(probe.key, acknowledged_lsn, {}, send_time + read_timeout);
    const Duration duration = runtime.get_time() - send_time;
    if (!page) {
      ++current.failed_read_count;
      current.max_failure_duration = std::max(current.max_failure_duration, duration);
      co_return;
    }
    EXPECT_EQ(postgres::compute_page_digest(probe.key.fork,
                                            *reinterpret_cast<const Page*>(page->bytes.data())),
              probe.expected_value);
    ++current.completed.reads_per_second;
    if (send_time >= start_time) current.read_durations.push_back(duration);
  }

  Measurement measure_load(Load new_load, Duration duration) {
    load = new_load;
    current = {};
    start_time = simulator.get_time();
    simulator.run_for(duration);
    current.completed.log_bytes_per_second /= duration / 1.0s;
    current.completed.reads_per_second /= duration / 1.0s;
    return current;
  }

  void expect_recovery() {
    measure_load(kNormalLoad, 5s);
    const Measurement recovered = measure_load(kNormalLoad, 5s);
    EXPECT_EQ(recovered.failed_read_count, 0);
    EXPECT_GT(recovered.completed.reads_per_second, 0.98 * kNormalLoad.reads_per_second);
    EXPECT_GT(recovered.completed.log_bytes_per_second,
              0.98 * normal.completed.log_bytes_per_second);
    EXPECT_LT(recovered.get_read_quantile(0.99), normal.get_read_quantile(0.99) * 3 / 2);
    for (const double fraction : {0.5, 0.95}) {
      EXPECT_LT(recovered.get_read_quantile(fraction), initial.get_read_quantile(fraction) * 3 / 2);
    }
  }

  generator::Compute compute{{.page_count = 100, .mix = generator::kTpcbMix}};
  std::unique_ptr<Database> database;
  std::unique_ptr<Writer> writer;
  SimulatedServer* shard_server = nullptr;
  generator::ProbeKind probe_kind = generator::ProbeKind::kSkewedPage;
  Load load = kNormalLoad;
  Duration read_timeout = kReadTimeout;
  size_t unacknowledged_bytes = 0;
  Lsn acknowledged_lsn;
  std::vector<generator::Probe> probes;
  TimePoint start_time;
  Measurement current;
  Measurement initial;
  Measurement normal;
  TaskGroup tasks;
};

TEST_F(OverloadTest, ExcessReadsAreRefusedAndTheRestIsAnswered) {
  const Load load{kNormalLoad.log_bytes_per_second, 5 * kReadCapacity};
  measure_load(load, 2s);
  const Measurement overload = measure_load(load, 3s);
  EXPECT_GT(overload.completed.reads_per_second, 0.9 * kReadCapacity);
  EXPECT_GT(overload.completed.log_bytes_per_second, 0.98 * kNormalLoad.log_bytes_per_second);
  EXPECT_LT(overload.get_read_quantile(0.5), kReadTimeout / 3);
  EXPECT_GT(overload.failed_read_count, 0);
  EXPECT_LE(overload.max_failure_duration, kReadTimeout + 1ms);
  expect_recovery();
}

TEST_F(OverloadTest, LongDeadlinesDoNotProlongASustainedOverload) {
  read_timeout = 30s;
  const Measurement overload =
      measure_load({kNormalLoad.log_bytes_per_second, 3 * kReadCapacity}, 14s);
  EXPECT_GT(overload.completed.reads_per_second, 0.9 * kReadCapacity);
  expect_recovery();
}

TEST_F(OverloadTest, ReadsThatWaitedForARestartAllSucceed) {
  read_timeout = 30s;
  measure_load(kNormalLoad, 100ms);  // Ends the reads with the short timeout.
  shard_server->crash(CrashKind::kProcessKill);
  EXPECT_EQ(measure_load(kNormalLoad, 10s).failed_read_count, 0);
  shard_server->start();
  // The catch-up takes 8 s, and a read at an old LSN three times as long as a current one.
  EXPECT_EQ(measure_load(kNormalLoad, 20s).failed_read_count, 0);
  expect_recovery();
}

TEST_F(OverloadTest, FsmReadsRecoverAfterARestartInAnOutageOfTheStore) {
  constexpr Load kFsmLoad{2.5e6, 150};
  read_timeout = 30s;
  probe_kind = generator::ProbeKind::kFsmPage;
  measure_load({kFsmLoad.log_bytes_per_second, 1}, 2s);  // Ends the reads with the short timeout.
  ASSERT_EQ(measure_load(kFsmLoad, 5s).failed_read_count, 0);
  shard_server->crash(CrashKind::kProcessKill);
  simulator.get_object_store_state().faults.is_unavailable = true;
  shard_server->start();
  measure_load(kFsmLoad, 20s);
  simulator.get_object_store_state().faults.is_unavailable = false;
  measure_load(kFsmLoad, read_timeout + 1s);
  const Measurement recovered = measure_load(kFsmLoad, 9s);
  EXPECT_EQ(recovered.failed_read_count, 0);
  EXPECT_GT(recovered.completed.reads_per_second, 0.98 * kFsmLoad.reads_per_second);
}

TEST_F(OverloadTest, ExcessAppendsSlowTheWriterAndNotTheReads) {
  const Load load{5 * kLogCapacity, kNormalLoad.reads_per_second};
  measure_load(load, 2s);
  const Measurement overload = measure_load(load, 2s);
  EXPECT_GT(overload.completed.log_bytes_per_second, 0.9 * kLogCapacity);
  EXPECT_EQ(overload.failed_read_count, 0);
  EXPECT_LT(overload.get_read_quantile(0.5), 50ms);
  expect_recovery();
}

TEST_F(OverloadTest, ExcessAppendsFailNoFsmRead) {
  constexpr double kReadRate = 150;
  read_timeout = 5s;
  probe_kind = generator::ProbeKind::kFsmPage;
  measure_load({kNormalLoad.log_bytes_per_second, 1}, 2s);  // Ends the reads of heap pages.
  measure_load({kNormalLoad.log_bytes_per_second, kReadRate}, 5s);
  const Measurement overload = measure_load({5 * kLogCapacity, kReadRate}, 15s);
  EXPECT_EQ(overload.failed_read_count, 0);
  EXPECT_GT(overload.completed.reads_per_second, 0.9 * kReadRate);
}

TEST_F(OverloadTest, ReadsAndAppendsBothKeepAShare) {
  const Load load{5 * kLogCapacity, 5 * kReadCapacity};
  measure_load(load, 2s);
  const Measurement overload = measure_load(load, 3s);
  EXPECT_GT(overload.completed.reads_per_second, 0.3 * kReadCapacity);
  EXPECT_GT(overload.completed.log_bytes_per_second, 0.2 * kLogCapacity);
  expect_recovery();
}

}  // namespace
}  // namespace pagestore::simulation
