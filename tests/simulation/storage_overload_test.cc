// Three shard servers with warm replicas, data of eight times their memory, disks of a limited
// throughput and an object store with S3's latency. Sizes and rates are a fifteenth of those of
// bench/workloads/full_size.toml, so that flushes are as frequent.
#include "base/metrics.h"
#include "tests/simulation/open_loop_fixture.h"

namespace pagestore::simulation {
namespace {

constexpr uint32_t kShardCount = 4;
constexpr uint32_t kStripeSizePages = 16;
constexpr Load kLowLoad{2e6, 500};
constexpr Load kFullLoad{8e6, 500};

generator::ComputeOptions make_compute_options() {
  return {.page_count = 8000,
          .row_bytes = 256,
          .update_bytes = 96,
          .mix = generator::kTpcbMix,
          .emits_digests = false,
          .drift_interval_bytes = 4 * kMiB,
          .hot_fraction = 0.3,
          .hot_range = make_initial_map(kShardCount, kStripeSizePages)->shards.front().range,
          .stripe_size_pages = kStripeSizePages};
}

double read_counter(const std::string& name) { return get_counter(name, "").Value(); }

class StorageOverloadTest : public OpenLoopFixture {
 protected:
  StorageOverloadTest() : OpenLoopFixture(make_compute_options()) {
    StorageOptions& storage = options.shard.storage;
    storage.uses_direct_io = true;
    storage.memory_bytes = storage.page_cache_bytes = 5 * kMiB;
    storage.block_cache_bytes = 6 * kMiB;
    storage.write_buffer_bytes = 2 * kMiB;
    storage.flush_threshold_bytes = storage.write_buffer_bytes / 4;
    storage.merge_step_bytes = 128 * kKiB;
    storage.scan_read_bytes = 32 * kKiB;
    storage.verified_versions_per_second = 8;
    options.log.retained_journal_bytes = 16 * kMiB;
    options.log.archive_compression = Compression::kLz4;
    options.log.min_shard_lag_bytes = 4 * kMiB;
    options.controller.warm_replica_reads_per_second = 20;
    options.controller.warm_replica_delay = 1s;
    add_server("shard2", NodeRole::kShardServer);
    add_server("shard3", NodeRole::kShardServer);
    start_cluster("shard1");
    simulator.run_for(1s);
    read_timeout = 30s;
    start_load({.name = "a", .shard_count = kShardCount, .stripe_size_pages = kStripeSizePages},
               kLowLoad);
    simulator.get_object_store_state().faults = {.min_latency = 30ms, .max_latency = 60ms};
  }

  void set_disk_throughput(double bytes_per_second) {
    for (SimulatedServer& server : servers) {
      if (server.get_role() != NodeRole::kShardServer) continue;
      server.get_node().get_disk().get_faults() = {.bytes_per_second = bytes_per_second};
    }
  }

  size_t count_secondaries() {
    const DatabaseRoute route = simulator.run_task(client->open_database("a")).value()->get_route();
    return std::ranges::count_if(
        route.shards, [](const ShardPlacement& shard) { return shard.replicas.size() > 1; });
  }
};

TEST_F(StorageOverloadTest, SecondariesKeepTheirTailsUnderASteadyLoad) {
  set_disk_throughput(300e6);
  const double initial_drop_count = read_counter("storage_dropped_tails_total");
  measure_load(kLowLoad, 6s);
  ASSERT_EQ(count_secondaries(), kShardCount);
  const double initial_catch_up_bytes = read_counter("stream_catch_up_bytes_total");
  const Measurement steady = measure_load(kFullLoad, 8s);
  EXPECT_GT(steady.completed.log_bytes_per_second, 0.98 * kFullLoad.log_bytes_per_second);
  EXPECT_EQ(steady.failed_read_count, 0);
  EXPECT_EQ(read_counter("storage_dropped_tails_total"), initial_drop_count);
  EXPECT_LT(read_counter("stream_catch_up_bytes_total") - initial_catch_up_bytes,
            kFullLoad.log_bytes_per_second);
}

TEST_F(StorageOverloadTest, SplitOnSaturatedDisksSlowsTheWriterAndFailsNoRead) {
  constexpr Load kExcessiveLoad{2 * kFullLoad.log_bytes_per_second, kFullLoad.reads_per_second};
  set_disk_throughput(50e6);
  measure_load(kLowLoad, 6s);
  std::vector<Measurement> periods{measure_load(kExcessiveLoad, 5s)};
  auto split = start_task(
      runtime, tasks,
      client->split_shard({.name = "a", .shard_id = database->get_route().map.shards.front().id}));
  for (int index = 0; index < 2; ++index) periods.push_back(measure_load(kExcessiveLoad, 5s));
  ASSERT_TRUE(split.is_ready() && simulator.run_task(std::move(split)));
  for (const Measurement& period : periods) {
    EXPECT_LT(period.completed.log_bytes_per_second, 0.9 * kExcessiveLoad.log_bytes_per_second);
    EXPECT_GT(period.completed.log_bytes_per_second, kLowLoad.log_bytes_per_second);
  }
  periods.push_back(measure_load(kLowLoad, 5s));
  for (const Measurement& period : periods) {
    EXPECT_EQ(period.failed_read_count, 0);
    EXPECT_LT(period.max_read_duration, kMaxReplayWait);
  }
  const Measurement recovered = measure_load(kLowLoad, 2s);
  EXPECT_GT(recovered.completed.log_bytes_per_second, 0.98 * kLowLoad.log_bytes_per_second);
  EXPECT_GT(recovered.completed.reads_per_second, 0.9 * kLowLoad.reads_per_second);
  EXPECT_LT(recovered.get_read_quantile(0.5), 20ms);
}

}  // namespace
}  // namespace pagestore::simulation
