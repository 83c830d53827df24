// The work that the restart of a shard server causes. Times are virtual.
#include "base/metrics.h"
#include "controller/testing/cluster_fixture.h"
#include "tests/hooks/hooks.h"

namespace pagestore {
namespace {

class RestartTest : public ClusterFixture {
 protected:
  RestartTest() {
    options_.log = {};
    options_.shard = {};
    options_.controller.warm_replica_reads_per_second = 20;
  }

  // Returns the names of the primary's server and the secondary's.
  std::vector<std::string> create_warm_replica() {
    start_cluster();
    create_database(1);
    wait_until([&] {
      verify_pages();
      return list_replica_names(1).size() == 2;
    });
    simulator_.run_for(5s);
    return list_replica_names(1);
  }

  // Flushes wait until hold_ is reset.
  std::vector<std::string> create_warm_replica_with_long_tail() {
    options_.shard.storage.max_unflushed_log_bytes = 4 * kMiB;
    std::vector<std::string> names = create_warm_replica();
    hold_.emplace("hold.storage.flush");
    append_bytes(2 * kMiB);
    return names;
  }

  void append_bytes(size_t byte_count) {
    for (const Lsn end_lsn = get_end_lsn() + byte_count; get_end_lsn() < end_lsn;) append_log();
  }

  ShardStatus get_replica_status(size_t replica_index) {
    const DatabaseRoute route = call_controller(GetRouteRequest{kName}).value();
    return simulator_
        .run_task(endpoint_->call(route.shards.at(0).replicas.at(replica_index).address,
                                  GetShardStatusRequest{get_database_id(), ShardId{1}}, 5s))
        .value();
  }

  struct IdleDatabase {
    std::unique_ptr<Database> database;
    PageKey key;
    Lsn end_lsn;
    std::unique_ptr<Writer> writer;
    std::unique_ptr<generator::Compute> compute;
  };

  void append_chunks(IdleDatabase& idle, int append_count, size_t append_bytes) {
    for (int count = 0; count < append_count; ++count) {
      EXPECT_SUCCESS(simulator_.run_task(
          idle.writer->append(idle.compute->generate_nonempty_append(append_bytes).chunk)));
    }
    idle.key = make_page_key(idle.compute->list_forks().front(), 0);
    idle.end_lsn = idle.compute->get_cursor().end_lsn;
  }

  ShardStatus get_shard_status(const IdleDatabase& idle) {
    const DatabaseRoute& route = idle.database->get_route();
    const GetShardStatusRequest request{route.database_id, ShardId{1}};
    return simulator_.run_task(endpoint_->call(route.shards[0].replicas[0].address, request, 1s))
        .value();
  }

  size_t count_spool_files() {
    return std::ranges::count_if(
        get_server("s1").get_node().get_disk().get_file_paths(), [](const std::string& path) {
          return path.find("tail-spool/") != std::string::npos && path.ends_with("-1");
        });
  }

  void read_page(const IdleDatabase& idle) {
    EXPECT_SUCCESS(simulator_.run_task(idle.database->get_page(idle.key, idle.end_lsn)));
  }

  // Each has one shard, which is open and has not flushed.
  std::vector<IdleDatabase> create_idle_databases(int database_count, int append_count,
                                                  size_t append_bytes) {
    std::vector<IdleDatabase> databases;
    for (int index = 0; index < database_count; ++index) {
      IdleDatabase& idle = databases.emplace_back();
      idle.database =
          simulator_.run_task(client_.create_database({0, fmt::format("idle{}", index), 1}))
              .value();
      idle.writer = simulator_.run_task(idle.database->open_writer()).value();
      idle.compute =
          std::make_unique<generator::Compute>(generator::ComputeOptions{.page_count = 8});
      append_chunks(idle, append_count, append_bytes);
      read_page(idle);
      if (!keeps_writers_) idle.writer = nullptr;
    }
    return databases;
  }

  Task<bool> request_hand_over(std::string name) {
    const ChangeServerRequest request{name, ServerAction::kHandOver};
    while (get_error_code(co_await endpoint_->call("c1:1", request, 5s)) == ErrorCode::kTimeout) {
    }
    co_return true;
  }

