// A scrub does not succeed while no log worker verifies an archive.
#include <gmock/gmock.h>

#include "client/cluster_scrub.h"
#include "tests/simulation/small_cluster_fixture.h"

namespace pagestore::simulation {
namespace {

class ScrubCoverageTest : public SmallClusterFixture {
 protected:
  std::string collect_scrub_errors() {
    const auto results =
        simulator.run_task(scrub_cluster(runtime, *endpoint, *client, {.starts_pass = true}));
    std::string errors;
    for (const auto& [worker, report] : results.value()) errors += report.value().error;
    return errors;
  }
};

TEST_F(ScrubCoverageTest, LogWhoseRestartedLeaderIsNotAppointedFailsTheScrub) {
  start_cluster();
  ASSERT_TRUE(simulator.run_task(client->create_database({.name = "database", .shard_count = 1})));
  simulator.run_for(2s);
  EXPECT_EQ(collect_scrub_errors(), "");

  for (SimulatedServer& server : servers) {
    if (server.get_role() != NodeRole::kLogServer) continue;
    simulator.get_network().partition("controller", server.get_node().get_name());
    server.crash(CrashKind::kProcessKill);
    server.start();
  }
  simulator.run_for(2s);
  EXPECT_THAT(collect_scrub_errors(), testing::HasSubstr("is not attached or led there"));

  simulator.get_network().heal();
  simulator.run_for(10s);
  EXPECT_EQ(collect_scrub_errors(), "");
}

}  // namespace
}  // namespace pagestore::simulation
