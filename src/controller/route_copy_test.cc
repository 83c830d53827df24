#include "controller/testing/cluster_fixture.h"

namespace pagestore {
namespace {

class RouteCopyTest : public ClusterFixture {
 protected:
  // other_ has opened the database before its shard gets a warm replica and the controllers end.
  void SetUp() override {
    options_.controller.warm_replica_reads_per_second = 1;
    start_cluster(3, 2);
    create_database(1);
    other_ = simulator_.run_task(client_.open_database(kName)).value();
    wait_until([&] {
      verify_pages();
      simulator_.run_for(200ms);
      return list_replica_names(1).size() == 2;
    });
    simulator_.run_for(2s);
    for (const char* name : {"c1", "c2"}) kill_node(name);
    ASSERT_EQ(count_known_replicas(), 1);
  }

  size_t count_known_replicas() { return other_->get_route().shards.front().replicas.size(); }
  void read_size() {
    EXPECT_SUCCESS(
        simulator_.run_task(other_->get_size(compute_.list_forks().front(), get_end_lsn())));
  }

  std::unique_ptr<Database> other_;
};

TEST_F(RouteCopyTest, OneReadFetchesNewerRouteFromItsServer) {
  read_size();
  simulator_.run_for(10ms);
  EXPECT_EQ(count_known_replicas(), 2);
}

TEST_F(RouteCopyTest, IdleClientFindsWarmReplicaThroughLogMembers) {
  kill_node(list_replica_names(1).front());
  const TimePoint start_time = simulator_.get_time();
  read_size();
  EXPECT_LT(simulator_.get_time() - start_time, 300ms);
}

}  // namespace
}  // namespace pagestore
