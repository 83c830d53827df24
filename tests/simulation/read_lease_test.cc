// No replica serves a page after another has answered `corruption` for it, and reads need nothing
// but a majority of the log.
#include <gtest/gtest.h>

#include "base/metrics.h"
#include "postgres/free_space_map.h"
#include "tests/simulation/failed_page_fixture.h"

namespace pagestore::simulation {
namespace {

// Above the documented 11.25 s after which a finding is final.
constexpr Duration kFinalDelay = 12s;

class ReadLeaseTest : public FailedPageFixture {
 protected:
  void SetUp() override {
    start_cluster("shard1");
    create_database();
    add_server("shard2", NodeRole::kShardServer);
    simulator.run_for(3s);
    ASSERT_EQ(read_server("shard1"), "page");
    leader_name = refresh_route().log.leader_name;
    for (const char* name : {"log1", "log2", "log3"}) {
      if (name != leader_name) follower_names.emplace_back(name);
    }
  }

  void crash_servers(std::initializer_list<std::string> names) {
    for (const std::string& name : names) get_server(name).crash(CrashKind::kProcessKill);
  }

  // Clients still reach both. shard2 then replaces shard1.
  void isolate_first_shard_server_with_log_follower() {
    for (const SimulatedServer& server : servers) {
      if (server.get_name() == "shard1" || server.get_name() == follower_names[0]) continue;
      simulator.get_network().partition(server.get_name(), "shard1");
      simulator.get_network().partition(server.get_name(), follower_names[0]);
    }
    for (int read_count = 0; read_server("shard2") != "page"; ++read_count) {
      ASSERT_LT(read_count, 300);
      simulator.run_for(100ms);
    }
  }

  void fail_page_at(const std::string& name, bool has_wrong_free_space = false) {
    ASSERT_TRUE(simulator.run_task(
        report_failure(get_server(name).get_address(), ShardId{1}, has_wrong_free_space)));
  }

  void wait_for_corruption(const std::string& name) {
    for (int read_count = 0; read_count < 200; ++read_count) {
      const std::string answer = read_server(name);
      if (answer == "corruption") return;
      ASSERT_EQ(answer, "unavailable");
      simulator.run_for(100ms);
    }
    FAIL() << "the finding did not become final";
  }

  void expect_pages_for(Duration duration) {
    for (const TimePoint end = simulator.get_time() + duration; simulator.get_time() < end;) {
      ASSERT_EQ(read_server("shard1"), "page");
      simulator.run_for(250ms);
    }
  }

  void expect_move_without_failed_read() {
    for (int read_count = 0; read_count < 100; ++read_count) {
      const auto page =
          simulator.run_task(database->get_page(kKey, lsn, {}, runtime.get_time() + 500ms));
      ASSERT_TRUE(page) << "read_count=" << read_count << ": " << to_string(page.error());
      simulator.run_for(250ms);
    }
    EXPECT_EQ(read_server("shard2"), "page");
  }

  void split_and_move_children() {
    ASSERT_TRUE(simulator.run_task(client->split_shard({.name = "a", .shard_id = ShardId{1}})));
    simulator.run_for(10s);
    for (const ShardId shard_id : {ShardId{2}, ShardId{3}}) {
      if (refresh_route().find_placement(shard_id)->replicas[0].node_name == "shard2") continue;
      ASSERT_TRUE(simulator.run_task(client->call_controller(
          MigrateShardRequest{database->get_route().database_id, shard_id, "shard1", "shard2"})));
    }
    ASSERT_EQ(refresh_route().find_placement(ShardId{1})->replicas[0].node_name, "shard1");
  }

