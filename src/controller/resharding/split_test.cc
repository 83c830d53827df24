#include "base/metrics.h"
#include "controller/testing/cluster_fixture.h"
#include "tests/hooks/hooks.h"

namespace pagestore {
namespace {

class SplitTest : public ClusterFixture {
 protected:
  // Returns true if etcd has the log's map, and placements and pointers for exactly its live
  // shards.
  bool is_catalog_consistent() {
    wait_until([&] { return !read_database().split; });
    const DatabaseRecord database = read_database();
    const auto log = simulator_.run_task(database_->get_log_status());
    if (!log || log->map != database.map) return false;
    return std::ranges::all_of(database.map.shards, [&](const ShardInfo& shard) {
      const bool is_live = shard.state != ShardState::kAborted;
      const bool has_pointer =
          read_record<PointerRecord>(make_pointer_key(database.id, shard.id)).revision != 0;
      return shard.state != ShardState::kStaged &&
             (database.find_shard(shard.id) != nullptr) == is_live &&
             (shard.parent_id == ShardId::kNone || has_pointer == is_live);
    });
  }

  ShardState read_state(uint32_t shard_id) {
    return read_database().map.find_shard(ShardId{shard_id})->state;
  }

  // Pauses c1 at step, lets c2 finish the split, and resumes c1. If is_aborted, the log gets an
  // abort in between, as from a controller of release 0.1.
  void split_with_paused_controller(const std::string& step, bool is_aborted) {
    std::optional<ScopedTestHook> hold("hold.split." + step);
    auto split = start_split(1);
    simulator_.run_for(1s);
    ASSERT_TRUE(read_database().split);
    append_log();
    if (is_aborted) {
      const StageSplit stage = read_database().split->stage;
      EXPECT_SUCCESS(change_log_map(stage));
      EXPECT_EQ(change_log_map(AbortSplit{stage.split_id}).has_value(), step != "decided");
    }
    get_server("c1").get_node().pause();
    hold.reset();
    wait_until([&] { return !read_database().split; });
    append_log();
    get_server("c1").get_node().resume();
    simulator_.run_for(5s);
    const auto result = simulator_.run_task(std::move(split));
    EXPECT_EQ(result.has_value(), read_state(1) == ShardState::kSealed);
  }

  // Appends change to the log without the controller.
  Result<ShardMap> change_log_map(MapChange change) {
    const auto route = call_controller(GetRouteRequest{kName});
    return simulator_.run_task(
        endpoint_->call(route->find_log_leader()->location.address,
                        ChangeMapRequest{get_database_id(), std::move(change)}, 1s));
  }

  // Reads until shard 1 has a warm replica that has caught up.
  void add_warm_replica() {
    wait_until([&] {
      verify_pages();
      return list_replica_names(1).size() == 2;
    });
    simulator_.run_for(2s);
    verify_pages();
  }

  ManifestPointer read_pointer(uint32_t shard_id) {
    return read_record<PointerRecord>(make_pointer_key(get_database_id(), ShardId{shard_id}))
        .record.pointer;
  }

  static double count_inherited_starts() {
    return get_counter("shard_child_starts_total", "", {{"source", "parent"}}).Value();
  }
  static double count_catch_up_bytes() {
    return get_counter("stream_catch_up_bytes_total", "").Value();
  }

