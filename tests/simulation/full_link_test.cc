// Shard servers whose links limit their replies. See journal/link-priority.md.
#include "base/metrics.h"
#include "tests/simulation/open_loop_fixture.h"

namespace pagestore::simulation {
namespace {

constexpr Load kLoad{.log_bytes_per_second = 100e3, .reads_per_second = 2000};
constexpr double kReplyBytesPerSecond = kLoad.reads_per_second * kPageSize;

// The growth of a counter of all nodes since the construction.
class CounterGrowth {
 public:
  explicit CounterGrowth(const char* name) : counter_(get_counter(name, "")) {}
  [[nodiscard]] double get_value() const { return counter_.Value() - start_value_; }

 private:
  const Counter& counter_;
  const double start_value_ = counter_.Value();
};

class FullLinkTest : public OpenLoopFixture {
 protected:
  FullLinkTest()
      : OpenLoopFixture({.page_count = 400,
                         .static_page_count = 1000,
                         .static_row_bytes = 8000,
                         .zipf_exponent = 0}) {
    options.controller.max_load_operation_count = 0;
    options.shard.storage.max_flush_age = 1s;
    options.shard.storage.log_bytes_per_aged_flush = 0;
    options.shard.storage.fetch_chunk_bytes = 16 * kKiB;
    options.shard.storage.scan_fetch_bytes = 256 * kKiB;
  }

  void start_shard(size_t server_count, uint32_t warm_replica_reads_per_second) {
    options.controller.warm_replica_reads_per_second = warm_replica_reads_per_second;
    if (server_count > 1) add_server("shard2", NodeRole::kShardServer);
    start_cluster("shard1");
    wait_for_registrations();
    start_load({.name = "a", .shard_count = 1}, {kLoad.log_bytes_per_second, 100});
    simulator.run_for(3s);
  }

  void limit_links(double bytes_per_second) {
    simulator.get_network().get_faults().host_bytes_per_second = bytes_per_second;
  }

  // Keeps a queue of 5 to 25 ms on the link of the primary.
  Task<> fill_primary_link() {
    NetworkFabric& network = simulator.get_network();
    const std::string host = list_replicas().front().node_name;
    while (true) {
      const auto byte_count = std::llround(network.get_faults().host_bytes_per_second / 50);
      co_await sleep_for(runtime, network.reserve_bandwidth(host, byte_count) - 5ms);
    }
  }

  std::vector<WorkerLocation> list_replicas() {
    return database->get_route().shards.front().replicas;
  }

  ShardStatus fetch_status(size_t replica_index) {
    const DatabaseRoute& route = database->get_route();
    const GetShardStatusRequest request{route.database_id, route.shards.front().shard_id};
    return simulator.run_task(endpoint->call(list_replicas()[replica_index].address, request, 5s))
        .value();
  }

  // Returns the fraction of the copied bytes that has come from the primary.
  double add_warm_replica() {
    const CounterGrowth peer_bytes("storage_peer_fetched_bytes_total");
    const CounterGrowth store_bytes("storage_fetched_bytes_total");
    EXPECT_EQ(measure_load({kLoad.log_bytes_per_second, 600}, 8s).failed_read_count, 0);
    EXPECT_TRUE(list_replicas().size() == 2 && fetch_status(1).is_warm);
    EXPECT_GT(peer_bytes.get_value() + store_bytes.get_value(), 8e6);
    RecordProperty("peer_bytes", std::llround(peer_bytes.get_value()));
    RecordProperty("store_bytes", std::llround(store_bytes.get_value()));
    return peer_bytes.get_value() / (peer_bytes.get_value() + store_bytes.get_value());
  }

  void expect_full_service(Load offered_load) {
    EXPECT_EQ(measure_load(offered_load, 3s).failed_read_count, 0);
    const Measurement measurement = measure_load(offered_load, 3s);
    EXPECT_EQ(measurement.failed_read_count, 0);
    EXPECT_GT(measurement.completed.reads_per_second, 0.99 * offered_load.reads_per_second);
    EXPECT_LT(measurement.get_read_quantile(0.99), 20ms);
    RecordProperty("read_p99_us", measurement.get_read_quantile(0.99) / 1us);
  }
};

TEST_F(FullLinkTest, SpareLinkGetsNoCompressionAndNoSharing) {
  start_shard(2, 500);
  limit_links(4 * kReplyBytesPerSecond);
  const CounterGrowth compressed_pages("shard_compressed_pages_total");
  EXPECT_GT(add_warm_replica(), 0.9);
  const uint64_t read_count = fetch_status(1).read_count;
  expect_full_service(kLoad);
  EXPECT_EQ(compressed_pages.get_value(), 0);
  EXPECT_EQ(fetch_status(1).read_count, read_count);
}

TEST_F(FullLinkTest, CompressionFitsRepliesIntoSmallerLink) {
  start_shard(1, 0);
  limit_links(0.85 * kReplyBytesPerSecond);
  const CounterGrowth compressed_pages("shard_compressed_pages_total");
  const CounterGrowth saved_bytes("shard_compression_saved_bytes_total");
  expect_full_service(kLoad);
  EXPECT_GT(compressed_pages.get_value(), 5 * kLoad.reads_per_second);
  RecordProperty("saved_bytes_per_page",
                 std::llround(saved_bytes.get_value() / compressed_pages.get_value()));
}

TEST_F(FullLinkTest, WarmReplicaSharesReadsThatExceedOneLink) {
  start_shard(2, 500);
  add_warm_replica();
  limit_links(0.45 * kReplyBytesPerSecond);
  expect_full_service(kLoad);
  EXPECT_GT(fetch_status(1).read_count, 0.4 * 6 * kLoad.reads_per_second);
}

TEST_F(FullLinkTest, NewReplicaCopiesFromTheObjectStoreWhileThePrimaryLinkIsFull) {
  start_shard(2, 500);
  limit_links(4 * kReplyBytesPerSecond);
  tasks.spawn(fill_primary_link());
  EXPECT_LT(add_warm_replica(), 0.15);
}

}  // namespace
}  // namespace pagestore::simulation