  std::string leader_name;
  std::vector<std::string> follower_names;
};

TEST_F(ReadLeaseTest, ReplicaThatIsCutOffWithALogReplicaStopsBeforeAnotherAnswersCorruption) {
  isolate_first_shard_server_with_log_follower();
  fail_page_at("shard2");
  wait_for_corruption("shard2");
  EXPECT_EQ(read_server("shard1"), "unavailable");
}

TEST_F(ReadLeaseTest, CachedFsmLeafIsNotServedAfterCorruptionOfItsHeapPage) {
  const PageKey leaf_key{kKey.relation, Fork::kFsm, postgres::get_fsm_leaf_block(kKey.block)};
  ASSERT_EQ(read_server("shard1", leaf_key), "page");
  isolate_first_shard_server_with_log_follower();
  fail_page_at("shard2", /*has_wrong_free_space=*/true);
  wait_for_corruption("shard2");
  EXPECT_EQ(read_server("shard1", leaf_key), "unavailable");
  simulator.run_for(1s);
  EXPECT_EQ(read_server("shard2", leaf_key), "corruption");
}

TEST_F(ReadLeaseTest, UnpublishedFailureSurvivesARestartWithOnlyALaggingLogReplica) {
  simulator.get_network().partition(leader_name, follower_names[0]);
  simulator.get_object_store_state().faults.is_unavailable = true;
  crash_servers({"shard2"});
  fail_page_at("shard1");
  wait_for_corruption("shard1");
  crash_servers({"shard1", leader_name, follower_names[1]});
  simulator.get_object_store_state().faults.is_unavailable = false;
  get_server("shard1").start();
  simulator.run_for(5s);
  EXPECT_EQ(read_server("shard1"), "unavailable");
  simulator.get_network().heal();
  for (const std::string& name : {leader_name, follower_names[1]}) get_server(name).start();
  simulator.run_for(5s);
  wait_for_corruption("shard1");
}

TEST_F(ReadLeaseTest, ReadsContinueWithoutLeaderControllerAndEtcdButFindingsStayPending) {
  simulator.get_metadata_store_state().faults.is_unavailable = true;
  crash_servers({"controller", leader_name});
  expect_pages_for(3 * kFinalDelay);
  fail_page_at("shard1");
  simulator.run_for(3 * kFinalDelay);
  EXPECT_EQ(read_server("shard1"), "unavailable");
  EXPECT_EQ(read_server("shard1", kHealthyKey), "page");
  simulator.get_metadata_store_state().faults.is_unavailable = false;
  get_server("controller").start();
  simulator.run_for(3 * kFinalDelay);
  EXPECT_EQ(read_server(refresh_route().shards[0].replicas[0].node_name), "corruption");
}

TEST_F(ReadLeaseTest, ReadsStopOneLeaseAfterTheLogLosesItsMajorityAndResumeWithIt) {
  crash_servers({follower_names[0], follower_names[1]});
  expect_pages_for(7500ms);
  simulator.run_for(2500ms);
  EXPECT_EQ(read_server("shard1"), "unavailable");
  get_server(follower_names[0]).start();
  EXPECT_TRUE(simulator.run_task(database->get_page(kKey, lsn)));
}

TEST_F(ReadLeaseTest, ShardLeavesAServerThatReachesOnlyTheLogLeader) {
  for (const std::string& name : follower_names) simulator.get_network().partition("shard1", name);
  expect_move_without_failed_read();
}

TEST_F(ReadLeaseTest, ShardLeavesAServerWithABrokenLinkWhenAnotherLogServerFails) {
  simulator.get_network().partition("shard1", follower_names[0]);
  expect_pages_for(2 * kFinalDelay);
  crash_servers({follower_names[1]});
  expect_move_without_failed_read();
}

TEST_F(ReadLeaseTest, RecoveringLogReplicaGrantsNoLease) {
  crash_servers({"controller", leader_name, follower_names[0]});
  get_server(follower_names[0]).start();
  simulator.run_for(kFinalDelay);
  EXPECT_EQ(read_server("shard1"), "unavailable");
}

TEST_F(ReadLeaseTest, PendingFindingLeavesAnEarlierOneFinal) {
  fail_page_at("shard1");
  wait_for_corruption("shard1");
  const ReportAuditFindingRequest report{
      database->get_route().database_id, ShardId{1}, {kHealthyKey, lsn, lsn}};
  ASSERT_TRUE(simulator.run_task(endpoint->call(get_server("shard1").get_address(), report, 1s)));
  EXPECT_EQ(read_server("shard1", kHealthyKey), "unavailable");
  EXPECT_EQ(read_server("shard1"), "corruption");
}

TEST_F(ReadLeaseTest, SealedShardNeedsNoSuccessor) {
  split_and_move_children();
  crash_servers({"controller", "shard2"});
  expect_pages_for(3 * kFinalDelay);
}

TEST_F(ReadLeaseTest, SealedShardWaitsForASuccessorThatHasNotReplayedTheLog) {
  split_and_move_children();
  crash_servers({"shard2", "controller"});
  insert_row();
  simulator.run_for(kFinalDelay);
  EXPECT_EQ(read_server("shard1"), "unavailable");
  get_server("controller").start();
  get_server("shard2").start();
  simulator.run_for(5s);
  expect_pages_for(1s);
  // The successors are not asked again until the log grows.
  crash_servers({"shard2", "controller"});
  expect_pages_for(3 * kFinalDelay);
}

TEST_F(ReadLeaseTest, FailureThatOnlyAManifestHasReachesAClosedSealedShard) {
  split_and_move_children();
  const Lsn child_lsn = insert_row();
  const ShardId child_id = refresh_route().map.find_owner(kKey, child_lsn)->id;
  const Address child_address = get_server("shard2").get_address();
  simulator.run_for(2min);
  crash_servers({"controller"});
  simulator.get_network().partition("shard2", leader_name);
  ASSERT_TRUE(simulator.run_task(report_failure(child_address, child_id)));
  simulator.run_for(2 * kFinalDelay);
  crash_servers({"shard2"});
  get_server("shard2").start();
  simulator.run_for(2 * kFinalDelay);
  EXPECT_EQ(simulator.run_task(read_replica(child_address, kKey, child_lsn)), "unavailable");
  simulator.get_network().heal();
  simulator.run_for(2 * kFinalDelay);
  EXPECT_EQ(simulator.run_task(read_replica(child_address, kKey, child_lsn)), "corruption");
  wait_for_corruption("shard1");
}

TEST_F(ReadLeaseTest, OpenShardsShareTheirRequestsAndClosedShardsSendNone) {
  for (int index = 0; index < 20; ++index) {
    ASSERT_TRUE(simulator.run_task(
        client->create_database({.name = fmt::format("b{}", index), .shard_count = 4})));
  }
  const Counter& requests = get_counter("shard_read_lease_requests_total", "");
  simulator.run_for(3s);
  double previous_count = requests.Value();
  expect_pages_for(9900ms);
  // Two shard workers and three log workers, at most six times.
  EXPECT_GE(requests.Value() - previous_count, 2 * 3 * 4);
  EXPECT_LE(requests.Value() - previous_count, 2 * 3 * 6);
  simulator.run_for(2min);
  previous_count = requests.Value();
  simulator.run_for(2min);
  EXPECT_EQ(requests.Value(), previous_count);
  EXPECT_EQ(read_server("shard1"), "page");
}

}  // namespace
}  // namespace pagestore::simulation