  Task<> append_continuously() {
    while (true) {
      EXPECT_SUCCESS(co_await writer_->append(compute_.generate_nonempty_append(kKiB).chunk));
    }
  }
};

TEST_F(SplitTest, RightChildMovesToAnotherServerAndChildrenSplitAgainAtOnce) {
  start_cluster();
  create_database(1);
  const WorkerId parent = read_database().shards.front().replicas.front();
  const Lsn end_lsn = append_log();
  const auto split = simulator_.run_task(start_split(1));
  ASSERT_TRUE(split) << to_string(split.error());
  EXPECT_EQ(split->cutover_lsn, end_lsn);
  auto left = start_split(2);
  auto right = start_split(3);
  EXPECT_SUCCESS(simulator_.run_task(std::move(left)));
  EXPECT_SUCCESS(simulator_.run_task(std::move(right)));
  EXPECT_EQ(std::ranges::count(read_database().map.shards, ShardState::kActive, &ShardInfo::state),
            4);
  EXPECT_TRUE(is_catalog_consistent());
  verify_pages();
  simulator_.run_for(5s);
  const DatabaseRecord database = read_database();
  EXPECT_THAT(database.find_shard(ShardId{2})->replicas, testing::ElementsAre(parent));
  for (const ShardInfo& shard : database.map.shards) {
    EXPECT_EQ(list_replica_names(static_cast<uint32_t>(shard.id)).size(), 1);
    EXPECT_EQ(database.find_shard(shard.id)->replicas.front() == parent, shard.range.first == 0);
  }
  verify_pages();
}

// The object store is down, so nothing can have been flushed or fetched.
TEST_F(SplitTest, BothReplicasSplitInPlaceTwiceWithoutCatchUpOrObjectStore) {
  options_.controller.warm_replica_reads_per_second = 5;
  start_cluster(3, 2);
  create_database(1);
  add_warm_replica();
  simulator_.get_object_store_state().faults.is_unavailable = true;
  const double start_count = count_inherited_starts();
  const double catch_up_bytes = count_catch_up_bytes();
  TaskGroup appends;
  appends.spawn(append_continuously());
  for (const uint32_t shard_id : {1, 2}) {
    const TimePoint start_time = simulator_.get_time();
    EXPECT_SUCCESS(simulator_.run_task(start_split(shard_id)));
    EXPECT_LE(simulator_.get_time() - start_time, 50ms);
  }
  simulator_.run_for(10ms);
  EXPECT_EQ(count_inherited_starts() - start_count, 8);
  EXPECT_EQ(count_catch_up_bytes(), catch_up_bytes);
  appends.cancel_all();
  simulator_.run_for(100ms);
  verify_pages();
  EXPECT_EQ(read_pointer(4).object_name, read_pointer(1).object_name);
}

TEST_F(SplitTest, WarmReplicaBecomesPrimaryOfRightChild) {
  options_.controller.warm_replica_reads_per_second = 5;
  start_cluster(3, 4);
  create_database(1);
  add_warm_replica();
  const std::vector<std::string> names = list_replica_names(1);
  EXPECT_SUCCESS(simulator_.run_task(start_split(1)));
  EXPECT_LE(wait_until([&] { return list_replica_names(3).front() == names[1]; }), 500ms);
  EXPECT_EQ(list_replica_names(2).front(), names[0]);
  wait_until([&] { return read_database().find_shard(ShardId{3})->leaving_node_name.empty(); });
  EXPECT_THAT(list_replica_names(3), testing::ElementsAre(names[1], testing::Ne(names[0])));
  verify_pages();
}

TEST_F(SplitTest, BusyClientLearnsOfPromotionWithinHalfSecond) {
  options_.controller.warm_replica_reads_per_second = 5;
  start_cluster();
  create_database(1);
  add_warm_replica();
  const std::string target_name = list_replica_names(1).back();
  const auto read_until = [&](absl::FunctionRef<bool()> condition) {
    const TimePoint start_time = simulator_.get_time();
    const Lsn lsn = append_log();
    const PageKey key = make_page_key(compute_.list_forks().front(), 0);
    while (!condition()) EXPECT_SUCCESS(simulator_.run_task(database_->get_page(key, lsn)));
    return simulator_.get_time() - start_time;
  };
  std::optional<ScopedTestHook> hold("hold.migration.ready");
  EXPECT_SUCCESS(simulator_.run_task(start_split(1)));
  // The first periodic refresh precedes the promotion.
  int read_count = 0;
  read_until([&] { return ++read_count > 600; });
  hold.reset();
  EXPECT_LE(read_until([&] {
              const ShardPlacement* placement = database_->get_route().find_placement(ShardId{3});
              return placement != nullptr && placement->replicas.front().node_name == target_name;
            }),
            500ms);
}

TEST_F(SplitTest, ChildrenAndGrandchildrenSurviveCrashBeforeFirstFlush) {
  start_cluster();
  create_database(1, /*retention_seconds=*/1);
  simulator_.run_for(5s);
  append_log();
  std::optional<ScopedTestHook> hold("hold.storage.flush");
  for (const uint32_t shard_id : {1, 3}) {
    EXPECT_SUCCESS(simulator_.run_task(start_split(shard_id)));
    verify_pages();
  }
  simulator_.run_for(5s);  // For the collector and the release of the log.
  ASSERT_NE(read_pointer(1).object_name, "");
  ASSERT_EQ(read_pointer(5).object_name, read_pointer(1).object_name);
  for (auto& [name, server] : servers_) server.crash(CrashKind::kPowerLoss);
  hold.reset();
  for (auto& [name, server] : servers_) server.start();
  verify_pages();
  wait_until([&] { return append_log(), list_replica_names(3).empty(); });
  verify_pages();
}

TEST_F(SplitTest, ChildrenInheritFromParentThatHasPublishedSinceTheirPlacement) {
  options_.shard.storage.compaction_fanout = 2;
  start_cluster(3, 1);
  create_database(1);
  std::optional<ScopedTestHook> hold("hold.split.placed");
  auto split = start_split(1);
  for (int round = 0; round < 10; ++round) {
    append_log();
    simulator_.run_for(2s);
  }
  ASSERT_GT(read_pointer(1).position.index, read_pointer(2).position.index);
  const double start_count = count_inherited_starts();
  const double catch_up_bytes = count_catch_up_bytes();
  hold.reset();
  EXPECT_SUCCESS(simulator_.run_task(std::move(split)));
  verify_pages();
  simulator_.run_for(5s);
  EXPECT_EQ(count_inherited_starts() - start_count, 2);
  EXPECT_EQ(count_catch_up_bytes(), catch_up_bytes);
  kill_node("s1");
  get_server("s1").start();
  verify_pages();
}

TEST_F(SplitTest, ClosedParentSplits) {
  options_.shard.idle_timeout = 1s;
  start_cluster();
  create_database(1);
  simulator_.run_for(20s);
  ASSERT_EQ(get_gauge("shard_open_replicas", "").Value(), 0);
  EXPECT_SUCCESS(call_controller(SplitShardRequest{1, kName, ShardId{1}, 0x80000000}));
  verify_pages();
}

TEST_F(SplitTest, InvalidRequestChangesNothingAndRepeatedRequestSplitsOnce) {
  start_cluster();
  create_database(2);
  const auto split = [&](SplitShardRequest request) {
    return get_error_code(call_controller(request));
  };
  EXPECT_EQ(split({1, "missing", ShardId{1}}), ErrorCode::kNotFound);
  EXPECT_EQ(split({2, kName, ShardId{3}}), ErrorCode::kInvalidArgument);
  EXPECT_EQ(split({3, kName, ShardId{1}, 0x90000000}), ErrorCode::kInvalidArgument);
  EXPECT_EQ(read_database().map.version, 1);
  EXPECT_EQ(split({4, kName, ShardId{1}, 0x10}), std::nullopt);
  EXPECT_EQ(split({4, kName, ShardId{1}, 0x10}), std::nullopt);
  EXPECT_EQ(split({5, kName, ShardId{1}}), ErrorCode::kConflict);
  EXPECT_EQ(read_database().map.find_shard(ShardId{4})->range.first, 0x10);
  EXPECT_EQ(read_database().map.shards.size(), 4);
}

TEST_F(SplitTest, SplitCompletesWhileRepliesOfEtcdAreLost) {
  start_cluster();
  create_database(1);
  ServiceFaults& faults = simulator_.get_metadata_store_state().faults;
  faults.ambiguous_failure_probability = 0.3;
  faults.failure_delay = 50ms;
  for (const uint32_t shard_id : {1, 2, 4, 6})
    EXPECT_SUCCESS(simulator_.run_task(start_split(shard_id)));
  faults = {};
  EXPECT_TRUE(is_catalog_consistent());
  verify_pages();
}

TEST_F(SplitTest, StripeSizeSurvivesRestartOfAllNodesAndSplitBehindOldMap) {
  start_cluster();
  create_database(1);
  for (auto& [name, server] : servers_) server.crash(CrashKind::kPowerLoss);
  for (auto& [name, server] : servers_) server.start();
  const auto old_client = simulator_.run_task(client_.open_database(kName));
  auto split = start_split(1);
  while (!split.is_ready()) verify_pages();
  const Lsn lsn = append_log();
  ASSERT_EQ((*old_client)->get_route().map.version, 1);
  const PageKey key = make_page_key(compute_.list_forks().front(), 3);
  const auto page = simulator_.run_task((*old_client)->get_page(key, lsn));
  ASSERT_TRUE(page) << to_string(page.error());
  EXPECT_EQ(postgres::compute_page_digest(key.fork, load<Page>(page->bytes.data())),
            postgres::compute_page_digest(key.fork, compute_.get_page(key)));
  EXPECT_EQ((*old_client)->get_route().map.stripe_size_pages, kStripeSizePages);
  EXPECT_TRUE(is_catalog_consistent());
}

TEST_F(SplitTest, DeletionDuringSplitLeavesNoRecord) {
  start_cluster();
  create_database(1);
  std::optional<ScopedTestHook> hold("hold.split.staged");
  auto split = start_split(1);
  simulator_.run_for(1s);
  EXPECT_SUCCESS(call_controller(DeleteDatabaseRequest{get_database_id()}));
  hold.reset();
  EXPECT_EQ(get_error_code(simulator_.run_task(std::move(split))), ErrorCode::kNotFound);
  wait_until([&] { return read_database().id == DatabaseId::kNone; });
  EXPECT_THAT(simulator_.run_task(node_.get_metadata_store().list("pagestore/pointers/"))->entries,
              testing::IsEmpty());
}

// A rolled-back etcd has a recorded split that the log has finished, and followed by another.
TEST_F(SplitTest, ShardsThatEtcdLacksFailSplitWithCauseAndBlockNoOtherDatabase) {
  options_.controller.max_concurrent_split_count = 1;
  start_cluster();
  create_database(1);
  std::optional<ScopedTestHook> hold("hold.split.recorded");
  auto split = start_split(1);
  simulator_.run_for(1s);
  EXPECT_SUCCESS(change_log_map(read_database().split->stage));
  EXPECT_SUCCESS(change_log_map(CommitSplit{ShardId{2}}));
  EXPECT_SUCCESS(change_log_map(StageSplit{ShardId{4}, ShardId{2}, 0x10}));
  hold.reset();
  const auto result = simulator_.run_task(std::move(split), 30s);
  ASSERT_EQ(get_error_code(result), ErrorCode::kConflict);
  EXPECT_THAT(result.error().message, testing::HasSubstr("etcd has been rolled back"));
  EXPECT_EQ(read_database().map.shards.size(), 1);

  EXPECT_SUCCESS(simulator_.run_task(client_.create_database({0, "other", 1})));
  EXPECT_SUCCESS(
      simulator_.run_task(client_.split_shard({.name = "other", .shard_id = ShardId{1}}), 10s));
}

// The successor aborts a split that the log has committed.
TEST_F(SplitTest, DecisionOutsideLogIsDetected) {
  start_cluster();
  create_database(1);
  std::optional<ScopedTestHook> hold("hold.split.decided");
  auto split = start_split(1);
  simulator_.run_for(1s);
  kill_node("c1");
  hold.reset();
  const ScopedTestHook defect("defect.controller.decide_split_outside_log");
  EXPECT_FALSE(is_catalog_consistent());
}

const auto kSteps = testing::Values("recorded", "staged", "placed", "ready", "decided");

class SplitStepTest : public SplitTest, public testing::WithParamInterface<const char*> {};

TEST_P(SplitStepTest, SuccessorCommitsBehindPausedController) {
  start_cluster();
  create_database(2);
  split_with_paused_controller(GetParam(), /*is_aborted=*/false);
  EXPECT_EQ(read_state(1), ShardState::kSealed);
  EXPECT_TRUE(is_catalog_consistent());
  verify_pages();
}

// The paused controller intends to commit. Exactly one decision must remain.
TEST_P(SplitStepTest, AbortInLogIsFinalUnlessLogHasCommitted) {
  start_cluster();
  create_database(2);
  split_with_paused_controller(GetParam(), /*is_aborted=*/true);
  const bool was_committed = GetParam() == std::string_view("decided");
  EXPECT_EQ(read_state(3), was_committed ? ShardState::kActive : ShardState::kAborted);
  EXPECT_TRUE(is_catalog_consistent());
  verify_pages();
  kill_node("c2");
  EXPECT_SUCCESS(simulator_.run_task(start_split(was_committed ? 3 : 1)));
  verify_pages();
}

INSTANTIATE_TEST_SUITE_P(AllSteps, SplitStepTest, kSteps,
                         [](const auto& info) { return info.param; });

class SplitFaultTest : public SplitTest,
                       public testing::WithParamInterface<std::tuple<const char*, const char*>> {};

TEST_P(SplitFaultTest, SplitCompletesWithoutKilledNode) {
  const std::string step = std::get<0>(GetParam());
  const std::string victim = std::get<1>(GetParam());
  start_cluster();
  create_database(2);
  std::optional<ScopedTestHook> hold("hold.split." + step);
  auto split = start_split(1);
  simulator_.run_for(1s);
  append_log();
  const DatabaseRecord database = read_database();
  if (victim == "all") {
    for (auto& [name, server] : servers_) server.crash(CrashKind::kPowerLoss);
    for (auto& [name, server] : servers_) server.start();
  } else {
    kill_node(std::map<std::string, std::string>{{"parent", list_replica_names(1).front()},
                                                 {"child", database.split->right_worker.node_name},
                                                 {"leader", database.log.leader_name},
                                                 {"controller", "c1"}}
                  .at(victim));
  }
  hold.reset();
  EXPECT_SUCCESS(simulator_.run_task(std::move(split), 15s));
  EXPECT_TRUE(is_catalog_consistent());
  verify_pages();
}

INSTANTIATE_TEST_SUITE_P(AllSteps, SplitFaultTest,
                         testing::Combine(kSteps, testing::Values("parent", "child", "leader",
                                                                  "controller", "all")),
                         [](const auto& info) {
                           return fmt::format("{}_{}", std::get<0>(info.param),
                                              std::get<1>(info.param));
                         });

}  // namespace
}  // namespace pagestore
