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

  std::vector<std::string> list_follower_names() {
    std::vector<std::string> names = list_member_names();
    std::erase(names, read_database().log.leader_name);
    return names;
  }

  Duration measure_append() {
    const TimePoint start_time = simulator_.get_time();
    append_log();
    return simulator_.get_time() - start_time;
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

TEST_F(SlowDiskTest, FollowerWithStalledDiskIsReplacedWhileCommitsContinue) {
  add_server("l4", NodeRole::kLogServer, options_);
  const std::string name = list_follower_names().front();
  set_disk_latency(name, 1h, 1h);
  const TimePoint deadline =
      simulator_.get_time() + options_.controller.log_replacement_delay + 30s;
  while (simulator_.get_time() < deadline) {
    ASSERT_LT(measure_append(), 100ms);
    simulator_.run_for(1s);
  }
  EXPECT_THAT(list_member_names(), testing::Not(testing::Contains(name)));
  EXPECT_TRUE(read_database().log.leaving_members.empty());
  kill_node(read_database().log.leader_name);
  verify_pages();
}

TEST_F(SlowDiskTest, LeaderWithStalledDiskIsReplaced) {
  const std::string name = read_database().log.leader_name;
  set_disk_latency(name, 1h, 1h);
  const uint64_t epoch = read_database().log.epoch;
  for (int count = 0; count < 150; ++count) {
    ASSERT_LT(measure_append() / 1ms, 1000);
    simulator_.run_for(100ms);
  }
  EXPECT_EQ(read_database().log.epoch, epoch + 1);
  EXPECT_NE(read_database().log.leader_name, name);
  verify_pages();
}

// The followers have answered a probe before the cut-off, and the controller reaches all servers.
TEST_F(SlowDiskTest, LeaderIsReplacedIfCutOffWhileFollowersSync) {
  for (const bool blocks_replies : {false, true}) {
    const std::string leader_name = read_database().log.leader_name;
    const std::vector<std::string> follower_names = list_follower_names();
    for (const std::string& name : follower_names) set_disk_latency(name, 600ms, 600ms);
    const TimePoint start_time = simulator_.get_time();
    auto append = writer_->append(compute_.generate_nonempty_append(kKiB).chunk);
    simulator_.run_for(400ms);
    for (const std::string& name : follower_names) {
      set_disk_latency(name, 100us, 100us);
      blocks_replies ? simulator_.get_network().block_link(name, leader_name)
                     : simulator_.get_network().block_link(leader_name, name);
    }
    EXPECT_SUCCESS(simulator_.run_task(std::move(append)));
    append_log();
    EXPECT_LT((simulator_.get_time() - start_time) / 1ms, 5000);
    EXPECT_NE(read_database().log.leader_name, leader_name);
    simulator_.get_network().heal();
    simulator_.run_for(30s);
    verify_pages();
  }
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
