// Reads of layers from the object store and the disk cache.
#include <gtest/gtest.h>

#include "storage/testing/store_fixture.h"
#include "tests/hooks/hooks.h"

namespace pagestore::storage::testing {
namespace {

using LayerFetchTest = StoreFixture;

TEST_F(LayerFetchTest, ChildFetchesOnlyItsRangeAndRewritesNothing) {
  TestReplica& parent = cluster.add_primary();
  write_pages(3000, 1);
  flush(parent);
  collect();
  const size_t parent_bytes = get_object_bytes();
  const CounterIncrease fetched_bytes(metrics.fetched_bytes);
  TestReplica& child = cluster.add_child(ShardId{1}, 2, kLeftRange);
  ASSERT_TRUE(cluster.simulator.run_task(child.store->prefetch_layers()));
  flush(child);
  run_for(1s);
  EXPECT_LT(fetched_bytes.get_value(), 0.7 * parent_bytes);
  EXPECT_EQ(get_object_bytes(), parent_bytes);
  ShardStatus status;
  child.store->fill_status(status);
  EXPECT_NEAR(status.stored_bytes, 0.5 * parent_bytes, 0.05 * parent_bytes);

  cluster.simulator.get_object_store_state().faults.is_unavailable = true;
  expect_values(child, 3000);
}

TEST_F(LayerFetchTest, CacheEvictsOnDiskThatIsSmallerThanItsBudget) {
  TestReplica& replica = cluster.add_primary();
  const uint64_t capacity_bytes = cluster.options.disk_cache_bytes / 32;
  replica.node.get_disk().get_faults().capacity_bytes = capacity_bytes;
  while (replica.store->get_stored_bytes() < 3 * capacity_bytes) {
    write_pages(100, 4);
    ASSERT_TRUE(cluster.simulator.run_task(replica.store->flush()));
  }
  expect_values(replica, 100);
}

TEST_F(LayerFetchTest, ConcurrentColdReadsFetchEachChunkOnce) {
  constexpr BlockNumber kPageCount = 1000;
  TestReplica& replica = cluster.add_primary();
  write_pages(kPageCount, 1);
  flush(replica);
  restart(replica);
  const CounterIncrease fetched_bytes(metrics.fetched_bytes);
  std::vector<Task<Result<ValuePtr>>> reads;
  reads.reserve(kPageCount);
  for (BlockNumber block = 0; block < kPageCount; ++block) {
    reads.push_back(replica.store->read_value(make_key(block), get_last_lsn()));
  }
  const auto values =
      cluster.simulator.run_task(wait_for_all(replica.node.get_runtime(), std::move(reads)));
  EXPECT_TRUE(std::ranges::all_of(values, &Result<ValuePtr>::has_value));
  EXPECT_LE(fetched_bytes.get_value(), get_object_bytes());
}

// Counts the round trips to the store as its elapsed latencies.
class ReadAheadTest : public StoreFixture {
 protected:
  static constexpr Duration kLatency = 100ms;
  static constexpr BlockNumber kPageCount = 6000;

  ReadAheadTest() : StoreFixture(make_options()) {
    write_pages(kPageCount, 1);
    flush(replica);
    collect();
    restart(replica);
    ServiceFaults& faults = cluster.simulator.get_object_store_state().faults;
    faults.min_latency = faults.max_latency = kLatency;
  }

  static StorageOptions make_options() {
    StorageOptions options = make_tiny_options();
    options.fetch_chunk_bytes = options.scan_fetch_bytes = options.scan_read_bytes = 4 * kKiB;
    options.write_buffer_bytes = 16 * kMiB;
    options.flush_threshold_bytes = options.target_file_bytes = 4 * kMiB;
    options.index_leaf_entry_count = 64;
    return options;
  }

