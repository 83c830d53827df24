// A shard that catches up while a log follower answers probes, but completes no read of its disk.
#include "tests/simulation/small_cluster_fixture.h"
#include "tools/generator/compute.h"

namespace pagestore::simulation {
namespace {

using StalledCatchUpTest = SmallClusterFixture;

TEST_F(StalledCatchUpTest, ShardLeavesFollowerWhoseDiskIsStalled) {
  options.log.cache_bytes = 32 * kKiB;
  options.stream.max_leader_catch_up_bytes = 64 * kKiB;
  SimulatedServer& shard_server = start_cluster();
  const auto database =
      simulator.run_task(client->create_database({.name = "a", .shard_count = 1})).value();
  const auto writer = simulator.run_task(database->open_writer()).value();
  generator::Compute compute{{.page_count = 100, .mix = generator::kTpcbMix}};
  generator::Append append;
  for (int index = 0; index < 20; ++index) {
    append = compute.generate_nonempty_append(128 * kKiB, {.by_kind = {0, 1}});
    ASSERT_TRUE(simulator.run_task(writer->append(append.chunk)));
  }
  simulator.run_for(100ms);

  const LogPlacement log = database->get_route().log;
  const LogMember& follower = log.members[log.is_leader(log.members[0].location) ? 1 : 0];
  for (SimulatedServer& server : servers) {
    if (server.get_node().get_name() != follower.location.node_name) continue;
    server.get_node().get_disk().get_faults() = {.min_latency = 1h, .max_latency = 1h};
  }
  shard_server.crash(CrashKind::kProcessKill);
  shard_server.start();
  const PageKey key =
      append.probes.by_kind[static_cast<size_t>(generator::ProbeKind::kSkewedPage)].at(0).key;
  const auto page =
      simulator.run_task(database->get_page(key, append.end_lsn, {}, simulator.get_time() + 10s));
  EXPECT_TRUE(page) << to_string(page.error());
}

}  // namespace
}  // namespace pagestore::simulation
