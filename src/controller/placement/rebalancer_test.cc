#include "controller/testing/cluster_fixture.h"

namespace pagestore {
namespace {

class RebalancerTest : public ClusterFixture {
 protected:
  RebalancerTest() { options_.controller.rebalance_delay = 10s; }

  void create_idle_databases(int count) {
    for (int index = 0; index < count; ++index) {
      EXPECT_SUCCESS(call_controller(CreateDatabaseRequest{1, fmt::format("d{}", index), 4}));
    }
  }

  // Returns the difference between the highest and lowest count of the servers that are up.
  uint64_t measure_spread(NodeRole role, uint64_t ServerSummary::* count) {
    std::set<uint64_t> counts;
    const std::vector<ServerSummary> servers = *call_controller(ListServersRequest{});
    for (const ServerSummary& server : servers) {
      if (server.role == to_string(role) && server.is_up) counts.insert(server.*count);
    }
    return *counts.rbegin() - *counts.begin();
  }

  void verify_pages_for(Duration duration) {
    for (int count = 0; count < duration / 500ms; ++count) {
      verify_pages();
      simulator_.run_for(500ms);
    }
  }

  std::vector<std::string> list_primary_names() {
    const std::vector<ShardRecord> shards = read_database().shards;
    std::vector<std::string> names;
    names.reserve(shards.size());
    for (const ShardRecord& shard : shards) names.push_back(shard.replicas.front().node_name);
    return names;
  }

  void restart_after_failover(const std::string& name) {
    kill_node(name);
    simulator_.run_for(5s);
    get_server(name).start();
  }

  // Appends and verifies for 40 s, and then expects even counts and no further change.
  void expect_rebalancing() {
    verify_pages_for(40s);
    EXPECT_LE(measure_spread(NodeRole::kShardServer, &ServerSummary::replica_count), 1);
    EXPECT_LE(measure_spread(NodeRole::kLogServer, &ServerSummary::replica_count), 1);
    EXPECT_LE(measure_spread(NodeRole::kLogServer, &ServerSummary::leader_count), 1);
    const auto servers = encode(*call_controller(ListServersRequest{}));
    simulator_.run_for(30s);
    EXPECT_EQ(encode(*call_controller(ListServersRequest{})), servers);
  }

  void add_server_in_zone(const std::string& name, NodeRole role, const std::string& zone) {
    simulation::ServerOptions& options = options_by_zone_.try_emplace(zone, options_).first->second;
    options.zone = zone;
    add_server(name, role, options);
  }

  void TearDown() override { servers_.clear(); }

