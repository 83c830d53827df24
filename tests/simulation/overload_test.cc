// Open-loop loads above the capacity of one shard server, whose work takes simulated time.
#include <gtest/gtest.h>

#include "tests/simulation/cost_model.h"
#include "tests/simulation/open_loop_fixture.h"

namespace pagestore::simulation {
namespace {

constexpr double kSlowdown = 50;
constexpr Load kNormalLoad{1e6, 300};
// The highest rates that the server sustains beside the normal load of the other kind.
constexpr double kReadCapacity = 1800;
constexpr double kLogCapacity = 4e6;

class OverloadTest : public OpenLoopFixture {
 protected:
  OverloadTest() : OpenLoopFixture({.page_count = 100, .mix = generator::kTpcbMix}) {
    options.shard.storage.image_delta_count = 32;
    options.shard.storage.dependent_image_piece_count = 256;
    options.log.min_shard_lag_bytes = 8 * kMiB;
    options.controller.warm_replica_reads_per_second = 0;
    options.controller.worker_reads_per_second = 0;
    shard_server = &start_cluster();
    shard_server->get_node().set_cost_model(make_shard_cost_model(kSlowdown));
    start_load({.name = "a", .shard_count = 1}, kNormalLoad);
    measure_load(kNormalLoad, 1s);
    initial = measure_load(kNormalLoad, 5s);
    measure_load(kNormalLoad, 10s);
    // Its p99 varies from 0.8 to 1.6 ms with the seed, so that quantile needs a longer reference.
    normal = measure_load(kNormalLoad, 30s);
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

  SimulatedServer* shard_server = nullptr;
  Measurement initial;
  Measurement normal;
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
