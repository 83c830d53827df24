// Lost shard servers and cut links, under a constant load of appends and checked reads.
#include <gtest/gtest.h>

#include "base/metrics.h"
#include "postgres/page_mask.h"
#include "tests/hooks/hooks.h"
#include "tests/simulation/small_cluster_fixture.h"
#include "tools/generator/compute.h"

namespace pagestore::simulation {
namespace {

constexpr Duration kRequestInterval = 10ms;
constexpr uint32_t kShardCount = 6;
constexpr ShardId kFirstShardId{1};

// Measures the increase of a counter since its construction.
class CounterIncrease {
 public:
  explicit CounterIncrease(const std::string& name, const MetricLabels& labels = {})
      : counter_(get_counter(name, "", labels)) {}

  [[nodiscard]] double get_value() const { return counter_.Value() - initial_value_; }

 private:
  const Counter& counter_;
  const double initial_value_ = counter_.Value();
};

class FailoverTest : public SmallClusterFixture {
 protected:
  FailoverTest() {
    options.controller.warm_replica_reads_per_second = 0;
    options.controller.warm_replica_delay = 500ms;
    options.controller.busy_log_bytes_per_second = 100 * kKiB;
    options.stream.catch_up_step_bytes = 16 * kKiB;
    options.stream.max_leader_catch_up_bytes = 64 * kKiB;
    options.shard.storage.max_unflushed_log_bytes = kMiB;
    options.log.cache_bytes = 128 * kKiB;
  }

  void start_load() {
    add_server("shard2", NodeRole::kShardServer);
    add_server("shard3", NodeRole::kShardServer);
    start_cluster("shard1");
    simulator.run_for(1s);
    database = simulator
                   .run_task(client->create_database(
                       {.name = "a", .shard_count = kShardCount, .stripe_size_pages = 1}))
                   .value();
    writer = simulator.run_task(database->open_writer()).value();
    while (!compute.is_preloaded()) simulator.run_task(append_and_read());
    tasks.spawn(send_requests());
    simulator.run_for(4s);
    max_read_duration = max_commit_duration = {};
  }

  Task<> send_requests() {
    while (true) {
      co_await sleep_for(runtime, kRequestInterval);
      if (unacknowledged_count < max_unacknowledged_count) tasks.spawn(append_and_read());
    }
  }

  Task<> append_and_read() {
    generator::Append append =
        compute.generate_nonempty_append(append_bytes, {.by_kind = {0, reads_per_append}});
    const TimePoint start_time = runtime.get_time();
    ++unacknowledged_count;
    const Result<Lsn> lsn = co_await writer->append(std::move(append.chunk));
    --unacknowledged_count;
    CHECK(lsn, "{}", lsn.error());
    max_commit_duration = std::max(max_commit_duration, runtime.get_time() - start_time);
    for (const generator::Probe& probe :
         append.probes.by_kind[static_cast<size_t>(generator::ProbeKind::kSkewedPage)]) {
      tasks.spawn(read_page(probe, append.end_lsn));
    }
  }

  Task<> read_page(generator::Probe probe, Lsn lsn) {
    const TimePoint start_time = runtime.get_time();
    const Result<PageData> page = co_await database->get_page(probe.key, lsn);
    max_read_duration = std::max(max_read_duration, runtime.get_time() - start_time);
    if (!page) {
      ++failed_read_count;
      co_return;
    }
    EXPECT_EQ(postgres::compute_page_digest(probe.key.fork, load<Page>(page->bytes.data())),
              probe.expected_value);
  }

  DatabaseRoute fetch_route() {
    return simulator.run_task(client->call_controller(GetRouteRequest{.name = "a"})).value();
  }
  std::string get_primary_name() {
    return fetch_route().find_placement(kFirstShardId)->replicas.front().node_name;
  }
  SimulatedServer& get_server(const std::string& name) {
    return *std::ranges::find(servers, name, &SimulatedServer::get_name);
  }
  // Returns the follower that subscribers choose first.
  std::string get_first_follower_name() {
    const LogPlacement log = fetch_route().log;
    return log.members[log.is_leader(log.members[0].location) ? 1 : 0].location.node_name;
  }
  void cut_off_from_log(const std::string& name) {
    for (const char* log_name : {"log1", "log2", "log3"}) network.partition(name, log_name);
  }
  // Moves the first shard's stream to a follower, and then cuts that off from the leader.
  void stall_source_follower() {
    const std::string leader_name = fetch_route().log.leader_name;
    network.partition(get_primary_name(), leader_name);
    simulator.run_for(1s);
    max_read_duration = {};
    network.partition(get_first_follower_name(), leader_name);
    simulator.run_for(kMaxReplayWait + 1s);
  }

