// A server is cut off while it loses a database, and until that controller has failed.
#include <gtest/gtest.h>

#include "client/client.h"
#include "protocol/controller_messages.h"
#include "protocol/log_messages.h"
#include "tests/simulation/simulated_server.h"

namespace pagestore::simulation {
namespace {

class MissedRemovalTest : public testing::Test {
 protected:
  MissedRemovalTest() {
    options.controller.deletion_grace_period = 1s;
    servers.emplace_back(simulator, "controller", NodeRole::kController, 1, options);
    for (const char* name : {"log1", "log2", "log3"}) {
      servers.emplace_back(simulator, name, NodeRole::kLogServer, 1, options);
    }
    servers.emplace_back(simulator, "shard1", NodeRole::kShardServer, 1, options);
    first_host_address = servers.back().get_address();
    client.emplace(runtime, *endpoint, ClientOptions{{servers.front().get_address()}});
    const auto database =
        simulator.run_task(client->create_database({.name = "a", .shard_count = 1}));
    database_id = database.value()->get_route().database_id;
    servers.emplace_back(simulator, "shard2", NodeRole::kShardServer, 1, options);
    simulator.run_for(20s);
    simulator.get_network().partition("controller", "shard1");
  }

  bool has_route(const Address& address) {
    const auto route = simulator.run_task(endpoint->call(address, GetRouteRequest{"a"}, 1s));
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

  Simulator simulator;
  ServerOptions options;
  std::list<SimulatedServer> servers;
  Runtime& runtime = simulator.add_node("client").get_runtime();
  std::unique_ptr<RpcEndpoint> endpoint = RpcEndpoint::create(runtime);
  std::optional<Client> client;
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
