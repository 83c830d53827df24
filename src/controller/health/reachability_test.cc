#include "controller/testing/cluster_fixture.h"

namespace pagestore {
namespace {

class ReachabilityTest : public ClusterFixture {
 protected:
  void SetUp() override {
    start_cluster();
    create_database(3);
  }

  // prefix is 'l' for the log servers, and 's' for the shard servers.
  void partition_role(const std::string& controller_name, char prefix) {
    for (int number = 1; number <= 3; ++number) {
      simulator_.get_network().partition(controller_name, fmt::format("{}{}", prefix, number));
    }
  }
  void expect_stable_term(uint64_t term) {
    simulator_.run_for(60s);
    EXPECT_EQ(read_record<TermRecord>(kTermKey).record.term, term);
  }
};

TEST_F(ReachabilityTest, ControllerWithoutLogServersIsReplaced) {
  partition_role("c1", 'l');
  simulator_.get_network().partition("c1", "c2");
  EXPECT_LT(wait_until([&] { return is_controller_active("c2"); }), 10s);
  kill_node(read_database().log.leader_name);
  verify_pages();
  expect_stable_term(2);
}

TEST_F(ReachabilityTest, ControllerWithoutShardServersIsReplaced) {
  partition_role("c1", 's');
  EXPECT_LT(wait_until([&] { return is_controller_active("c2"); }), 10s);
  kill_node(list_replica_names(1).front());
  verify_pages();
  expect_stable_term(2);
}

TEST_F(ReachabilityTest, StandbyThatLacksAnotherDependencyStaysPassive) {
  partition_role("c1", 's');
  partition_role("c2", 'l');
  expect_stable_term(1);
}

TEST_F(ReachabilityTest, CommonOutageAndItsEndChangeNoTerm) {
  ServiceFaults& faults = simulator_.get_object_store_state().faults;
  faults.is_unavailable = true;
  expect_stable_term(1);
  for (const char* name : {"s1", "s2", "s3"}) kill_node(name);
  expect_stable_term(1);
  faults.is_unavailable = false;
  expect_stable_term(1);
}

}  // namespace
}  // namespace pagestore
