#include "controller/testing/load_fixture.h"
#include "protocol/merge_messages.h"
#include "tests/hooks/hooks.h"

namespace pagestore {
namespace {

constexpr ShardId kShardId{1};

class PartitionTest : public LoadFixture {
 protected:
  void start_loaded_shard(double load, size_t stripe_count = 200) {
    shard_worker_count_ = 4;
    options_.controller.warm_replica_reads_per_second = 50;
    start_cluster();
    create_database(1);
    first_lsn_ = append_log();
    start_reads(list_keys(1, stripe_count), load);
  }

  // Returns the number of the shard's partitions if all have the same servers, on different
  // workers, and none is moving. Otherwise it returns 0.
  size_t count_settled_partitions(ShardId shard_id) {
    const DatabaseRecord database = read_database();
    const auto partitions = database.map.list_partitions(shard_id);
    std::set<WorkerId> workers;
    std::set<std::vector<std::string>> server_lists;
    for (const ShardInfo* info : partitions) {
      const ShardRecord& partition = *database.find_shard(info->id);
      if (partition.is_changing_workers() || !partition.leaving_node_name.empty()) return 0;
      for (const WorkerId& worker : partition.replicas) {
        if (!workers.insert(worker).second) return 0;
      }
      server_lists.insert(list_replica_names(static_cast<uint32_t>(info->id)));
    }
    return server_lists.size() == 1 && !database.split && !database.merge ? partitions.size() : 0;
  }
  Duration wait_for_partitions(ShardId shard_id, size_t count, Duration timeout = 60s) {
    return run_until([&] { return count_settled_partitions(shard_id) == count; }, timeout);
  }

  std::vector<std::string> list_server_names(ShardId shard_id) {
    const ShardMap map = read_database().map;
    return list_replica_names(static_cast<uint32_t>(map.list_partitions(shard_id).front()->id));
  }
  size_t count_logical_shards() { return read_database().map.get_logical_map().shards.size(); }

  std::vector<WorkerId> list_primary_workers(ShardId shard_id) {
    const DatabaseRecord database = read_database();
    std::vector<WorkerId> workers;
    for (const ShardInfo* partition : database.map.list_partitions(shard_id))
      workers.push_back(database.find_shard(partition->id)->replicas.front());
    return workers;
  }
  double measure_peak_worker_load() {
    double peak_load = 0;
    for (const auto& [worker, load] : measure_worker_loads()) peak_load = std::max(peak_load, load);
    return peak_load;
  }

  // Returns the request of `shard migrate` for a server other than the shard's primary.
  MigrateShardRequest make_migration_request(ShardId shard_id) {
    const std::string source_name = list_server_names(shard_id).front();
    return {get_database_id(), read_database().map.list_partitions(shard_id).front()->id,
            source_name, source_name == "s1" ? "s2" : "s1"};
  }
  void expect_primary_server(ShardId shard_id, const std::string& expected_name) {
    const DatabaseRecord database = read_database();
    for (const ShardInfo* partition : database.map.list_partitions(shard_id)) {
      EXPECT_EQ(database.find_shard(partition->id)->replicas.front().node_name, expected_name);
    }
  }

