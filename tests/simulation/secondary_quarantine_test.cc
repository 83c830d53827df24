// The primary has failed a page by evidence that its secondary lacks.
#include <gtest/gtest.h>

#include "postgres/wal_test_support.h"
#include "protocol/audit_messages.h"
#include "tests/simulation/small_cluster_fixture.h"

namespace pagestore::simulation {
namespace {

constexpr PageKey kKey{postgres::test_support::kRelation, Fork::kMain, 0};

class SecondaryQuarantineTest : public SmallClusterFixture {
 protected:
  void SetUp() override {
    options.controller.warm_replica_reads_per_second = 1;
    start_cluster("shard1");
    add_server("shard2", NodeRole::kShardServer);
    database = simulator.run_task(client->create_database({.name = "a", .shard_count = 1})).value();
    const auto writer = simulator.run_task(database->open_writer()).value();
    postgres::WalWriter wal_writer;
    const Lsn start_lsn = wal_writer.get_cursor().end_lsn;
    append_record(wal_writer, postgres::test_support::make_insert(0, 1, "row"));
    lsn = simulator.run_task(writer->append(WalChunk{start_lsn, wal_writer.take_chunk()})).value();
    for (int read_count = 0; read_count < 100; ++read_count) {
      ASSERT_TRUE(simulator.run_task(database->get_page(kKey, lsn)));
      simulator.run_for(100ms);
    }
    database->get_route_cache().update_route(
        simulator.run_task(client->call_controller(GetRouteRequest{"a"})).value());
    const std::vector<WorkerLocation>& replicas = database->get_route().shards.front().replicas;
    ASSERT_EQ(replicas.size(), 2);
    primary = replicas[0];
    secondary = replicas[1];
  }

  void report_failure_to_primary() {
    const ReportAuditFindingRequest report{
        database->get_route().database_id, ShardId{1}, {kKey, lsn, lsn}};
    ASSERT_TRUE(simulator.run_task(endpoint->call(primary.address, report, 5s)));
  }

  // Without a controller, the replicas keep their roles.
  void end_log_streams() {
    for (SimulatedServer& server : servers) {
      if (server.get_role() != NodeRole::kShardServer) server.crash(CrashKind::kProcessKill);
    }
    simulator.run_for(2s);
  }

  bool is_served_by_secondary() {
    const DatabaseRoute& route = database->get_route();
    const GetPagesRequest request{
        {route.database_id, ShardId{1}, route.map.shards.front().range, route.map.version, lsn},
        {kKey}};
    const auto response = simulator.run_task(endpoint->call(secondary.address, request, 5s));
    return response && std::holds_alternative<PageReply>(
                           std::get<std::vector<KeyResult<PageReply>>>(*response).front());
  }

  std::unique_ptr<Database> database;
  Lsn lsn;
  WorkerLocation primary;
  WorkerLocation secondary;
};

TEST_F(SecondaryQuarantineTest, RefusalFollowsTheDelayedDeliveryOfTheFailure) {
  NetworkFabric& network = simulator.get_network();
  network.block_link(primary.node_name, secondary.node_name);
  Timer timer(runtime);
  timer.start(100ms, [&] { network.heal(); });
  report_failure_to_primary();
  ASSERT_FALSE(simulator.run_task(database->get_page_from_shard(ShardId{1}, kKey, lsn)));
  EXPECT_FALSE(is_served_by_secondary());
}

TEST_F(SecondaryQuarantineTest, SecondaryWithoutItsLogServesOnlyWhatItsPrimaryConfirms) {
  end_log_streams();
  EXPECT_TRUE(is_served_by_secondary());
  simulator.get_network().partition(primary.node_name, secondary.node_name);
  report_failure_to_primary();
  EXPECT_FALSE(is_served_by_secondary());
}

TEST_F(SecondaryQuarantineTest, SecondaryWithOneLogReplicaNeedsNoPrimary) {
  for (SimulatedServer& server : servers) {
    if (server.get_name() != "log3" && server.get_name() != secondary.node_name) {
      server.crash(CrashKind::kProcessKill);
    }
  }
  simulator.run_for(5s);
  EXPECT_TRUE(is_served_by_secondary());
}

TEST_F(SecondaryQuarantineTest, RefusalOfALaggingLogReplicaExpires) {
  NetworkFabric& network = simulator.get_network();
  const std::string follower_name =
      database->get_route().find_log_leader()->location.node_name == "log3" ? "log2" : "log3";
  for (const char* name : {"log1", "log2", "log3"}) {
    if (name != follower_name) network.partition(name, follower_name);
  }
  ASSERT_TRUE(simulator.run_task(database->open_writer()));  // Commits an entry.
  simulator.run_for(200ms);
  const auto crash_servers = [&](bool is_follower) {
    for (SimulatedServer& server : servers) {
      if (server.get_role() != NodeRole::kShardServer &&
          (server.get_name() == follower_name) == is_follower) {
        server.crash(CrashKind::kProcessKill);
      }
    }
    simulator.run_for(2s);
  };
  crash_servers(/*is_follower=*/false);
  network.partition(primary.node_name, secondary.node_name);
  network.partition(primary.node_name, follower_name);
  for (const char* name : {"log1", "log2", "log3"}) {
    if (name != follower_name) network.partition(name, secondary.node_name);
  }
  for (int read_count = 0; read_count < 300; ++read_count) {
    ASSERT_TRUE(is_served_by_secondary()) << "read_count=" << read_count;
    simulator.run_for(100ms);
  }
  network.heal();  // The hosts of the dead log servers refuse connections again.
  network.partition(primary.node_name, secondary.node_name);
  crash_servers(/*is_follower=*/true);
  report_failure_to_primary();
  EXPECT_FALSE(is_served_by_secondary());
}

}  // namespace
}  // namespace pagestore::simulation