  TestReplica& replica = cluster.add_primary();
};

TEST_F(ReadAheadTest, CopyFetchesEachByteOnceInFewRoundTrips) {
  const CounterIncrease fetched_bytes(metrics.fetched_bytes);
  const TimePoint start_time = cluster.simulator.get_time();
  ASSERT_TRUE(cluster.simulator.run_task(replica.store->prefetch_layers()));
  const size_t request_count = get_object_bytes() / cluster.options.scan_fetch_bytes;
  ASSERT_GT(request_count, 60);
  EXPECT_LT((cluster.simulator.get_time() - start_time) / kLatency, 4 + request_count / 8);
  EXPECT_LE(fetched_bytes.get_value(), get_object_bytes());
  cluster.simulator.get_object_store_state().faults.is_unavailable = true;
  expect_values(replica, kPageCount);
}

TEST_F(LayerFetchTest, CopyFromTheStoreFetchesSeveralLayersAtATime) {
  constexpr Duration kLatency = 100ms;
  constexpr int kLayerCount = 24;
  const ScopedTestHook hook("hold.storage.compaction");
  TestReplica& replica = cluster.add_primary();
  for (int count = 0; count < kLayerCount; ++count) {
    write_pages(10, 1);
    flush(replica);
  }
  restart(replica);
  ServiceFaults& faults = cluster.simulator.get_object_store_state().faults;
  faults.min_latency = faults.max_latency = kLatency;
  const TimePoint start_time = cluster.simulator.get_time();
  ASSERT_TRUE(cluster.simulator.run_task(replica.store->prefetch_layers()));
  fmt::print("round_trip_count={}\n", (cluster.simulator.get_time() - start_time) / kLatency);
  EXPECT_LT((cluster.simulator.get_time() - start_time) / kLatency, kLayerCount);
  faults.is_unavailable = true;
  expect_values(replica, 10);
}

class FetchLimitTest : public StoreFixture {
 protected:
  FetchLimitTest() : StoreFixture(make_options()) {}

  static StorageOptions make_options() {
    StorageOptions options = make_tiny_options();
    options.max_fetch_count = 2;
    return options;
  }
};

TEST_F(FetchLimitTest, ColdReadsBeyondTheLimitAreRefused) {
  TestReplica& replica = cluster.add_primary();
  write_pages(1000, 1);
  flush(replica);
  restart(replica);
  std::vector<Task<Result<ValuePtr>>> reads;
  while (reads.size() < 1000) {
    reads.push_back(replica.store->read_value(make_key(reads.size()), get_last_lsn()));
  }
  const auto values =
      cluster.simulator.run_task(wait_for_all(replica.node.get_runtime(), std::move(reads)));
  const auto failure = std::ranges::find_if_not(values, &Result<ValuePtr>::has_value);
  ASSERT_NE(failure, values.end());
  EXPECT_EQ(failure->error().code, ErrorCode::kOverloaded);
  run_for(1s);
  EXPECT_TRUE(read(replica, make_key(failure - values.begin()), get_last_lsn())->page);
}

TEST_F(LayerFetchTest, DiskCacheSurvivesRestartAndRepairsCorruptBlocks) {
  TestReplica& replica = cluster.add_primary();
  write_pages(200, 1);
  flush(replica);
  const CounterIncrease fetched_bytes(metrics.fetched_bytes);
  const CounterIncrease corruptions(metrics.disk_corruptions);
  restart(replica, false);
  expect_values(replica, 200);
  EXPECT_EQ(fetched_bytes.get_value(), 0);

  SimulatedDisk& disk = replica.node.get_disk();
  std::vector<std::string> paths = disk.get_file_paths();
  for (const std::string& path : paths) disk.flip_bit(path, 100);
  ASSERT_EQ(std::erase_if(paths, [](const auto& path) { return !path.ends_with(".layer"); }), 1);
  for (int round = 0; round < 2; ++round) {
    restart(replica, false);
    expect_values(replica, 200);
    EXPECT_EQ(corruptions.get_value(), paths.size());
  }
}

TEST_F(LayerFetchTest, CorruptObjectFailsOnlyItsKeys) {
  TestReplica& primary = cluster.add_primary();
  write_pages(20, 1);
  const std::string manifest_name = flush(primary).object_name;
  const auto flip_bit = [](Buffer& content) {
    Bytes bytes(content);
    bytes[50] ^= 1;
    content = std::move(bytes);
  };
  for (auto& [name, content] : get_objects()) flip_bit(content);
  TestReplica& reader = cluster.add_replica();
  EXPECT_EQ(try_read(reader, make_key(0), get_last_lsn()).error().code, ErrorCode::kCorruption);

  flip_bit(get_objects()[manifest_name]);
  int failure_count = 0;
  for (BlockNumber block = 0; block < 20; ++block) {
    const Status status =
        cluster.simulator.run_task(cluster.check_value(reader, make_key(block), get_last_lsn()));
    if (!status) EXPECT_EQ(status.error().code, ErrorCode::kCorruption);
    failure_count += !status;
  }
  EXPECT_EQ(failure_count, 1);
}

}  // namespace
}  // namespace pagestore::storage::testing
