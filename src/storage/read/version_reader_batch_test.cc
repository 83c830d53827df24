#include <deque>

#include "storage/layered_store.h"
#include "storage/testing/store_fixture.h"
#include "tests/hooks/hooks.h"

namespace pagestore::storage::testing {
namespace {

constexpr BlockNumber kPageCount = 64;
constexpr int kLayerCount = 4;

class ChainBatchTest : public StoreFixture {
 protected:
  explicit ChainBatchTest(
      StorageOptions options = {.cache_directory = make_tiny_options().cache_directory,
                                .uses_direct_io = true})
      : StoreFixture(std::move(options)) {
    for (int index = 0; index < kLayerCount; ++index) {
      write_pages(kPageCount, 2);
      lsns.push_back(get_last_lsn());
      flush(replica);
    }
    write_pages(kPageCount, 1);
    lsns.push_back(get_last_lsn());
  }

  ChainBatch load_chains(const std::vector<PageVersion>& versions) {
    return cluster.simulator.run_task(
        state.reader.load_chains(state.get_layers(), versions, false));
  }
  void expect_model_values(const std::vector<PageVersion>& versions, const ChainBatch& batch) {
    for (size_t index = 0; index < versions.size(); ++index) {
      const auto& [key, lsn] = versions[index];
      ASSERT_TRUE(batch.chains[index]) << index;
      const Result<ValuePtr> value = replay_chain(key, *batch.chains[index]);
      ASSERT_TRUE(value) << to_string(value.error());
      EXPECT_TRUE(cluster.compare_with_model(key, lsn, **value)) << index;
    }
  }

  const ScopedTestHook compaction_hold{"hold.storage.compaction"};
  std::vector<Lsn> lsns;  // The end of each layer.
  TestReplica& replica = cluster.add_primary();
  StoreState& state = static_cast<LayeredStore&>(*replica.store).get_state();
};

TEST_F(ChainBatchTest, NeighborsShareTheirDeviceReads) {
  std::vector<PageVersion> versions(kPageCount);
  for (BlockNumber block = 0; block < kPageCount; ++block) {
    versions[block] = {make_key(block), get_last_lsn()};
  }
  const ChainBatch batch = load_chains(versions);
  expect_model_values(versions, batch);
  EXPECT_GE(batch.device_read_count, kLayerCount);
  EXPECT_LE(batch.device_read_count, 3 * kLayerCount);
}

TEST_F(ChainBatchTest, LoadsSeveralVersionsOfEachKeyInAnyOrder) {
  std::vector<PageVersion> versions;
  for (const Lsn lsn : lsns) {
    for (BlockNumber block = 8; block-- > 0;) versions.push_back({make_key(block), lsn});
  }
  expect_model_values(versions, load_chains(versions));
}

// Every second base starts an index leaf.
class SmallLeafChainBatchTest : public ChainBatchTest {
 protected:
  SmallLeafChainBatchTest()
      : ChainBatchTest({.cache_directory = make_tiny_options().cache_directory,
                        .target_block_bytes = 1,
                        .index_leaf_entry_count = 2}) {}
};

TEST_F(SmallLeafChainBatchTest, LoadsTheVersionsOnBothSidesOfAStoredBase) {
  std::vector<PageVersion> versions;
  for (BlockNumber block = 0; block < 8; ++block) {
    if (block % 3 != 0) write_deltas(make_key(block), 1);
    const Lsn previous_lsn = get_last_lsn();
    versions.push_back({make_key(block), append({make_base(make_key(block), draw_content())}, 0)});
    versions.push_back({make_key(block), previous_lsn});
  }
  flush(replica);
  expect_model_values(versions, load_chains(versions));
}

TEST_F(ChainBatchTest, OmitsTheVersionsWhoseBlocksTheChainBudgetRefuses) {
  ChainBudget::Account account(state.context.chain_budget);
  ASSERT_TRUE(account.charge_bytes(cluster.options.chain_buffer_bytes / 2));
  std::deque<ChainBudget::Account> short_accounts;
  while (short_accounts.emplace_back(state.context.chain_budget).charge_bytes(64 * kKiB)) {
  }
  EXPECT_FALSE(load_chains({{make_key(0), get_last_lsn()}}).chains[0]);
}

TEST(DeviceReadBudgetTest, DelaysOnlyTheReadsBeyondTheBurst) {
  DeviceReadBudget budget(1000, 256);
  const TimePoint now(1h);
  budget.add_reads(now, 256);
  EXPECT_EQ(budget.get_delay(now), 0s);
  budget.add_reads(now, 500);
  EXPECT_EQ(budget.get_delay(now), 500ms);
  EXPECT_EQ(budget.get_delay(now + 1s), 0s);
}

}  // namespace
}  // namespace pagestore::storage::testing