  // Returns the bytes that the new replica has fetched from an object store with a latency of 30
  // ms.
  double migrate_first_shard() {
    ServiceFaults& faults = simulator.get_object_store_state().faults;
    faults.min_latency = faults.max_latency = 30ms;
    const CounterIncrease fetched_bytes("storage_fetched_bytes_total");
    const MigrateShardRequest request{database->get_route().database_id, kFirstShardId,
                                      get_primary_name()};
    EXPECT_TRUE(simulator.run_task(client->call_controller(request, kMaxShardOperationTime)));
    simulator.run_for(2s);
    return fetched_bytes.get_value();
  }
  // Returns the page cache misses of the first reads of hot pages after a pause of the first
  // shard's primary. The other reads end idle_duration before the pages become hot, if it is set.
  double pause_primary_with_warm_replica(std::optional<Duration> idle_duration = {},
                                         int round_count = 5) {
    options.controller.warm_replica_reads_per_second = 1;
    options.controller.warm_replica_delay = 100ms;
    start_load();
    if (idle_duration) {
      reads_per_append = 0;
      simulator.run_for(*idle_duration);
    }
    // These pages become hot after the warm-up.
    constexpr BlockNumber kHotPageCount = 600;
    std::vector<PageKey> keys;
    keys.reserve(kHotPageCount);
    for (BlockNumber block = 0; block < kHotPageCount; ++block)
      keys.push_back(make_page_key(compute.list_forks().front(), 1000 + block));
    const Lsn lsn = compute.get_cursor().end_lsn;
    for (int round = 0; round < round_count; ++round) {
      EXPECT_TRUE(simulator.run_task(database->get_pages(keys, lsn)));
      simulator.run_for(200ms);
    }
    database->get_route_cache().update_route(fetch_route());
    for (const ShardPlacement& shard : database->get_route().shards)
      EXPECT_EQ(shard.replicas.size(), 2);
    get_server(get_primary_name()).get_node().pause();
    const CounterIncrease misses("storage_reads_total", {{"cache", "miss"}});
    EXPECT_TRUE(simulator.run_task(database->get_pages(keys, lsn)));
    return misses.get_value();
  }

  // Returns the least WAL that any shard has replayed beyond its manifest.
  Task<uint64_t> find_min_tail_bytes() {
    const DatabaseRoute route = database->get_route();
    uint64_t min_bytes = UINT64_MAX;
    for (const ShardPlacement& shard : route.shards) {
      const GetShardStatusRequest request{route.database_id, shard.shard_id};
      const ShardStatus status =
          (co_await endpoint->call(shard.replicas.front().address, request, 1s)).value();
      min_bytes = std::min(min_bytes, status.position.lsn - status.manifest.position.lsn);
    }
    co_return min_bytes;
  }

