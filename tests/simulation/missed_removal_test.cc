// A server is cut off while it loses a database, and until that controller has failed.
#include <gtest/gtest.h>

#include "client/client.h"
#include "protocol/controller_messages.h"
#include "protocol/log_messages.h"
#include "tests/simulation/small_cluster_fixture.h"

namespace pagestore::simulation {
namespace {

class MissedRemovalTest : public SmallClusterFixture {
 protected:
  MissedRemovalTest() {
    options.controller.deletion_grace_period = 1s;
    first_host_address = start_cluster("shard1").get_address();
    const auto database =
        simulator.run_task(client->create_database({.name = "a", .shard_count = 1}));
    database_id = database.value()->get_route().database_id;
    add_server("shard2", NodeRole::kShardServer);
    simulator.run_for(20s);
    simulator.get_network().partition("controller", "shard1");
  }

  bool has_route(const Address& address) {
    const auto route =
        simulator.run_task(endpoint->call(address, GetRouteRequest{"a", database_id}, 1s));
    EXPECT_TRUE(route || route.error().code == ErrorCode::kNotLeader);
    return route.has_value();
  }

  void expect_removal_after_controller_restart() {
    simulator.run_for(30s);
    ASSERT_TRUE(has_route(first_host_address));
    servers.front().crash(CrashKind::kProcessKill);
    simulator.get_network().unblock_link("controller", "shard1");
    simulator.get_network().unblock_link("shard1", "controller");
    servers.front().start();
    simulator.run_for(10s);
    EXPECT_FALSE(has_route(first_host_address));
  }

  DatabaseId database_id = DatabaseId::kNone;
  Address first_host_address;
};

TEST_F(MissedRemovalTest, WorkerDropsShardThatFailedOver) {
  expect_removal_after_controller_restart();
  EXPECT_TRUE(has_route(servers.back().get_address()));
}

TEST_F(MissedRemovalTest, WorkerDropsDeletedDatabase) {
  ASSERT_TRUE(simulator.run_task(client->call_controller(DeleteDatabaseRequest{database_id})));
  expect_removal_after_controller_restart();
}

TEST_F(MissedRemovalTest, LogWorkerDropsDeletedDatabase) {
  const auto has_log = [&] {
    const ReadLogRequest request{.database_id = database_id, .first_index = 1, .max_bytes = kKiB};
    return simulator.run_task(endpoint->call("log3:1", request, 1s)).has_value();
  };
  simulator.get_network().partition("controller", "log3");
  ASSERT_TRUE(simulator.run_task(client->call_controller(DeleteDatabaseRequest{database_id})));
  simulator.run_for(30s);
  ASSERT_TRUE(has_log());
  servers.front().crash(CrashKind::kProcessKill);
  simulator.get_network().unblock_link("controller", "log3");
  simulator.get_network().unblock_link("log3", "controller");
  servers.front().start();
  simulator.run_for(10s);
  EXPECT_FALSE(has_log());
}

}  // namespace
}  // namespace pagestore::simulation
