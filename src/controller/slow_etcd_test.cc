// The consecutive requests to etcd that a failover needs. Each takes kLatency of virtual time.
#include "controller/testing/cluster_fixture.h"

namespace pagestore {
namespace {

class SlowEtcdTest : public ClusterFixture {
 protected:
  static constexpr Duration kLatency = 120ms;

  SlowEtcdTest() {
    options_.log = {};
    options_.shard = {};
    start_cluster();
    create_database(3);
    simulator_.run_for(5s);
    verify_pages();
    simulator_.get_metadata_store_state().faults = {.min_latency = kLatency,
                                                    .max_latency = kLatency};
    simulator_.run_for(2s);
  }

  // detection_delay is the part of the operation that does not depend on etcd.
  double count_requests(absl::FunctionRef<void()> operation, Duration detection_delay) {
    const TimePoint start_time = simulator_.get_time();
    operation();
    const double count = (simulator_.get_time() - start_time - detection_delay) / (1.0 * kLatency);
    fmt::print("request_count={:.1f}\n", count);
    return count;
  }
};

TEST_F(SlowEtcdTest, AppendAfterLossOfLeader) {
  get_server(read_database().log.leader_name).get_node().pause();
  EXPECT_LE(count_requests([&] { append_log(); }, 400ms), 7);
}

TEST_F(SlowEtcdTest, ReadAfterLossOfPrimary) {
  get_server(list_replica_names(1).front()).get_node().pause();
  EXPECT_LE(count_requests([&] { verify_pages(); }, 2400ms), 5);
}

}  // namespace
}  // namespace pagestore