  NetworkFabric& network = simulator.get_network();
  generator::Compute compute{{.page_count = 100, .stripe_size_pages = 1}};
  std::unique_ptr<Database> database;
  std::unique_ptr<Writer> writer;
  Duration max_read_duration{};
  Duration max_commit_duration{};
  size_t append_bytes = 4 * kKiB;
  size_t max_unacknowledged_count = SIZE_MAX;
  size_t unacknowledged_count = 0;
  size_t failed_read_count = 0;
  uint32_t reads_per_append = 3;
  TaskGroup tasks;
};

TEST_F(FailoverTest, ServerCutOffFromLeaderUsesFollowerUntilLinkReturns) {
  start_load();
  const std::string primary_name = get_primary_name();
  const CounterIncrease moves("shard_stream_moves_total");
  network.partition(primary_name, fetch_route().log.leader_name);
  simulator.run_for(12s);
  const double departure_count = moves.get_value();
  EXPECT_EQ(departure_count, kShardCount / 3);
  network.heal();
  simulator.run_for(3s);
  EXPECT_EQ(moves.get_value(), 2 * departure_count);
  EXPECT_EQ(get_primary_name(), primary_name);
  EXPECT_EQ(failed_read_count, 0);
  EXPECT_LT(max_read_duration, 600ms);
}

TEST_F(FailoverTest, SubscriberLeavesStalledFollower) {
  start_load();
  stall_source_follower();
  EXPECT_EQ(failed_read_count, 0);
  EXPECT_LT(max_read_duration, 600ms);
}

TEST_F(FailoverTest, LimitedLinkMovesStreamsToFollowerAndBackWhenThatIsCutOff) {
  options.log.link_limit.min_bytes_per_second = 100e3;
  options.log.delegation.min_bytes_per_second = 100e3;
  reads_per_append = 1;  // The pages must not fill a shard server's link.
  start_load();
  const CounterIncrease replicated_bytes("log_replicated_bytes_total");
  const CounterIncrease streamed_bytes("stream_sent_bytes_total");
  simulator.run_for(1s);
  network.get_faults().host_bytes_per_second =
      1.2 * (replicated_bytes.get_value() + streamed_bytes.get_value());
  network.get_faults().socket_buffer_bytes = 16 * kKiB;  // In proportion to that rate.
  simulator.run_for(3s);
  const LogPlacement log = fetch_route().log;
  max_read_duration = {};
  network.partition(get_primary_name(), log.leader_name);
  simulator.run_for(1s);
  EXPECT_LT(max_read_duration, 100ms);  // A stream at the leader would need 200 ms to leave it.
  network.heal();
  for (const LogMember& member : log.members) {
    if (log.is_leader(member.location)) continue;
    network.partition(member.location.node_name, log.leader_name);
    simulator.run_for(1s);
    network.heal();
    simulator.run_for(3s);
  }
  EXPECT_EQ(failed_read_count, 0);
  EXPECT_LT(max_read_duration, 600ms);
}

TEST_F(FailoverTest, FullLinksMoveEveryStreamToFollowerAndBack) {
  options.log.link_limit.min_bytes_per_second = 100e3;
  options.log.delegation.min_bytes_per_second = 100e3;
  start_load();
  const CounterIncrease moves("shard_stream_moves_total");
  network.get_faults().host_bytes_per_second = 1.6e6;
  simulator.run_for(3s);
  EXPECT_EQ(moves.get_value(), kShardCount);
  const LogPlacement log = fetch_route().log;
  for (const LogMember& member : log.members) {
    if (log.is_leader(member.location)) continue;
    network.partition(member.location.node_name, log.leader_name);
    simulator.run_for(1s);
    network.heal();
    simulator.run_for(3s);
  }
  EXPECT_GE(moves.get_value(), 2 * kShardCount);
  EXPECT_EQ(failed_read_count, 0);
  EXPECT_LT(max_read_duration, 600ms);
}

TEST_F(FailoverTest, DetectsPlantedStayAtStalledFollower) {
  const ScopedTestHook hook("defect.shard.stay_at_stalled_source");
  start_load();
  stall_source_follower();
  EXPECT_GT(failed_read_count, 0);
}

TEST_F(FailoverTest, ServerCutOffFromAllLogServersLosesItsShards) {
  start_load();
  const std::string name = get_primary_name();
  cut_off_from_log(name);
  simulator.run_for(12s);
  for (const ShardPlacement& shard : fetch_route().shards) {
    EXPECT_EQ(std::ranges::count(shard.replicas, name, &WorkerLocation::node_name), 0);
  }
  EXPECT_EQ(failed_read_count, 0);
  EXPECT_LT(max_read_duration, 2s);
}

TEST_F(FailoverTest, PauseOfAllLogServersMovesNoShard) {
  start_load();
  const CounterIncrease primary_changes("controller_primary_changes_total");
  for (const Duration duration : {Duration(1300ms), Duration(4s)}) {
    for (const char* name : {"log1", "log2", "log3"}) get_server(name).get_node().pause();
    simulator.run_for(duration);
    for (const char* name : {"log1", "log2", "log3"}) get_server(name).get_node().resume();
    simulator.run_for(2s);
  }
  EXPECT_EQ(primary_changes.get_value(), 0);
}

TEST_F(FailoverTest, PausedLeaderOfBusyLogIsReplacedBeforeItsServerIsSuspected) {
  start_load();
  get_server(fetch_route().log.leader_name).get_node().pause();
  simulator.run_for(1s);
  EXPECT_LT(max_commit_duration, 130ms);
  EXPECT_EQ(failed_read_count, 0);
}

TEST_F(FailoverTest, LeaderThatCommitsSurvivesBriefCutFromController) {
  start_load();
  const LogPlacement log = fetch_route().log;
  network.partition("controller", log.leader_name);
  simulator.run_for(150ms);
  network.heal();
  simulator.run_for(1s);
  EXPECT_EQ(fetch_route().log.epoch, log.epoch);
}

TEST_F(FailoverTest, RepeatedBriefStallsOfLeadersCauseOneElection) {
  start_load();
  const uint64_t first_epoch = fetch_route().log.epoch;
  for (int stall_count = 0; stall_count < 3; ++stall_count) {
    SimulatedNode& leader = get_server(fetch_route().log.leader_name).get_node();
    leader.pause();
    simulator.run_for(150ms);
    leader.resume();
    simulator.run_for(2s);
  }
  EXPECT_EQ(fetch_route().log.epoch, first_epoch + 1);
}

TEST_F(FailoverTest, PlannedStopWaitsUntilRestartedSecondariesHaveCaughtUp) {
  options.controller.warm_replica_reads_per_second = 1;
  options.shard.storage.max_unflushed_log_bytes = 64 * kMiB;  // The restart takes a second of log.
  start_load();
  const ShardPlacement placement = *fetch_route().find_placement(kFirstShardId);
  SimulatedServer& secondary = get_server(placement.replicas.at(1).node_name);
  // The secondary waits for its primary's flush. With a long tail it would outwait any hand-over.
  const DatabaseId database_id = database->get_route().database_id;
  ASSERT_TRUE(simulator.run_task(endpoint->call(
      placement.replicas[0].address, FlushShardRequest{database_id, kFirstShardId}, 1s)));
  ServiceFaults& faults = simulator.get_object_store_state().faults;
  faults.min_latency = faults.max_latency = 1s;
  secondary.crash(CrashKind::kProcessKill);
  secondary.start();
  simulator.run_for(1500ms);
  const auto is_caught_up = [&] {
    const GetShardStatusRequest status_request{database_id, kFirstShardId};
    return simulator.run_task(endpoint->call(secondary.get_address(), status_request, 1s))
        .value()
        .is_caught_up;
  };
  ASSERT_FALSE(is_caught_up());
  const ChangeServerRequest request{placement.replicas[0].node_name, ServerAction::kHandOver};
  const TimePoint start_time = simulator.get_time();
  ASSERT_TRUE(simulator.run_task(client->call_controller(request, 10s)));
  EXPECT_TRUE(is_caught_up());
  // It has waited for the secondary, and not for its own limit.
  EXPECT_GT(simulator.get_time() - start_time, 2s);
  EXPECT_LT(simulator.get_time() - start_time, 6s);
}

TEST_F(FailoverTest, SecondaryDeclinesSharedReadThatIsFarAheadOfIt) {
  options.controller.warm_replica_reads_per_second = 1;
  start_load();
  const DatabaseRoute route = fetch_route();
  const PageKey key = make_page_key(compute.list_forks().front(), 0);
  const Lsn lsn = compute.get_cursor().end_lsn + 100 * kMiB;
  const ShardId shard_id = route.map.find_owner(key, lsn)->id;
  const GetPagesRequest request{{.database_id = route.database_id,
                                 .shard_id = shard_id,
                                 .range = route.map.get_shard(shard_id).range,
                                 .map_version = route.map.version,
                                 .lsn = lsn,
                                 .max_replay_wait_ms = 5000,
                                 .is_hedge = true},
                                {key}};
  const Address& address = route.find_placement(shard_id)->replicas.at(1).address;
  const auto response = simulator.run_task(endpoint->call(address, request, 50ms));
  ASSERT_FALSE(response);
  EXPECT_EQ(response.error().code, ErrorCode::kUnavailable);
}

// No shard flushes or moves, so a restarted server needs the whole log.
class SpoolTest : public FailoverTest {
 protected:
  SpoolTest() {
    options.controller.busy_log_bytes_per_second = kGiB;
    options.shard.storage.max_unflushed_log_bytes = kGiB;
    start_load();
  }

