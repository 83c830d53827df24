#include "controller/testing/load_fixture.h"

namespace pagestore {
namespace {

class SlowDiskTest : public ClusterFixture {
 protected:
  void SetUp() override {
    options_.log = {};  // The production timeouts.
    options_.controller.rebalance_delay = 10s;
    start_cluster(3, 2);
    create_database(2);
    simulator_.run_for(15s);
  }

  void set_disk_latency(const std::string& name, Duration min_latency, Duration max_latency) {
    get_server(name).get_node().get_disk().get_faults() = {min_latency, max_latency};
  }

  // Appends every 100 ms. Returns the number of elections.
  uint64_t append_for(Duration duration) {
    const uint64_t epoch = read_database().log.epoch;
    const TimePoint end_time = simulator_.get_time() + duration;
    while (simulator_.get_time() < end_time) {
      append_log();
      simulator_.run_for(100ms);
    }
    return read_database().log.epoch - epoch;
  }
};

TEST_F(SlowDiskTest, LeaderIsReplacedOnce) {
  const std::string name = read_database().log.leader_name;
  set_disk_latency(name, 1s, 1s);
  EXPECT_EQ(append_for(2s), 1);
  EXPECT_NE(read_database().log.leader_name, name);
  EXPECT_EQ(append_for(40s), 0);
  verify_pages();
}

TEST_F(SlowDiskTest, LeaderStaysIfAllDisksAreSlow) {
  for (const char* name : {"l1", "l2", "l3"}) set_disk_latency(name, 100ms, 300ms);
  EXPECT_EQ(append_for(3min), 0);
}

TEST_F(SlowDiskTest, LeaderStaysIfAllDisksAreSlowerThanThePeerTimeout) {
  for (const char* name : {"l1", "l2", "l3"}) set_disk_latency(name, 300ms, 1500ms);
  const uint64_t epoch = read_database().log.epoch;
  for (int count = 0; count < 200; ++count) {
    ASSERT_TRUE(
        simulator_.run_task(writer_->append(compute_.generate_nonempty_append(kKiB).chunk)));
    ASSERT_EQ(read_database().log.epoch, epoch);
  }
}

TEST_F(SlowDiskTest, LeaderStaysIfOneFollowerIsSlowToo) {
  const std::string name = read_database().log.leader_name;
  set_disk_latency(name == "l1" ? "l2" : "l1", 1200ms, 1200ms);
  EXPECT_EQ(append_for(5s), 0);
  set_disk_latency(name, 1200ms, 1200ms);
  EXPECT_EQ(append_for(30s), 0);
}

class FailoverReserveTest : public LoadFixture {
 protected:
  FailoverReserveTest() {
    shard_worker_count_ = 1;
    options_.controller.warm_replica_reads_per_second = 50;
  }

  // Returns the highest number of replicas on one server.
  int count_max_replicas() {
    std::map<std::string, int> counts;
    int max_count = 0;
    for (const DatabaseRecord database = read_database();
         const ShardRecord& shard : database.shards) {
      for (const WorkerId& replica : shard.replicas) {
        max_count = std::max(max_count, ++counts[replica.node_name]);
      }
    }
    return max_count;
  }
};

TEST_F(FailoverReserveTest, WarmReplicasMoveToWorkerThatCanTakeTheirReads) {
  start_cluster(3, 2);
  create_database(3);
  // A worker can serve two of these shards.
  for (const uint32_t shard_id : {1, 2, 3}) start_reads(list_keys(shard_id, 16), 0.36);
  run_for(30s);
  ASSERT_EQ(count_max_replicas(), 3);
  add_server("s3", NodeRole::kShardServer, options_);
  run_until([&] { return count_max_replicas() == 2; });
  const Buffer shards = encode(read_database().shards);
  run_for(40s);
  EXPECT_EQ(encode(read_database().shards), shards);
}

}  // namespace
}  // namespace pagestore
