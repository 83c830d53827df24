// The device reads that read-ahead and cached blocks of deltas save.
#include "storage/testing/store_fixture.h"

namespace pagestore::storage::testing {
namespace {

constexpr BlockNumber kPageCount = 32;

// A layer of pages, and a layer with one delta for each.
class DeviceReadTest : public StoreFixture {
 protected:
  DeviceReadTest() : StoreFixture(make_options()) {
    for (int layer_index = 0; layer_index < 2; ++layer_index) {
      write_pages(kPageCount, 1);
      flush(replica);
    }
    CHECK(cluster.simulator.run_task(replica.store->prefetch_layers()));
  }

  static StorageOptions make_options() {
    return {.cache_directory = make_tiny_options().cache_directory, .uses_direct_io = true};
  }

  TestReplica& replica = cluster.add_primary();
};

TEST_F(DeviceReadTest, OneReadOfDeltasServesAllTheirPages) {
  const CounterIncrease block_reads(metrics.block_reads);
  expect_values(replica, kPageCount);
  EXPECT_EQ(block_reads.get_value(), kPageCount + 1);
}

TEST_F(DeviceReadTest, ReadAheadReplacesTheReadsOfItsKeysWhileItExists) {
  std::vector<PageKey> keys;
  keys.reserve(kPageCount);
  for (BlockNumber block = 0; block < kPageCount; ++block) keys.push_back(make_key(block));
  const CounterIncrease block_reads(metrics.block_reads);
  std::shared_ptr<void> read_ahead =
      cluster.simulator.run_task(replica.store->read_ahead(keys, get_last_lsn()));
  expect_values(replica, kPageCount - 1);
  const double read_count = block_reads.get_value();
  EXPECT_LE(read_count, 3);
  read_ahead.reset();
  read(replica, keys.back(), get_last_lsn());
  EXPECT_EQ(block_reads.get_value(), read_count + 2);
}

}  // namespace
}  // namespace pagestore::storage::testing