  std::map<std::string, simulation::ServerOptions> options_by_zone_;
};

TEST_F(RebalancerTest, JoiningServersGetTheirShareAlthoughControllerDies) {
  start_cluster(3, 2);
  create_database(4);
  create_idle_databases(23);
  simulator_.run_for(15s);
  add_server("l4", NodeRole::kLogServer, options_);
  add_server("s3", NodeRole::kShardServer, options_);
  simulator_.run_for(9s);
  EXPECT_EQ(measure_spread(NodeRole::kShardServer, &ServerSummary::replica_count), 48);
  wait_until(
      [&] { return measure_spread(NodeRole::kShardServer, &ServerSummary::replica_count) < 48; });
  kill_node("c1");
  expect_rebalancing();
}

TEST_F(RebalancerTest, ReturningServersRegainShardsAndLeaderships) {
  start_cluster(3, 3);
  create_database(4);
  create_idle_databases(23);
  for (const char* name : {"l1", "s1"}) kill_node(name);
  simulator_.run_for(5s);
  for (const char* name : {"l1", "s1"}) get_server(name).start();
  simulator_.run_for(2s);
  EXPECT_EQ(measure_spread(NodeRole::kLogServer, &ServerSummary::leader_count), 12);
  expect_rebalancing();
}

TEST_F(RebalancerTest, OneMigrationOfOperatorIsNotUndone) {
  start_cluster(3, 4);
  create_database(8);
  const std::string source_name = list_replica_names(1).front();
  EXPECT_SUCCESS(call_controller(MigrateShardRequest{get_database_id(), ShardId{1}, source_name}));
  simulator_.run_for(30s);
  EXPECT_EQ(measure_spread(NodeRole::kShardServer, &ServerSummary::replica_count), 2);
}

TEST_F(RebalancerTest, ShardsWithReadsReturnAfterFailoverAndAfterDrain) {
  start_cluster(3, 2);
  create_database(3);
  const std::vector<std::string> names = list_primary_names();
  const std::string name = std::ranges::count(names, "s1") == 1 ? "s1" : "s2";
  restart_after_failover(name);
  ASSERT_NE(list_primary_names(), names);
  verify_pages_for(30s);
  EXPECT_EQ(list_primary_names(), names);
  EXPECT_SUCCESS(call_controller(ChangeServerRequest{name, ServerAction::kDrain}));
  wait_until(
      [&] { return measure_spread(NodeRole::kShardServer, &ServerSummary::replica_count) == 3; });
  EXPECT_SUCCESS(call_controller(ChangeServerRequest{name, ServerAction::kUndrain}));
  verify_pages_for(30s);
  EXPECT_EQ(list_primary_names(), names);
}

TEST_F(RebalancerTest, ChildOfSplitReturnsAfterTakeover) {
  start_cluster(3, 2);
  create_database(2);
  const std::string name = list_primary_names().front();
  kill_node(name);
  simulator_.run_for(5s);
  EXPECT_SUCCESS(simulator_.run_task(client_.split_shard({.name = kName, .shard_id = ShardId{1}})));
  kill_node("c1");
  simulator_.run_for(5s);
  get_server(name).start();
  verify_pages_for(30s);
  EXPECT_THAT((std::array{list_replica_names(3).front(), list_replica_names(4).front()}),
              testing::Contains(name));
}

TEST_F(RebalancerTest, ShardReturnsWhenItsReadsStartLongAfterTheRestart) {
  start_cluster(3, 2);
  create_database(2);
  const std::vector<std::string> names = list_primary_names();
  restart_after_failover(names[0]);
  simulator_.run_for(1min);
  ASSERT_NE(list_primary_names(), names);
  verify_pages_for(10s);
  EXPECT_EQ(list_primary_names(), names);
  EXPECT_EQ(*read_database().shards.front().former_primary_name, "");
}

TEST_F(RebalancerTest, ShardReturnsOnlyAfterItsServerReachesTheLogAgain) {
  start_cluster(3, 2);
  create_database(2);
  const std::vector<std::string> names = list_primary_names();
  for (const char* name : {"l1", "l2", "l3"}) simulator_.get_network().partition(names[0], name);
  simulator_.run_for(5s);
  verify_pages_for(10s);
  for (int count = 0; count < 60; ++count) {
    verify_pages_for(500ms);
    ASSERT_THAT(list_replica_names(1), testing::ElementsAre(names[1]));
  }
  simulator_.get_network().heal();
  verify_pages_for(20s);
  EXPECT_EQ(list_primary_names(), names);
}

TEST_F(RebalancerTest, EachRepeatedDegradationDoublesTheReturnDelay) {
  start_cluster(3, 2);
  create_database(2);
  verify_pages_for(15s);
  const std::vector<std::string> names = list_primary_names();
  const auto wait_for_primary = [&](const std::string& name) {
    return wait_until([&] {
      verify_pages_for(500ms);
      return list_replica_names(1) == std::vector{name};
    });
  };
  for (const Duration expected_delay : {10s, 20s, 40s}) {
    simulator_.get_network().partition(names[0], kObjectStoreHost);
    wait_for_primary(names[1]);
    simulator_.get_network().heal();
    const Duration delay = wait_for_primary(names[0]);
    EXPECT_GE(delay / 1ms, expected_delay / 1ms);
    EXPECT_LT(delay / 1ms, (expected_delay + 10s) / 1ms);
  }
}

TEST_F(RebalancerTest, ShardDoesNotReturnWhileItsServerPausesRepeatedly) {
  start_cluster(3, 2);
  create_database(2);
  verify_pages_for(15s);
  const std::vector<std::string> names = list_primary_names();
  for (int count = 0; count < 6; ++count) {
    get_server(names[0]).get_node().pause();
    simulator_.run_for(5s);
    get_server(names[0]).get_node().resume();
    verify_pages_for(7s);
    ASSERT_EQ(list_primary_names().front(), names[1]);
  }
  verify_pages_for(15s);
  EXPECT_EQ(list_primary_names(), names);
}

TEST_F(RebalancerTest, OnlyShardWithReadsDoesNotReturn) {
  start_cluster(3, 2);
  create_database(1);
  restart_after_failover(list_primary_names().front());
  const std::vector<std::string> names = list_primary_names();
  verify_pages_for(30s);
  EXPECT_EQ(list_primary_names(), names);
}

TEST_F(RebalancerTest, ShardThatOperatorHasMigratedDoesNotReturn) {
  start_cluster(3, 3);
  create_database(2);
  const std::vector<std::string> names = list_primary_names();
  restart_after_failover(names[0]);
  EXPECT_SUCCESS(call_controller(
      MigrateShardRequest{get_database_id(), ShardId{1}, list_primary_names()[0], names[1]}));
  verify_pages_for(30s);
  EXPECT_THAT(list_primary_names(), testing::Each(names[1]));
}

TEST_F(RebalancerTest, ReplicasSpreadToZoneThatJoins) {
  options_.controller.warm_replica_reads_per_second = 1;
  options_.zone = "a";
  start_cluster(3, 2);
  create_database(1);
  wait_until([&] {
    verify_pages();
    simulator_.run_for(200ms);
    return list_replica_names(1).size() == 2;
  });
  add_server_in_zone("l4", NodeRole::kLogServer, "b");
  add_server_in_zone("l5", NodeRole::kLogServer, "c");
  add_server_in_zone("s3", NodeRole::kShardServer, "b");
  simulator_.run_for(30s);
  EXPECT_THAT(list_member_names(), testing::IsSupersetOf({"l4", "l5"}));
  EXPECT_THAT(read_database().log.leaving_members, testing::IsEmpty());
  EXPECT_THAT(list_replica_names(1), testing::Contains("s3"));
  verify_pages();
}

}  // namespace
}  // namespace pagestore
