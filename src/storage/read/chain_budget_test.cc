// The memory of many concurrent reads whose chains are long.
#include <malloc.h>

#include "runtime/concurrency.h"
#include "storage/testing/store_fixture.h"
#include "tests/hooks/hooks.h"

namespace pagestore::storage::testing {
namespace {

constexpr BlockNumber kPageCount = 40;
constexpr size_t kReadCount = 1000;

int64_t get_heap_bytes() {
  const struct mallinfo2 usage = ::mallinfo2();
  return static_cast<int64_t>(usage.uordblks + usage.hblkhd);
}

// The parameter is the number of deltas of a page in each of 4 layers.
class ChainBudgetTest : public StoreFixture, public ::testing::WithParamInterface<size_t> {
 protected:
  ChainBudgetTest()
      : StoreFixture({.cache_directory = make_tiny_options().cache_directory,
                      .chain_buffer_bytes = kMiB,
                      .image_delta_count = 1'000'000}) {}

  Task<Status> check_page(PageKey key) {
    CO_ASSIGN_OR_RETURN(const ValuePtr value,
                        co_await replica.store->read_value(key, get_last_lsn()));
    const auto [entry, is_first] = page_crcs.emplace(key.block, value->page_crc);
    EXPECT_EQ(value->page_crc, entry->second);
    co_return is_first ? cluster.compare_with_model(key, get_last_lsn(), *value) : Status();
  }

  const ScopedTestHook compaction_hold{"hold.storage.compaction"};
  TestReplica& replica = cluster.add_primary();
  std::map<BlockNumber, uint32_t> page_crcs;
  Runtime& runtime = replica.node.get_runtime();
  TaskGroup tasks;
};

TEST_P(ChainBudgetTest, ConcurrentReadsSucceedWithBoundedMemory) {
  for (int layer_index = 0; layer_index < 4; ++layer_index) {
    write_pages(kPageCount, GetParam());
    flush(replica);
  }
  const int64_t initial_heap_bytes = get_heap_bytes();
  int64_t peak_heap_bytes = 0;
  Future<Status> reads = start_task(
      runtime, tasks, run_concurrently(runtime, kReadCount, kReadCount, [this](size_t index) {
        return check_page(make_key(index % kPageCount));
      }));
  ASSERT_TRUE(cluster.simulator.run_until([&] {
    peak_heap_bytes = std::max(peak_heap_bytes, get_heap_bytes());
    return reads.is_ready();
  }));
  const Status status = cluster.simulator.run_task(std::move(reads));
  ASSERT_TRUE(status) << to_string(status.error());
  EXPECT_LT(peak_heap_bytes - initial_heap_bytes, static_cast<int64_t>(10 * kMiB));
}

INSTANTIATE_TEST_SUITE_P(DeltaCounts, ChainBudgetTest, ::testing::Values(250, 1000));

class EmptyChainBudgetTest : public StoreFixture {
 protected:
  EmptyChainBudgetTest() : StoreFixture(make_options()) {}

  static StorageOptions make_options() {
    StorageOptions options = make_tiny_options();
    options.chain_buffer_bytes = 0;
    return options;
  }
};

TEST_F(EmptyChainBudgetTest, ReadsAndImagesAreRightWhenEveryFirstAttemptIsRefused) {
  TestReplica& replica = cluster.add_primary();
  const CounterIncrease image_failures(metrics.image_failures);
  for (int round = 0; round < 4; ++round) {
    write_pages(kPageCount, 2 * cluster.options.image_delta_count + 1);
    flush(replica);
    restart(replica);
  }
  expect_values(replica, kPageCount);
  EXPECT_EQ(image_failures.get_value(), 0);
}

}  // namespace
}  // namespace pagestore::storage::testing