  Lsn first_lsn_;
};

TEST_F(PartitionTest, BusyShardDividesOnBothServersAndRejoinsWhenIdle) {
  start_loaded_shard(0.7);
  EXPECT_LE(wait_for_partitions(kShardId, 4), 6s);
  run_for(30s);
  EXPECT_EQ(count_settled_partitions(kShardId), 4);
  EXPECT_EQ(list_server_names(kShardId).size(), 2);
  EXPECT_EQ(read_database().map.shards.size(), 7);
  verify_pages();
  readers_.cancel_all();
  wait_for_partitions(kShardId, 1);
  EXPECT_EQ(count_logical_shards(), 1);
  verify_pages();
  EXPECT_SUCCESS(simulator_.run_task(database_->get_pages(list_keys(1, 20), first_lsn_)));
}

TEST_F(PartitionTest, RetryDelayOfRejoinStartsAtItsAbort) {
  options_.controller.rejoin_delay = 40s;
  options_.controller.catch_up_timeout = 30s;
  start_loaded_shard(0.7);
  wait_for_partitions(kShardId, 4);
  const ScopedTestHook hold(
      fmt::format("hold.shard.replay.{}", read_database().map.get_next_shard_id()));
  readers_.cancel_all();
  const auto has_merge = [&] { return read_database().merge.has_value(); };
  wait_until(has_merge, 200s);
  EXPECT_GT(wait_until(std::not_fn(has_merge)), 30s);
  EXPECT_GT(wait_until(has_merge, 200s), 4s);
  verify_pages();
}

TEST_F(PartitionTest, RejoinDoesNotPostponeThatOfAnotherShard) {
  options_.controller.rejoin_delay = 160s;  // So the retry delay is at least 20 s.
  options_.controller.max_partition_count = 2;
  shard_worker_count_ = 4;
  start_cluster();
  create_database(2);
  for (const uint32_t id : {1U, 2U}) start_reads(list_keys(id, 200), 0.3);
  for (const uint32_t id : {1U, 2U}) wait_for_partitions(ShardId{id}, 2);
  readers_.cancel_all();
  {
    const ScopedTestHook hold(
        fmt::format("hold.shard.replay.{}", read_database().map.get_next_shard_id()));
    wait_until([&] { return read_database().merge.has_value(); }, 200s);
    simulator_.run_for(2s);
  }
  for (const uint32_t id : {1U, 2U}) EXPECT_LT(wait_for_partitions(ShardId{id}, 1), 10s);
  verify_pages();
}

TEST_F(PartitionTest, ColdReplicaThatHasCaughtUpTakesOverBeforeTheCatchUpTimeout) {
  options_.controller.catch_up_timeout = 2s;
  options_.controller.warm_up_timeout = 20s;
  const ScopedTestHook hold("hold.shard.warm_up");
  start_cluster();
  create_database(1);
  simulator_.run_for(5s);  // For a flush.
  const std::string source_name = list_server_names(kShardId).front();
  EXPECT_SUCCESS(call_controller(make_migration_request(kShardId)));
  EXPECT_NE(list_server_names(kShardId).front(), source_name);
  verify_pages();
}

TEST_F(PartitionTest, TimeoutOfReadNamesTheShard) {
  start_loaded_shard(0.7);
  wait_for_partitions(kShardId, 4);
  const auto page =
      simulator_.run_task(database_->get_page(list_keys(1, 1).front(), get_end_lsn() + kGiB));
  ASSERT_FALSE(page);
  EXPECT_THAT(page.error().message, testing::HasSubstr("shard_id=1 (partition_id="));
}

TEST_F(PartitionTest, LightLoadDoesNotDivide) {
  start_loaded_shard(0.15);
  run_for(30s);
  EXPECT_EQ(read_database().map.shards.size(), 1);
}

TEST_F(PartitionTest, OneHotStripeDoesNotDivide) {
  start_loaded_shard(0.45, 1);
  run_for(30s);
  EXPECT_EQ(read_database().map.shards.size(), 1);
}

TEST_F(PartitionTest, LargeShardInUseDividesBySize) {
  options_.controller.max_shard_bytes = kKiB;
  options_.controller.max_load_operation_count = 0;
  start_loaded_shard(0.1);
  wait_for_partitions(kShardId, 4);
  verify_pages();
}

TEST_F(PartitionTest, ShardSplitsOnlyWhenItsPartitionsAreHot) {
  start_loaded_shard(2.6);
  run_until([&] { return count_logical_shards() == 3; });
  run_for(20s);
  EXPECT_EQ(count_logical_shards(), 3);
  EXPECT_EQ(count_settled_partitions(ShardId{2}), 4);
  EXPECT_EQ(count_settled_partitions(ShardId{3}), 4);
  EXPECT_NE(list_server_names(ShardId{2}).front(), list_server_names(ShardId{3}).front());
  verify_pages();
}

TEST_F(PartitionTest, MovingHotSpotDividesEachHotShardWithoutSplit) {
  shard_worker_count_ = 4;
  start_cluster(3, 4);
  create_database(4);
  for (const uint32_t shard_id : {2, 4, 1}) {
    readers_.cancel_all();
    // The hot spot is the lowest quarter of the range, so a cut in the middle would not divide it.
    std::vector<PageKey> keys = list_keys(shard_id, 160);
    std::ranges::sort(keys, {},
                      [](auto key) { return compute_stripe_hash(key, kStripeSizePages); });
    keys.resize(40);
    start_reads(keys, 0.8);
    EXPECT_LE(run_until([&] { return count_settled_partitions(ShardId{shard_id}) > 1; }), 5s);
    run_for(30s);
    const auto workers = list_primary_workers(ShardId{shard_id});
    EXPECT_LT(measure_peak_worker_load(), 0.4 * 0.8);
    run_for(20s);
    EXPECT_EQ(list_primary_workers(ShardId{shard_id}), workers);
    EXPECT_EQ(count_logical_shards(), 4);
  }
  EXPECT_EQ(count_settled_partitions(ShardId{2}), 1);
  verify_pages();
}

TEST_F(PartitionTest, ShortBurstsSplitNothing) {
  start_loaded_shard(2.6);
  for (int count = 0; count < 6; ++count) {
    run_for(2s);
    readers_.cancel_all();
    run_for(2s);
    start_reads(list_keys(1, 200), 2.6);
  }
  EXPECT_EQ(count_logical_shards(), 1);
  verify_pages();
}

TEST_F(PartitionTest, SplitForLoadIsUndoneOnlyOnceItsChildrenAreCold) {
  options_.controller.cold_shard_delay = 5s;
  start_loaded_shard(2.6);
  const std::vector<PageKey> keys = list_keys(1, 200);
  run_until([&] { return count_logical_shards() == 3; });
  readers_.cancel_all();
  start_reads(keys, 0.7);
  run_for(30s);
  EXPECT_EQ(count_logical_shards(), 3);
  readers_.cancel_all();
  EXPECT_GE(run_until([&] { return count_logical_shards() == 4; }, 300s), 5s);
  wait_for_partitions(ShardId{4}, 1, 300s);
  verify_pages();
  EXPECT_SUCCESS(simulator_.run_task(database_->get_pages(keys, first_lsn_)));
}

TEST_F(PartitionTest, HotStripeGetsReadReplicasUntilItIsIdle) {
  options_.controller.warm_replica_idle_timeout = 20s;
  shard_worker_count_ = 4;
  start_cluster(3, 4);
  create_database(1);
  const PageKey key = list_keys(1, 1).front();
  const auto count_replicas = [&] {
    const DatabaseRecord database = read_database();
    const auto hash = compute_stripe_hash(key, kStripeSizePages);
    const auto partitions = database.map.list_partitions(kShardId);
    const auto owner = std::ranges::find_if(
        partitions, [&](const ShardInfo* partition) { return partition->range.contains(hash); });
    return database.find_shard((*owner)->id)->replicas.size();
  };
  start_reads(list_keys(1, 200), 0.4);
  wait_for_partitions(kShardId, 4);
  start_reads({key}, 1.0);
  EXPECT_LT(run_until([&] { return count_replicas() >= 3; }), 30s);
  run_for(40s);
  EXPECT_LT(measure_peak_worker_load(), 0.55);
  EXPECT_EQ(count_logical_shards(), 1);
  verify_pages();
  readers_.cancel_all();
  run_until([&] { return count_replicas() == 1; }, 120s);
}

TEST_F(PartitionTest, OverloadedServerLosesShardsThatDoNotReturn) {
  shard_worker_count_ = 2;
  start_cluster(3, 2);
  create_database(12);
  const std::string hot_name = list_server_names(kShardId).front();
  std::vector<ShardId> loaded_ids;
  for (uint32_t shard_id = 1; shard_id <= 12; ++shard_id) {
    if (list_server_names(ShardId{shard_id}).front() != hot_name) continue;
    loaded_ids.push_back(ShardId{shard_id});
    start_reads(list_keys(shard_id, 8), 0.33);
  }
  const auto list_loaded_workers = [&] {
    std::map<ShardId, std::vector<WorkerId>> workers;
    for (const ShardId shard_id : loaded_ids) workers[shard_id] = list_primary_workers(shard_id);
    return workers;
  };
  run_for(30s);
  EXPECT_LT(measure_peak_worker_load(), 0.7);
  const auto workers = list_loaded_workers();
  run_for(100s);  // Includes the rebalancing of idle shards after `rebalance_delay`.
  EXPECT_EQ(list_loaded_workers(), workers);
  EXPECT_EQ(count_logical_shards(), 12);
  verify_pages();
}

TEST_F(PartitionTest, SplitAtBoundaryHasOneCutoverLsnAndChangesNoPartition) {
  start_loaded_shard(0.7);
  wait_for_partitions(kShardId, 4);
  run_for(2s);  // The default cut needs the reports of the new workers.
  const Lsn cutover_lsn = append_log();
  const auto split = simulator_.run_task(start_split(1)).value();
  EXPECT_EQ(split.cutover_lsn, cutover_lsn);
  EXPECT_EQ(split.left_id, ShardId{2});
  EXPECT_EQ(split.route.map.shards.size(), 7);
  const ShardMap map = split.route.map.get_logical_map();
  for (const Lsn lsn : {cutover_lsn, append_log()}) {
    for (const PageKey& key : list_keys(1, 16)) {
      for (const ShardInfo& shard : map.shards) {
        const auto page = simulator_.run_task(database_->get_page_from_shard(shard.id, key, lsn));
        const bool is_owner = map.find_owner(key, lsn) == &shard;
        EXPECT_EQ(get_error_code(page),
                  is_owner ? std::nullopt : std::optional(ErrorCode::kWrongShard));
        if (page) continue;
        EXPECT_TRUE(page.error().message.starts_with(fmt::format("shard_id={} ", shard.id)))
            << page.error().message;
      }
    }
  }
  wait_for_partitions(split.right_id, 2);
  EXPECT_NE(list_server_names(split.left_id).front(), list_server_names(split.right_id).front());
  verify_pages();
}

TEST_F(PartitionTest, SplitWithinPartitionAndMergeKeepEachShardOnOneServer) {
  start_loaded_shard(0.7);
  wait_for_partitions(kShardId, 4);
  constexpr StripeHash kCutHash = 0x60000001;
  const auto split =
      simulator_.run_task(client_.split_shard({0, kName, kShardId, kCutHash})).value();
  EXPECT_EQ(split.route.map.get_logical_map().get_shard(split.right_id).range.first, kCutHash);
  wait_for_partitions(split.right_id, 3);
  const auto merge = call_controller(MergeShardsRequest{1, kName, split.left_id, split.right_id});
  EXPECT_EQ(merge.value().shard.id, ShardId{4});
  wait_for_partitions(ShardId{4}, 4);
  verify_pages();
}

TEST_F(PartitionTest, MigrationAndFailoverMoveAllPartitions) {
  start_loaded_shard(0.7);
  run_for(15s);
  const std::vector<std::string> names = list_server_names(kShardId);
  const ShardId partition_id = read_database().map.list_partitions(kShardId).front()->id;
  EXPECT_SUCCESS(
      call_controller(MigrateShardRequest{get_database_id(), partition_id, names[0], names[1]}));
  for (const ShardRecord& partition : read_database().shards) {
    EXPECT_EQ(partition.replicas.front().node_name, names[1]);
  }
  EXPECT_EQ(count_settled_partitions(kShardId), 4);
  run_for(2s);
  const std::string successor_name = list_server_names(kShardId)[1];
  kill_node(names[1]);
  run_for(1s);
  EXPECT_EQ(list_server_names(kShardId).front(), successor_name);
  EXPECT_EQ(count_settled_partitions(kShardId), 4);
  verify_pages();
}

TEST_F(PartitionTest, MigrationWithRouteFromBeforeDivisionMovesShard) {
  start_loaded_shard(0.7);
  const MigrateShardRequest request = make_migration_request(kShardId);
  wait_for_partitions(kShardId, 4);
  EXPECT_SUCCESS(call_controller(request));
  expect_primary_server(kShardId, request.target_node_name);
}

TEST_F(PartitionTest, RejoinDoesNotUndoConcurrentMigration) {
  options_.controller.max_partition_count = 2;
  start_loaded_shard(0.4);
  wait_for_partitions(kShardId, 2);
  std::optional<ScopedTestHook> rejoin_hold("hold.merge.built");
  std::optional<ScopedTestHook> migration_hold("hold.migration.ready");
  readers_.cancel_all();
  run_until([&] { return read_database().merge.has_value(); });
  run_for(1s);
  const MigrateShardRequest request = make_migration_request(kShardId);
  auto migration = start_task(node_.get_runtime(), tasks_,
                              client_.call_controller(request, kMaxShardOperationTime));
  run_for(200ms);
  rejoin_hold.reset();
  run_until([&] { return !read_database().merge; });
  migration_hold.reset();
  EXPECT_SUCCESS(simulator_.run_task(std::move(migration)));
  expect_primary_server(kShardId, request.target_node_name);
  wait_for_partitions(kShardId, 1);
  expect_primary_server(kShardId, request.target_node_name);
  verify_pages();
}

TEST_F(PartitionTest, MigrationAfterMergeWaitsForArrivingPartitions) {
  start_loaded_shard(0.7);
  run_for(15s);
  const auto split = simulator_.run_task(start_split(1)).value();
  wait_for_partitions(split.right_id, 2);
  const ShardId merged_id =
      call_controller(MergeShardsRequest{1, kName, split.left_id, split.right_id}).value().shard.id;
  const MigrateShardRequest request = make_migration_request(merged_id);
  EXPECT_SUCCESS(call_controller(request));
  expect_primary_server(merged_id, request.target_node_name);
  verify_pages();
}

// The parameters are an operation, the hook of one of its steps, and the node that crashes there.
using CrashCase = std::tuple<std::pair<std::string, std::string>, std::string>;
class PartitionCrashTest : public PartitionTest, public testing::WithParamInterface<CrashCase> {};

TEST_P(PartitionCrashTest, OperationFinishesWithoutFailedRead) {
  const auto& [operation, hook_name] = std::get<0>(GetParam());
  start_loaded_shard(0.7);
  if (operation != "division") run_for(10s);
  std::optional<ScopedTestHook> hold("hold." + hook_name);
  std::optional<Future<Result<SplitShardRequest::Response>>> split;
  if (operation == "split") split = start_split(1);
  if (operation == "rejoin") {
    readers_.cancel_all();
    start_reads(list_keys(1, 200), 0.02);
  }
  run_until([&] { return count_settled_partitions(kShardId) == 0; });
  run_for(1s);
  ASSERT_EQ(count_settled_partitions(kShardId), 0);
  const std::map<std::string, std::string> names{{"controller", "c1"},
                                                 {"leader", read_database().log.leader_name},
                                                 {"primary", list_server_names(kShardId).front()}};
  kill_node(names.at(std::get<1>(GetParam())));
  hold.reset();
  if (split) {
    run_until([&] {
      return count_settled_partitions(ShardId{2}) >= 2 && count_settled_partitions(ShardId{3}) >= 2;
    });
    EXPECT_SUCCESS(simulator_.run_task(std::move(*split)));
  } else {
    wait_for_partitions(kShardId, operation == "rejoin" ? 1 : 4, 120s);
  }
  EXPECT_EQ(count_logical_shards(), split ? 3 : 1);
  EXPECT_EQ(simulator_.run_task(database_->get_log_status()).value().map, read_database().map);
  verify_pages();
}

const std::vector<std::pair<std::string, std::string>> kSteps{
    {"division", "split.recorded"}, {"division", "split.staged"},  {"division", "split.placed"},
    {"division", "split.ready"},    {"division", "split.decided"}, {"division", "move.recorded"},
    {"division", "move.ready"},     {"division", "move.promoted"}, {"split", "split.recorded"},
    {"split", "split.decided"},     {"rejoin", "merge.recorded"},  {"rejoin", "merge.staged"},
    {"rejoin", "merge.planned"},    {"rejoin", "merge.built"},     {"rejoin", "merge.placed"},
    {"rejoin", "merge.ready"},      {"rejoin", "merge.decided"}};

INSTANTIATE_TEST_SUITE_P(EachStep, PartitionCrashTest,
                         testing::Combine(testing::ValuesIn(kSteps),
                                          testing::Values("controller", "leader", "primary")));

}  // namespace
}  // namespace pagestore