  std::optional<ScopedTestHook> hold_;
  bool keeps_writers_ = false;
};

TEST_F(RestartTest, SecondaryAbandonsItsReplayWhenSlowFlushOfPrimaryEnds) {
  options_.stream.max_queued_bytes = kMiB;
  options_.stream.catch_up_step_bytes = 8 * kKiB;
  simulator_.get_network().get_faults().socket_buffer_bytes = 64 * kKiB;
  const std::vector<std::string> names = create_warm_replica();
  append_bytes(8 * kMiB);
  simulator_.run_for(100ms);
  std::optional<ScopedTestHook> hold("hold.storage.flush");
  kill_node(names[1]);
  get_server(names[1]).start();
  // The replay of the tail would take about 20 s.
  simulator_.get_network().get_faults().host_bytes_per_second = 400e3;
  simulator_.run_for(4s);
  ASSERT_FALSE(get_replica_status(1).is_caught_up);
  hold.reset();
  wait_until([&] { return get_replica_status(1).is_caught_up; }, 5s);
  EXPECT_EQ(get_replica_status(1).manifest.position.lsn, get_end_lsn());

  simulator_.get_network().get_faults().host_bytes_per_second = 0;
  kill_node(names[0]);
  verify_pages();
}

TEST_F(RestartTest, SecondaryReplaysLongTailOnlyIfFlushOfPrimaryTakesTenSeconds) {
  const std::vector<std::string> names = create_warm_replica_with_long_tail();
  kill_node(names[1]);
  get_server(names[1]).start();
  simulator_.run_for(9s);
  EXPECT_EQ(get_replica_status(1).ingested_bytes, 0);
  simulator_.run_for(2s);
  EXPECT_TRUE(get_replica_status(1).is_caught_up);

  kill_node(names[1]);
  get_server(names[1]).start();
  simulator_.run_for(4s);
  kill_node(names[0]);
  wait_until([&] { return get_replica_status(1).is_caught_up; }, 500ms);
}

TEST_F(RestartTest, SecondaryReplaysLongTailDuringStoreOutage) {
  const std::vector<std::string> names = create_warm_replica_with_long_tail();
  simulator_.get_object_store_state().faults.is_unavailable = true;
  hold_.reset();
  kill_node(names[1]);
  get_server(names[1]).start();
  simulator_.run_for(11s);
  EXPECT_TRUE(get_replica_status(1).is_caught_up);
  // The flush ends after the replay.
  simulator_.get_object_store_state().faults.is_unavailable = false;
  for (int count = 0; count < 20; ++count) {
    verify_pages();
    simulator_.run_for(500ms);
  }
  kill_node(names[0]);
  verify_pages();
}

// A pause does not close the connection of the secondary's flush request.
TEST_F(RestartTest, SecondaryIsPromotedDuringItsWaitForFlushOfSilentPrimary) {
  const std::vector<std::string> names = create_warm_replica_with_long_tail();
  kill_node(names[1]);
  get_server(names[1]).start();
  simulator_.run_for(3500ms);
  ASSERT_EQ(get_replica_status(1).ingested_bytes, 0);
  get_server(names[0]).get_node().pause();
  const TimePoint start_time = simulator_.get_time();
  verify_pages();
  EXPECT_LT((simulator_.get_time() - start_time) / 1ms, 3000);
  // The former primary answers the flush request after the promotion.
  hold_.reset();
  get_server(names[0]).get_node().resume();
  for (int count = 0; count < 20; ++count) {
    verify_pages();
    simulator_.run_for(500ms);
  }
}

// No controller can promote the secondary.
TEST_F(RestartTest, SecondaryStopsWaitingForFlushOfSilentPrimary) {
  const std::vector<std::string> names = create_warm_replica_with_long_tail();
  kill_node(names[1]);
  get_server(names[1]).start();
  simulator_.run_for(3500ms);
  kill_node("c1");
  kill_node("c2");
  get_server(names[0]).get_node().pause();
  const TimePoint start_time = simulator_.get_time();
  verify_pages();
  EXPECT_LT((simulator_.get_time() - start_time) / 1ms, 3000);
}

TEST_F(RestartTest, StopOfPrimaryWaitsForRestartOfSecondary) {
  const std::vector<std::string> names = create_warm_replica();
  append_bytes(64 * kKiB);
  kill_node(names[1]);
  simulator_.run_for(500ms);
  auto stop = start_task(node_.get_runtime(), tasks_, request_hand_over(names[0]));
  simulator_.run_for(500ms);
  std::optional<ScopedTestHook> hold("hold.shard.replay.1");
  get_server(names[1]).start();
  simulator_.run_for(3s);
  EXPECT_FALSE(stop.is_ready());
  EXPECT_EQ(list_replica_names(1), names);
  hold.reset();
  wait_until([&] { return stop.is_ready(); }, 2s);
  EXPECT_EQ(list_replica_names(1).front(), names[1]);
  EXPECT_TRUE(get_replica_status(0).is_caught_up);
}

TEST_F(RestartTest, StopOfPrimaryOutlastsWaitOfSecondaryForSlowFlush) {
  options_.stream.max_queued_bytes = kMiB;
  options_.stream.catch_up_step_bytes = 8 * kKiB;
  const std::vector<std::string> names = create_warm_replica_with_long_tail();
  kill_node(names[1]);
  get_server(names[1]).start();
  // The replay of the tail takes about 5 s.
  simulator_.get_network().get_faults().host_bytes_per_second = 400e3;
  simulator_.run_for(500ms);
  const TimePoint stop_time = simulator_.get_time();
  simulator_.run_task(get_server(names[0]).prepare_for_stop(18s));
  simulator_.run_task(request_hand_over(names[0]));
  EXPECT_LT(simulator_.get_time() - stop_time, 25s);
  kill_node(names[0]);
  ASSERT_EQ(list_replica_names(1).front(), names[1]);
  const TimePoint read_time = simulator_.get_time();
  verify_pages();
  EXPECT_LT((simulator_.get_time() - read_time) / 1ms, 2000);
}

TEST_F(RestartTest, WaitOfStoppingPrimaryForSecondaryIsBounded) {
  const std::vector<std::string> names = create_warm_replica();
  const auto measure_preparation_ms = [&] {
    const TimePoint start_time = simulator_.get_time();
    simulator_.run_task(get_server(names[0]).prepare_for_stop(18s));
    return (simulator_.get_time() - start_time) / 1ms;
  };
  EXPECT_LT(measure_preparation_ms(), 100) << "the secondary has caught up";

  hold_.emplace("hold.storage.flush");
  append_bytes(64 * kKiB);
  kill_node(names[1]);
  const ScopedTestHook replay_hold("hold.shard.replay.1");
  get_server(names[1]).start();
  EXPECT_LT(measure_preparation_ms(), 15'100) << "the secondary never catches up";

  for (const std::string& name : {std::string("c1"), std::string("c2"), names[1]}) kill_node(name);
  EXPECT_LT(measure_preparation_ms(), 5500) << "the secondary is down, and is not replaced";
}

TEST_F(RestartTest, PlannedStopFlushesNoTailThatClosedShardMayHave) {
  start_cluster(3, 1);
  const std::vector<IdleDatabase> databases = create_idle_databases(40, 20, kKiB);
  simulator_.run_task(get_server("s1").prepare_for_stop(18s));
  for (const IdleDatabase& idle : databases) {
    const ShardStatus status = get_shard_status(idle);
    EXPECT_GE(status.position.index, 20);
    EXPECT_EQ(status.manifest.position.index, 0);
  }
}

// The unwritten frames of the idle databases exceed half of the spool's memory.
class FullSpoolTest : public RestartTest {
 protected:
  FullSpoolTest() {
    shard_worker_count_ = 1;
    keeps_writers_ = true;
    options_.shard.storage.write_buffer_bytes = 32 * kMiB;
    start_cluster(3, 1);
    databases_ = create_idle_databases(40, 8, 8 * kKiB);
    simulator_.run_for(6s);
    append_chunks(databases_.front(), 1, kKiB);
    simulator_.run_for(2s);
  }

  std::vector<IdleDatabase> databases_;
};

TEST_F(FullSpoolTest, PlannedStopFlushesNoShardThatHasBeenInactive) {
  for (IdleDatabase& idle : databases_) append_chunks(idle, 40, 256);
  simulator_.run_task(get_server("s1").prepare_for_stop(18s));
  const auto has_flushed = [&](const IdleDatabase& idle) {
    return get_shard_status(idle).manifest.position.index != 0;
  };
  EXPECT_EQ(std::ranges::count_if(databases_, has_flushed), 0);
  kill_node("s1");
  get_server("s1").start();
  for (const IdleDatabase& idle : databases_) read_page(idle);
}

TEST_F(FullSpoolTest, FilesOfShortTailsAreRemovedWhenTheirShardsClose) {
  EXPECT_GE(count_spool_files(), 39);
  simulator_.run_for(60s);
  EXPECT_EQ(count_spool_files(), 0);
  for (const IdleDatabase& idle : databases_) read_page(idle);
}

class TailSpoolTest : public RestartTest {
 protected:
  TailSpoolTest() {
    shard_worker_count_ = 1;
    start_cluster(3, 1);
    databases_ = create_idle_databases(1, 80, 2 * kKiB);
    wait_until([&] { return has_spool_file(); });
  }

  SimulatedDisk& get_disk() { return get_server("s1").get_node().get_disk(); }
  bool has_spool_file() {
    const std::string name = fmt::format("tail-spool/{}-1", get_route().database_id);
    return std::ranges::any_of(get_disk().get_file_paths(),
                               [&](const std::string& path) { return path.ends_with(name); });
  }
  const DatabaseRoute& get_route() { return databases_.front().database->get_route(); }
  Result<ManifestPointer> flush_shard() {
    const FlushShardRequest request{get_route().database_id, ShardId{1}};
    return simulator_.run_task(
        endpoint_->call(get_route().shards[0].replicas[0].address, request, 5s));
  }

  std::vector<IdleDatabase> databases_;
};

TEST_F(TailSpoolTest, ObsoleteFileOfAClosedReplicaIsRemoved) {
  EXPECT_SUCCESS(flush_shard());
  kill_node("s1");
  ASSERT_TRUE(has_spool_file());
  get_server("s1").start();
  simulator_.run_for(30s);
  EXPECT_FALSE(has_spool_file());
}

TEST_F(TailSpoolTest, FullDiskEvictsTheFiles) {
  get_disk().get_faults().capacity_bytes = get_disk().get_used_bytes();
  std::ignore = flush_shard();  // Its first write fails.
  EXPECT_FALSE(has_spool_file());
  read_page(databases_.front());
}

TEST_F(RestartTest, ReadDoesNotWaitForReplayOfOtherDatabases) {
  const ScopedTestHook hook("defect.shard.skip_tail_spool");
  shard_worker_count_ = 1;
  start_cluster(3, 1);
  const std::vector<IdleDatabase> databases = create_idle_databases(100, 40, 2 * kKiB);
  kill_node("s1");
  // The links stand in for the CPU and the disks of the log servers.
  simulator_.get_network().get_faults().host_bytes_per_second = 1e6;
  get_server("s1").start();
  simulator_.run_for(500ms);
  const TimePoint start_time = simulator_.get_time();
  read_page(databases.back());
  EXPECT_LT((simulator_.get_time() - start_time) / 1ms, 2000)
      << "the replay of all tails takes over 10 s";
  simulator_.run_for(30s);
  for (const IdleDatabase& idle : databases) {
    const TimePoint read_time = simulator_.get_time();
    read_page(idle);
    EXPECT_LT(simulator_.get_time() - read_time, 100ms) << "the tail is replayed without a read";
  }
}

TEST_F(RestartTest, ReadsSucceedDuringOverlappingReplaysOfThreeServers) {
  const ScopedTestHook hook("defect.shard.skip_tail_spool");
  shard_worker_count_ = 1;
  start_cluster();
  const std::vector<IdleDatabase> databases = create_idle_databases(240, 40, 2 * kKiB);
  simulator_.run_for(2s);
  simulator_.get_network().get_faults().host_bytes_per_second = 1e6;
  const std::vector<std::string> names{"s1", "s2", "s3"};
  std::vector<Future<Result<PageData>>> reads;
  for (size_t index = 0; index < 130; ++index) {
    if (index % 10 == 0 && index / 10 < names.size()) {
      kill_node(names[index / 10]);
      get_server(names[index / 10]).start();
    }
    const IdleDatabase& idle = databases[index * 77 % databases.size()];
    reads.push_back(
        start_task(node_.get_runtime(), tasks_, idle.database->get_page(idle.key, idle.end_lsn)));
    simulator_.run_for(100ms);
  }
  size_t failed_count = 0;
  for (auto& read : reads) failed_count += simulator_.run_task(std::move(read)) ? 0 : 1;
  EXPECT_EQ(failed_count, 0);
}

TEST_F(RestartTest, StalledReplaysDelayThoseOfOtherDatabasesByTheirTimeout) {
  const ScopedTestHook hook("defect.shard.skip_tail_spool");
  shard_worker_count_ = 1;
  start_cluster(3, 1);
  const std::vector<IdleDatabase> databases = create_idle_databases(20, 40, 2 * kKiB);
  kill_node("s1");
  const Gauge& open_replicas = get_gauge("shard_open_replicas", "Replicas that follow their logs");
  const double initial_count = open_replicas.Value();
  hold_.emplace("hold.shard.replay.1");
  get_server("s1").start();
  for (const int expected_count : {8, 16, 20}) {
    simulator_.run_for(9s);
    EXPECT_EQ(open_replicas.Value() - initial_count, expected_count);
  }
  hold_.reset();
  for (const IdleDatabase& idle : databases) read_page(idle);
}

}  // namespace
}  // namespace pagestore
