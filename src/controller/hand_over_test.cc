// The controller's part of the stop of a server after SIGTERM.
#include "controller/testing/cluster_fixture.h"

namespace pagestore {
namespace {

class HandOverTest : public ClusterFixture {
 protected:
  HandOverTest() {
    start_cluster();
    create_database(1);
  }

  // Repeats the request as hand_over_or_exit does.
  Task<> request_stop(std::string name) {
    const ChangeServerRequest request{name, ServerAction::kHandOver};
    while (get_error_code(co_await endpoint_->call("c1:1", request, 5s)) == ErrorCode::kTimeout) {
    }
    stopped_names_.push_back(name);
  }

  std::string get_primary_name() { return read_database().shards.at(0).replicas.at(0).node_name; }

  // Returns the name of the server.
  std::string stop_primary() {
    const std::string name = get_primary_name();
    simulator_.run_task(request_stop(name));
    kill_node(name);
    return name;
  }

  // The process registers, and answers no ping, like one whose workers are loading their routes.
  void start_unresponsive(const std::string& name) {
    simulator_.get_network().partition("c1", name);
    get_server(name).start();
    simulator_.run_for(1s);
  }

  std::vector<std::string> stopped_names_;
};

TEST_F(HandOverTest, SimultaneousStopsOfLogServersKeepMajority) {
  for (const char* name : {"l1", "l2", "l3"}) tasks_.spawn(request_stop(name));
  for (size_t stopped_count = 1; stopped_count <= 3; ++stopped_count) {
    wait_until([&] { return stopped_names_.size() >= stopped_count; }, 3s);
    const std::string name = stopped_names_.at(stopped_count - 1);
    kill_node(name);
    simulator_.run_for(3s);
    ASSERT_EQ(stopped_names_.size(), stopped_count);
    verify_pages();
    get_server(name).start();
  }
}

TEST_F(HandOverTest, StopWaitsForRecoveryOfPeerThatIsUp) {
  for (const char* name : {"l2", "l3"}) simulator_.get_network().partition("l1", name);
  kill_node("l1");
  get_server("l1").start();
  simulator_.run_for(2s);
  tasks_.spawn(request_stop("l2"));
  simulator_.run_for(5s);
  EXPECT_TRUE(stopped_names_.empty());
  simulator_.get_network().heal();
  wait_until([&] { return !stopped_names_.empty(); }, 8s);
}

TEST_F(HandOverTest, StopProceedsAfterTimeoutIfPeerStaysDown) {
  const std::string leader_name = read_database().log.leader_name;
  kill_node(leader_name == "l1" ? "l2" : "l1");
  tasks_.spawn(request_stop(leader_name));
  wait_until([&] { return !stopped_names_.empty(); }, 20s);
  EXPECT_NE(read_database().log.leader_name, leader_name);
}

TEST_F(HandOverTest, ShardServerKeepsItsShardsDuringSlowPlannedRestart) {
  const std::string name = stop_primary();
  start_unresponsive(name);
  simulator_.run_for(6s);
  simulator_.get_network().heal();
  verify_pages();
  simulator_.run_for(5s);
  EXPECT_EQ(get_primary_name(), name);

  get_server(name).get_node().pause();
  wait_until([&] { return get_primary_name() != name; }, 4s);
}

TEST_F(HandOverTest, ShardServerThatHangsInPlannedRestartLosesItsShards) {
  const std::string name = stop_primary();
  start_unresponsive(name);
  wait_until([&] { return get_primary_name() != name; }, 9500ms);
}

TEST_F(HandOverTest, ShardServerThatCrashesInPlannedRestartLosesItsShards) {
  const std::string name = stop_primary();
  start_unresponsive(name);
  kill_node(name);
  simulator_.get_network().heal();
  wait_until([&] { return get_primary_name() != name; }, 3500ms);
}

TEST_F(HandOverTest, ShardServerThatStaysDownLosesItsShards) {
  const std::string name = stop_primary();
  wait_until([&] { return get_primary_name() != name; }, 2500ms);
}

}  // namespace
}  // namespace pagestore