  std::vector<std::string> list_spool_files() {
    std::vector<std::string> paths = get_disk().get_file_paths();
    std::erase_if(paths, [](const std::string& path) {
      return path.find("/tail-spool/") == std::string::npos || !std::isdigit(path.back());
    });
    return paths;
  }
  SimulatedDisk& get_disk() { return get_server("shard1").get_node().get_disk(); }

  // Returns the log that the log servers have replayed, in seconds of the writer.
  double start_server() {
    const CounterIncrease replayed_bytes("stream_catch_up_distinct_bytes_total");
    const Lsn first_lsn = compute.get_cursor().end_lsn;
    get_server("shard1").start();
    simulator.run_for(3s);
    EXPECT_EQ(failed_read_count, 0);
    return 3 * replayed_bytes.get_value() /
           static_cast<double>(compute.get_cursor().end_lsn - first_lsn);
  }
};

TEST_F(SpoolTest, EachRestartReplaysOnlyTheLastSecondFromLog) {
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    get_server("shard1").crash(CrashKind::kProcessKill);
    EXPECT_LT(start_server(), 1.5);
  }
}

TEST_F(SpoolTest, FileContinuesAfterFlush) {
  const DatabaseRoute route = fetch_route();
  for (const ShardPlacement& shard : route.shards) {
    const FlushShardRequest request{route.database_id, shard.shard_id};
    ASSERT_TRUE(simulator.run_task(endpoint->call(shard.replicas.front().address, request, 5s)));
  }
  const CounterIncrease written_bytes("shard_spool_written_bytes_total");
  simulator.run_for(3s);
  get_server("shard1").crash(CrashKind::kProcessKill);
  size_t file_bytes = 0;
  for (const std::string& path : list_spool_files())
    file_bytes += get_disk().read_file(path)->size();
  EXPECT_LT(file_bytes, written_bytes.get_value() / 2);  // Three servers have written.
  EXPECT_LT(start_server(), 1.5);
}

TEST_F(SpoolTest, LogReplacesDamagedBlocks) {
  get_server("shard1").crash(CrashKind::kProcessKill);
  ASSERT_EQ(list_spool_files().size(), kShardCount / 3);
  for (const std::string& path : list_spool_files()) {
    get_disk().flip_bit(path, get_disk().read_file(path)->size() / 3);
  }
  EXPECT_GT(start_server(), 2.5);
  get_server("shard1").crash(CrashKind::kPowerLoss);
  start_server();
}

TEST_F(SpoolTest, FilesAreIgnoredIfEtcdIsRevertedToAnEarlierTime) {
  const MetadataStoreState snapshot = simulator.get_metadata_store_state();
  simulator.run_for(2s);
  get_server("shard1").crash(CrashKind::kProcessKill);
  get_server("controller").crash(CrashKind::kProcessKill);
  tasks.cancel_all();
  ASSERT_FALSE(list_spool_files().empty());
  simulator.get_metadata_store_state() = snapshot;
  get_server("shard1").start();
  simulator.run_for(1s);
  EXPECT_TRUE(list_spool_files().empty());
}

TEST_F(SpoolTest, FilesOfDeletedDatabaseAreRemoved) {
  tasks.cancel_all();
  ASSERT_FALSE(list_spool_files().empty());
  ASSERT_TRUE(simulator.run_task(
      client->call_controller(DeleteDatabaseRequest{database->get_route().database_id})));
  simulator.run_for(11s);
  EXPECT_TRUE(list_spool_files().empty());
}

TEST_F(FailoverTest, ShardsOfKilledServerShareOnePassAndDelayNoCommit) {
  const TimePoint start_time = runtime.get_time();
  start_load();
  simulator.run_for(1s);
  // A shard that has just flushed would catch up at the leader.
  while (simulator.run_task(find_min_tail_bytes()) <= options.stream.max_leader_catch_up_bytes) {
    ASSERT_LT(runtime.get_time(), start_time + 1min);
    simulator.run_for(10ms);
  }
  const Duration normal_commit_duration = max_commit_duration;
  const CounterIncrease routed_bytes("stream_catch_up_bytes_total");
  const CounterIncrease distinct_bytes("stream_catch_up_distinct_bytes_total");
  const CounterIncrease moves("shard_stream_moves_total");
  for (const char* name : {"shard1", "shard2"}) get_server(name).crash(CrashKind::kPowerLoss);
  simulator.run_for(4s);
  EXPECT_GT(distinct_bytes.get_value(), 256 * kKiB);
  EXPECT_LE(routed_bytes.get_value(), 1.2 * distinct_bytes.get_value());
  // Each stream has caught up at a follower, and has then moved to the leader.
  EXPECT_EQ(moves.get_value(), 2 * kShardCount / 3);
  EXPECT_EQ(failed_read_count, 0);
  EXPECT_LT(max_read_duration, options.controller.shard_failover_delay / 2);
  EXPECT_LT(max_commit_duration, 2 * normal_commit_duration);
}

TEST_F(FailoverTest, NewPrimaryThatIsSlowerThanLogPacesWriterBeforeReadsTimeOut) {
  // The limits are scaled down with the rate of the log.
  options.log.min_shard_lag_bytes = 768 * kKiB;
  options.stream.max_queued_bytes = 256 * kKiB;
  network.get_faults().socket_buffer_bytes = 64 * kKiB;
  start_load();
  append_bytes = 40 * kKiB;
  max_unacknowledged_count = 8;
  const Counter& ingested_bytes = get_counter("storage_ingested_bytes_total", "");
  add_server("shard4", NodeRole::kShardServer).get_node().set_cost_model([&ingested_bytes] {
    return 700ns * std::llround(ingested_bytes.Value());
  });
  simulator.run_for(300ms);
  for (const char* name : {"shard1", "shard2", "shard3"}) {
    get_server(name).crash(CrashKind::kProcessKill);
  }
  simulator.run_for(10s);
  EXPECT_EQ(failed_read_count, 0);
  EXPECT_LT(max_read_duration, 3s);
  EXPECT_LT(max_commit_duration, 1s);
}

TEST_F(FailoverTest, SplitDuringFailoverSeparatesChildren) {
  start_load();
  get_server(get_primary_name()).crash(CrashKind::kProcessKill);
  simulator.run_for(300ms);
  const auto split =
      simulator.run_task(client->split_shard({.name = "a", .shard_id = kFirstShardId})).value();
  simulator.run_for(3s);
  const DatabaseRoute route = fetch_route();
  EXPECT_NE(route.find_placement(split.left_id)->replicas.front().node_name,
            route.find_placement(split.right_id)->replicas.front().node_name);
  EXPECT_EQ(failed_read_count, 0);
}

TEST_F(FailoverTest, MigratedShardFetchesItsBlocksFromPeer) {
  options.shard.storage.flush_threshold_bytes = 64 * kKiB;
  start_load();
  const CounterIncrease peer_bytes("storage_peer_fetched_bytes_total");
  EXPECT_EQ(migrate_first_shard(), 0);
  EXPECT_GT(peer_bytes.get_value(), 64 * kKiB);
  EXPECT_EQ(failed_read_count, 0);
  EXPECT_LT(max_read_duration, 30ms);
}

TEST_F(FailoverTest, SiblingsOfBusyShardGetWarmReplicas) {
  // Of the 300 reads/s, at most four shards can get this rate.
  options.controller.warm_replica_reads_per_second = 64;
  start_load();
  EXPECT_GE(
      std::ranges::count_if(fetch_route().shards,
                            [](const ShardPlacement& shard) { return shard.replicas.size() == 2; }),
      5);
}

TEST_F(FailoverTest, WarmReplicaHasHotPagesOfPausedPrimary) {
  EXPECT_LT(pause_primary_with_warm_replica(), 10);
  simulator.run_for(3s);
  EXPECT_EQ(failed_read_count, 0);
  EXPECT_LT(max_read_duration, 50ms);
}

TEST_F(FailoverTest, WarmReplicaHasHotPagesWithoutOtherReads) {
  reads_per_append = 0;
  // These reads cause the warm replicas, after an activity report and a round of the policy: 1.7 s.
  EXPECT_LT(pause_primary_with_warm_replica({}, 10), 10);
}

TEST_F(FailoverTest, WarmReplicaFollowsReadsAfterShortIdlePeriod) {
  EXPECT_LT(pause_primary_with_warm_replica(150ms, 2), 10);
}

TEST_F(FailoverTest, DetectsPlantedNeglectOfHotKeys) {
  const ScopedTestHook hook("defect.shard.ignore_hot_keys");
  EXPECT_GT(pause_primary_with_warm_replica(), 50);
}

}  // namespace
}  // namespace pagestore::simulation
