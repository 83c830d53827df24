#include "controller/health/load_tracker.h"
#include "controller/testing/load_fixture.h"

namespace pagestore {
namespace {

using testing::SizeIs;

// Returns after how many samples of one second the default options call a shard hot, if ever.
std::optional<int> count_seconds_until_hot(uint64_t reads_per_second, uint64_t bytes_per_second) {
  const ControllerOptions options;
  const Load load{options.compute_load(reads_per_second, 0),
                  options.compute_load(0, bytes_per_second)};
  OverloadTimer timer;
  for (int seconds = 1; seconds <= 1000; ++seconds) {
    timer.add_sample(load, kHotShardLoad, 1s, options.hot_shard_delay,
                     options.get_bulk_load_delay());
    if (timer.get_duration() >= options.hot_shard_delay) return seconds;
  }
  return std::nullopt;
}

TEST(OverloadTimerTest, DefaultsIgnoreMainJobAndDelayBulkLoad) {
  EXPECT_EQ(count_seconds_until_hot(8'000, 45'000'000), std::nullopt);
  EXPECT_EQ(count_seconds_until_hot(29'000, 0), std::nullopt);
  EXPECT_EQ(count_seconds_until_hot(30'000, 0), 3);
  EXPECT_EQ(count_seconds_until_hot(8'000, 120'000'000), 3);
  EXPECT_EQ(count_seconds_until_hot(20, 200'000'000), 120);
}

TEST(OverloadTimerTest, LoadThatIsHighHalfOfTheTimeDoesNotAccumulate) {
  OverloadTimer timer;
  for (int seconds = 0; seconds < 100; ++seconds) {
    timer.add_sample({.reads = seconds / 5 % 2 == 0 ? 1.0 : 0.0}, kHotShardLoad, 1s, 15s, 120s);
    EXPECT_LE(timer.get_duration(), 5s);
  }
}

class LoadBalancerTest : public LoadFixture {
 protected:
  // partition_test.cc has the same loads with the default number of partitions.
  LoadBalancerTest() { options_.controller.max_partition_count = 1; }

  std::map<std::string, double> measure_server_loads() {
    std::map<std::string, double> loads;
    for (const auto& [worker, load] : measure_worker_loads()) loads[worker.node_name] += load;
    return loads;
  }
  double measure_peak_load() {
    double peak_load = 0;
    for (const auto& [name, load] : measure_server_loads()) peak_load = std::max(peak_load, load);
    return peak_load;
  }

  bool is_sealed(uint32_t shard_id) {
    return read_database().map.find_shard(ShardId{shard_id})->state == ShardState::kSealed;
  }
  ShardRecord read_shard(uint32_t shard_id) {
    return *read_database().find_shard(ShardId{shard_id});
  }
  std::vector<WorkerId> list_primaries() {
    std::vector<WorkerId> primaries;
    for (const ShardRecord& shard : read_database().shards) primaries.push_back(shard.replicas[0]);
    return primaries;
  }
};

TEST_F(LoadBalancerTest, MovingHotSpotSplitsEachHotShardOnceWithinFiveSeconds) {
  start_cluster(3, 4);
  create_database(4);
  size_t expected_map_size = 4;
  for (const uint32_t shard_id : {2, 4, 1}) {
    readers_.cancel_all();
    // The hot spot is the lowest quarter of the range, so a cut in the middle would not divide it.
    std::vector<PageKey> keys = list_keys(shard_id, 160);
    std::ranges::sort(keys, {},
                      [](auto key) { return compute_stripe_hash(key, kStripeSizePages); });
    keys.resize(40);
    start_reads(keys, 0.8);
    const TimePoint start_time = simulator_.get_time();
    const double load_before = 0.8;
    run_until([&] { return is_sealed(shard_id); });
    const Duration split_time = simulator_.get_time() - start_time;
    EXPECT_LE(split_time, 5s);
    run_for(3s);
    const std::vector<WorkerId> primaries = list_primaries();
    run_for(40s);
    const double load_after = measure_peak_load();
    fmt::print("shard_id={} split_ms={} peak_load_before={:.2f} peak_load_after={:.2f}\n", shard_id,
               split_time / 1ms, load_before, load_after);
    EXPECT_LT(load_after, 0.62 * load_before);
    EXPECT_THAT(read_database().map.shards, SizeIs(expected_map_size += 2));
    EXPECT_EQ(list_primaries(), primaries);
  }
  verify_pages();
}

TEST_F(LoadBalancerTest, SplitForLoadIsUndoneOnlyOnceItsChildrenAreCold) {
  options_.controller.cold_shard_delay = 5s;
  start_cluster(3, 4);
  create_database(1);
  EXPECT_SUCCESS(simulator_.run_task(client_.split_shard({.name = kName, .shard_id = ShardId{1}})));
  const std::vector<PageKey> keys = list_keys(2, 40);
  start_reads(keys, 0.8);
  run_until([&] { return is_sealed(2); });
  readers_.cancel_all();
  start_reads(keys, 0.2);
  run_for(15s);
  EXPECT_FALSE(is_sealed(4));
  readers_.cancel_all();
  EXPECT_GE(run_until([&] { return is_sealed(4); }), 5s);
  // Neither does this load split the merged shard, nor is the operator's split undone afterwards.
  start_reads(keys, 0.4);
  run_for(10s);
  readers_.cancel_all();
  run_for(15s);
  const ShardMap map = read_database().map;
  ASSERT_THAT(map.shards, SizeIs(6));
  EXPECT_EQ(map.shards.back().range, map.find_shard(ShardId{2})->range);
  verify_pages();
}

TEST_F(LoadBalancerTest, ShortBurstsAndDisabledOperationsSplitNothing) {
  standby_options_ = options_;
  standby_options_->controller.max_load_operation_count = 0;
  start_cluster();
  create_database(2);
  for (int count = 0; count < 3; ++count) {
    start_reads(list_keys(1, 40), 1.0);
    run_for(2s);
    readers_.cancel_all();
    run_for(2s);
  }
  kill_node("c1");
  start_reads(list_keys(1, 40), 1.0);
  run_for(30s);
  EXPECT_THAT(read_database().map.shards, SizeIs(2));
}

TEST_F(LoadBalancerTest, HotShardIsNotSplitIfNoWorkerHasLessLoad) {
  start_cluster(3, 2);
  create_database(4);
  for (const uint32_t shard_id : {1, 2, 3, 4}) start_reads(list_keys(shard_id, 40), 0.9);
  const std::vector<WorkerId> primaries = list_primaries();
  run_for(30s);
  EXPECT_EQ(list_primaries(), primaries);
}

TEST_F(LoadBalancerTest, HotStripeGetsReadReplicasThatShareReadsUntilItIsIdle) {
  options_.controller.warm_replica_idle_timeout = 20s;
  start_cluster(3, 4);
  create_database(2);
  const std::vector<PageKey> keys = list_keys(1, 1);
  start_reads(keys, 1.0);
  start_reads(list_keys(1, 40), 0.1);
  EXPECT_LT(run_until([&] { return read_shard(1).replicas.size() == 3; }), 30s);
  EXPECT_EQ(read_shard(1).hot_stripe_hash, compute_stripe_hash(keys[0], kStripeSizePages));
  kill_node("c1");
  run_for(40s);
  EXPECT_THAT(measure_server_loads(), SizeIs(3));
  EXPECT_LT(measure_peak_load(), 0.45);
  EXPECT_THAT(read_database().map.shards, SizeIs(2));
  kill_node(read_shard(1).replicas.back().node_name);
  run_for(5s);
  EXPECT_THAT(read_shard(1).replicas, SizeIs(3));
  verify_pages();
  readers_.cancel_all();
  run_until([&] { return read_shard(1).replicas.size() == 1; });
  EXPECT_EQ(read_shard(1).hot_stripe_hash, std::nullopt);
}

TEST_F(LoadBalancerTest, WarmReplicaSharesReadsOfFastClientThroughSplitAndFailure) {
  options_.controller.max_load_operation_count = 0;
  options_.controller.warm_replica_delay = 500ms;
  start_cluster();
  create_database(1);
  const std::vector<PageKey> keys = list_keys(1, 400);
  start_reads(keys, 2);
  run_until([&] { return read_shard(1).replicas.size() == 2; });
  EXPECT_THAT(measure_server_loads(), SizeIs(1));

  constexpr double kLoad = 14'000.0 / kWorkerReadsPerSecond;
  readers_.cancel_all();
  start_reads(keys, kLoad);
  run_for(2s);
  EXPECT_LT(measure_peak_load(), 0.6 * kLoad);
  const std::string secondary_name = read_shard(1).replicas[1].node_name;
  EXPECT_SUCCESS(simulator_.run_task(client_.split_shard({.name = kName, .shard_id = ShardId{1}})));
  EXPECT_LE(run_until([&] { return read_shard(3).replicas[0].node_name == secondary_name; }),
            500ms);
  kill_node(secondary_name);
  run_for(1s);
  verify_pages();
}

TEST_F(LoadBalancerTest, HotStripeThatSpreadsOverItsShardIsSplit) {
  start_cluster(3, 4);
  create_database(2);
  start_reads(list_keys(1, 1), 0.8);
  run_until([&] { return read_shard(1).hot_stripe_hash.has_value(); });
  readers_.cancel_all();
  start_reads(list_keys(1, 40), 0.8);
  EXPECT_LT(run_until([&] { return is_sealed(1); }), 30s);
}

TEST_F(LoadBalancerTest, OverloadedWorkerLosesOneShardThatDoesNotReturn) {
  start_cluster(3, 2);
  create_database(12);
  const std::vector<WorkerId> initial_primaries = list_primaries();
  for (uint32_t index = 0; index < initial_primaries.size(); ++index) {
    if (initial_primaries[index] == initial_primaries[0])
      start_reads(list_keys(index + 1, 8), 0.33);
  }
  run_for(30s);
  EXPECT_THAT(measure_server_loads(), SizeIs(2));
  EXPECT_LT(measure_peak_load(), 0.7);
  const std::vector<WorkerId> primaries = list_primaries();
  EXPECT_EQ(std::ranges::count(primaries, initial_primaries[0]), 2);
  run_for(40s);
  EXPECT_EQ(list_primaries(), primaries);
}

TEST_F(LoadBalancerTest, OversizedShardSplitsInMiddleOfItsRange) {
  options_.controller.max_shard_bytes = 100 * kKiB;
  start_cluster();
  create_database(1);
  run_until([&] { return is_sealed(1); }, 120s);
  EXPECT_EQ(read_database().map.find_shard(ShardId{3})->range.first, 0x80000000);
  verify_pages();
}

}  // namespace
}  // namespace pagestore
