// Faults that overlap a change of a shard's replicas. Times are virtual.
#include <gtest/gtest-spi.h>

#include "base/metrics.h"
#include "base/version.h"
#include "controller/testing/cluster_fixture.h"
#include "tests/hooks/hooks.h"

namespace pagestore {
namespace {

class ReplicaChangeTest : public ClusterFixture {
 protected:
  ReplicaChangeTest() {
    options_.log = {};
    options_.shard = {};
    options_.controller.warm_replica_reads_per_second = 0;
  }

  void append_bytes(size_t byte_count) {
    for (const Lsn end_lsn = get_end_lsn() + byte_count; get_end_lsn() < end_lsn;) append_log();
  }

  void flush_primary() {
    const DatabaseRoute route = call_controller(GetRouteRequest{kName}).value();
    const FlushShardRequest request{get_database_id(), ShardId{1}};
    EXPECT_SUCCESS(
        simulator_.run_task(endpoint_->call(route.shards[0].replicas[0].address, request, 5s)));
  }

  // Returns the duration of a read after the restarts of the secondary and then of the primary.
  Duration restart_both_replicas(bool is_flush_slow) {
    options_.controller.warm_replica_reads_per_second = 20;
    options_.shard.storage.max_unflushed_log_bytes = 4 * kMiB;
    options_.stream.max_queued_bytes = kMiB;
    options_.stream.catch_up_step_bytes = 8 * kKiB;
    start_cluster();
    create_database(1);
    wait_until([&] {
      verify_pages();
      return list_replica_names(1).size() == 2;
    });
    simulator_.run_for(5s);
    const std::vector<std::string> names = list_replica_names(1);
    std::optional<ScopedTestHook> hold("hold.storage.flush");
    append_bytes(3 * kMiB);
    kill_node(names[1]);
    get_server(names[1]).start();
    if (!is_flush_slow) hold.reset();
    simulator_.run_for(5s);
    // The replay of the tail takes about 8 s.
    simulator_.get_network().get_faults().host_bytes_per_second = 400e3;
    kill_node(names[0]);
    get_server(names[0]).start();
    const TimePoint start_time = simulator_.get_time();
    EXPECT_SUCCESS(simulator_.run_task(database_->get_page(list_keys().front(), get_end_lsn())));
    return simulator_.get_time() - start_time;
  }

  std::vector<PageKey> list_keys() {
    std::vector<PageKey> keys;
    for (const ForkId& fork_id : compute_.list_forks()) {
      for (BlockNumber block = 0; block < *compute_.get_fork_size(fork_id); ++block) {
        if (fork_id.fork == Fork::kMain) keys.push_back(make_page_key(fork_id, block));
      }
    }
    return keys;
  }

  // Returns the name of the primary, whose disk has all layers.
  std::string create_flushed_shard() {
    start_cluster(3, 2);
    create_database(1);
    append_bytes(4 * kMiB);
    flush_primary();
    verify_pages();
    return list_replica_names(1).front();
  }

  // Begins an outage of the object store after the successor of source_name has served one page.
  void begin_outage_after_first_read(const std::string& source_name) {
    wait_until([&] { return list_replica_names(1).front() != source_name; });
    EXPECT_SUCCESS(simulator_.run_task(database_->get_page(list_keys().front(), get_end_lsn())));
    simulator_.get_object_store_state().faults.is_unavailable = true;
  }

  bool read_all_pages() {
    return simulator_.run_task(database_->get_pages(list_keys(), get_end_lsn())).has_value();
  }
};

TEST_F(ReplicaChangeTest, ReadIsFastAfterBothReplicasRestartAroundAFlush) {
  EXPECT_LT(restart_both_replicas(/*is_flush_slow=*/false) / 1ms, 2000);
}

// An open bug: journal/rolling-restarts.md, "Open".
TEST_F(ReplicaChangeTest, ReadIsFastAfterBothReplicasRestartWithinOneFlush) {
  const int64_t read_ms = restart_both_replicas(/*is_flush_slow=*/true) / 1ms;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(read_ms, 2000), "read_ms");
}

TEST_F(ReplicaChangeTest, ShardFailsBackFromAPrimaryWithSomeLayers) {
  const std::string name = create_flushed_shard();
  kill_node(name);
  begin_outage_after_first_read(name);
  get_server(name).start();
  EXPECT_TRUE(read_all_pages());
}

TEST_F(ReplicaChangeTest, MigrationOnSuspicionRestoresItsSourceIfTheSuccessorHasSomeLayers) {
  const ScopedTestHook hook("force.controller.busy_log");
  const std::string name = create_flushed_shard();
  simulator_.get_network().partition("s1", "s2");  // The source would supply the other blocks.
  ServiceFaults& faults = simulator_.get_object_store_state().faults;
  faults.min_latency = faults.max_latency = 200ms;
  const Counter& fetched_bytes = get_counter("storage_fetched_bytes_total", "");
  const double initial_bytes = fetched_bytes.Value();
  get_server(name).get_node().pause();
  wait_until([&] { return fetched_bytes.Value() > initial_bytes; });
  faults.is_unavailable = true;
  ASSERT_NE(list_replica_names(1).front(), name);
  ASSERT_EQ(read_database().find_shard(ShardId{1})->leaving_node_name, name);
  get_server(name).get_node().resume();
  wait_until([&] { return list_replica_names(1).front() == name; }, 20s);
  verify_pages();
}

// An open bug: journal/bugs/bug-new-disk-ends-drain.md.
TEST_F(ReplicaChangeTest, ServerWithoutReplicasKeepsDrainingAfterReplacementOfLostDisk) {
  start_cluster(3, 2);
  const auto read_server = [&] { return read_record<ServerRecord>(make_server_key("s1")).record; };
  EXPECT_SUCCESS(call_controller(ChangeServerRequest{"s1", ServerAction::kDrain}));
  kill_node("s1");
  simulator_.run_for(1s);
  EXPECT_SUCCESS(call_controller(ChangeServerRequest{"s1", ServerAction::kMarkLost}));
  ASSERT_TRUE(read_server().is_draining);
  get_server("s1").get_node().get_disk().wipe();
  get_server("s1").start();
  wait_until([&] { return !read_server().is_lost; });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(read_server().is_draining), "is_draining");
}

}  // namespace
}  // namespace pagestore
