#include "shard/ingest/source_selector.h"

#include <gtest/gtest.h>

#include "simulation/simulator.h"

namespace pagestore {
namespace {

template <typename Response>
Task<Result<Response>> reply_with(Response response) {
  co_return response;
}

// The stream is live at a follower, and the leader refuses each subscription.
Task<> count_returns_to_leader(Runtime& runtime, StreamChannels& channels,
                               const HostedDatabase& database, size_t& return_count) {
  SourceSelector selector(runtime, channels, database, [] {
    return SourceSelector::StreamState{.index = 1, .is_live = true, .has_waiting_reads = true};
  });
  for (;; ++return_count) {
    co_await selector.wait_for_better_source("follower:1");
    selector.record_failure("leader:1");
  }
}

TEST(SourceSelectorTest, StreamsReturnToRefusingLeaderAtRateOfProbes) {
  Simulator simulator;
  DatabaseRoute route;
  route.log.leader_name = "leader";
  std::vector<std::unique_ptr<RpcEndpoint>> servers;
  TaskGroup handlers;
  for (const std::string name : {"leader", "follower"}) {
    RpcEndpoint& server =
        *servers.emplace_back(RpcEndpoint::create(simulator.add_node(name).get_runtime()));
    route.log.members.push_back({{name, 0, server.listen(name + ":1").value()}});
    server.handle_request<ProbeStreamRequest>(handlers, [name](auto, const auto&) {
      return reply_with<uint64_t>(name == "leader" ? 0 : 1);
    });
  }
  Runtime& runtime = simulator.add_node("shard").get_runtime();
  const auto endpoint = RpcEndpoint::create(runtime);
  SimulatedNode& node = simulator.add_node("services");
  const WorkerContext context{runtime, *endpoint, node.get_metadata_store(),
                              node.get_object_store()};
  const HostedDatabase database(context, route);
  StreamChannels channels(runtime, *endpoint, [](const Address&, const RpcChannel&) {});
  size_t return_count = 0;
  TaskGroup streams;
  for (int index = 0; index < 1000; ++index) {
    streams.spawn(count_returns_to_leader(runtime, channels, database, return_count));
  }
  simulator.run_for(2s);
  EXPECT_GT(return_count, 0);
  EXPECT_LE(return_count, 128 + 2 * 250);
}

}  // namespace
}  // namespace pagestore
