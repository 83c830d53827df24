// The base of the scripted tests, which run servers of one worker each.
#pragma once

#include <gtest/gtest.h>

#include <list>

#include "client/client.h"
#include "tests/simulation/simulated_server.h"

namespace pagestore::simulation {

class SmallClusterFixture : public testing::Test {
 protected:
  SmallClusterFixture() = default;
  explicit SmallClusterFixture(uint64_t seed) : simulator(seed) {}

  SimulatedServer& add_server(const char* name, NodeRole role) {
    return servers.emplace_back(simulator, name, role, 1, options);
  }

  // Adds "controller", "log1" to "log3" and one shard server, which it returns. Creates `client`.
  SimulatedServer& start_cluster(const char* shard_server_name = "shard") {
    const SimulatedServer& controller = add_server("controller", NodeRole::kController);
    for (const char* name : {"log1", "log2", "log3"}) add_server(name, NodeRole::kLogServer);
    SimulatedServer& shard_server = add_server(shard_server_name, NodeRole::kShardServer);
    client.emplace(runtime, *endpoint, ClientOptions{{controller.get_address()}});
    return shard_server;
  }

  // For tests that expect the first database ID. A creation that precedes the registration of the
  // servers is repeated with the next ID.
  void wait_for_registrations() { simulator.run_for(500ms); }

  Simulator simulator;
  ServerOptions options;
  std::list<SimulatedServer> servers;
  Runtime& runtime = simulator.add_node("client").get_runtime();
  std::unique_ptr<RpcEndpoint> endpoint = RpcEndpoint::create(runtime);
  std::optional<Client> client;
};

}  // namespace pagestore::simulation
