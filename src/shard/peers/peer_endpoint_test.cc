#include "shard/peers/peer_endpoint.h"

#include <gtest/gtest.h>

#include "shard/peers/request_relay.h"
#include "simulation/simulator.h"

namespace pagestore {
namespace {

DatabaseRoute make_route(std::initializer_list<std::string> log_names) {
  DatabaseRoute route;
  for (const std::string& name : log_names) route.log.members.push_back({{name, 0, name + ":1"}});
  route.shards.push_back({.shard_id = ShardId{1}, .replicas = {{"peer", 0, "peer:1"}}});
  // The name of the test's node is empty.
  route.shards.push_back({.shard_id = ShardId{2}, .replicas = {{"", 0, "shard:1"}}});
  return route;
}

TEST(PeerEndpointTest, FormerLogServersDoNotDelayARelay) {
  Simulator simulator;
  auto& network = simulator.get_network();
  auto& node = simulator.add_node("shard");
  const auto endpoint = RpcEndpoint::create(node.get_runtime());
  const WorkerContext context{node.get_runtime(), *endpoint, node.get_metadata_store(),
                              node.get_object_store()};
  std::vector<std::unique_ptr<RpcEndpoint>> endpoints;
  std::vector<std::unique_ptr<RequestRelay>> relays;
  for (const std::string name : {"peer", "log4", "log5", "log6"}) {
    Runtime& runtime = simulator.add_node(name).get_runtime();
    endpoints.push_back(RpcEndpoint::create(runtime));
    ASSERT_TRUE(endpoints.back()->listen(name + ":1"));
    relays.push_back(std::make_unique<RequestRelay>(runtime, *endpoints.back()));
  }
  for (const char* name : {"log1", "log2", "log3"}) simulator.add_node(name);
  PeerEndpoint peer_endpoint(context);
  peer_endpoint.apply_route(make_route({"log1", "log2", "log3"}));
  peer_endpoint.apply_route(make_route({"log4", "log5", "log6"}));
  const auto probe_peer = [&] {
    return simulator.run_task(send_padded_probe(peer_endpoint.get_channel("peer:1"), 0, 1s));
  };

  for (int fault_count = 0; fault_count < 6; ++fault_count) {
    for (const char* name : {"peer", "log1", "log2", "log3"}) network.partition("shard", name);
    ASSERT_FALSE(probe_peer());
    ASSERT_TRUE(probe_peer()) << "fault_count=" << fault_count;
    network.heal();
    simulator.run_for(10s);
  }

  // The former servers also delay no relay after the current ones have failed once.
  const std::array current_names{"log4", "log5", "log6"};
  for (const char* name : {"peer", "log1", "log2", "log3"}) network.partition("shard", name);
  for (const char* name : current_names) network.partition("shard", name);
  for (int count = 0; count < 4; ++count) ASSERT_FALSE(probe_peer());
  network.heal();
  for (const char* name : {"peer", "log1", "log2", "log3"}) network.partition("shard", name);
  EXPECT_TRUE(probe_peer() || probe_peer());
}

}  // namespace
}  // namespace pagestore
