// The memory of many concurrent reads whose chains are long.
#include <gtest/gtest-spi.h>
#include <malloc.h>

#include "runtime/concurrency.h"
#include "storage/fsm/heap_page_replay.h"
#include "storage/layered_store.h"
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
                      .is_under_memory_pressure = [] { return is_under_memory_pressure; },
                      .image_delta_count = 1'000'000}) {
    is_under_memory_pressure = false;
  }

  Task<Status> check_page(PageKey key) {
    CO_ASSIGN_OR_RETURN(const ValuePtr value,
                        co_await replica.store->read_value(key, get_last_lsn()));
    const auto [entry, is_first] = page_crcs.emplace(key.block, value->page_crc);
    EXPECT_EQ(value->page_crc, entry->second);
    co_return is_first ? cluster.compare_with_model(key, get_last_lsn(), *value) : Status();
  }

  void write_layers(BlockNumber page_count) {
    for (int layer_index = 0; layer_index < 4; ++layer_index) {
      write_pages(page_count, GetParam());
      flush(replica);
    }
  }

  // Returns the result of task, and sets peak_heap_growth_bytes.
  template <typename T>
  T run_measured_task(Task<T> task) {
    const int64_t initial_heap_bytes = get_heap_bytes();
    Future<T> result = start_task(runtime, tasks, std::move(task));
    CHECK(cluster.simulator.run_until([&] {
      peak_heap_growth_bytes =
          std::max(peak_heap_growth_bytes, get_heap_bytes() - initial_heap_bytes);
      return result.is_ready();
    }));
    return cluster.simulator.run_task(std::move(result));
  }

  static inline bool is_under_memory_pressure = false;
  int64_t peak_heap_growth_bytes = 0;
  const ScopedTestHook compaction_hold{"hold.storage.compaction"};
  TestReplica& replica = cluster.add_primary();
  StoreState& state = static_cast<LayeredStore&>(*replica.store).get_state();
  std::map<BlockNumber, uint32_t> page_crcs;
  Runtime& runtime = replica.node.get_runtime();
  TaskGroup tasks;
};

TEST_P(ChainBudgetTest, ConcurrentReadsSucceedWithBoundedMemory) {
  write_layers(kPageCount);
  const Status status =
      run_measured_task(run_concurrently(runtime, kReadCount, kReadCount, [this](size_t index) {
        return check_page(make_key(index % kPageCount));
      }));
  ASSERT_TRUE(status) << to_string(status.error());
  EXPECT_LT(peak_heap_growth_bytes, static_cast<int64_t>(10 * kMiB));
}

TEST_P(ChainBudgetTest, ReplayOfHeapPagesHoldsOnlySomeOfTheirChains) {
  constexpr BlockNumber kReplayedPageCount = 128;
  is_under_memory_pressure = true;
  write_layers(kReplayedPageCount);
  std::vector<PageVersion> versions(kReplayedPageCount);
  for (BlockNumber block = 0; block < kReplayedPageCount; ++block) {
    versions[block] = {make_key(block), get_last_lsn()};
  }
  for (const auto& result : run_measured_task(replay_heap_pages(state, versions))) {
    EXPECT_TRUE(result) << to_string(result.error());
  }
  const size_t piece_count = 4 * GetParam() * kReplayedPageCount;
  EXPECT_LT(peak_heap_growth_bytes, static_cast<int64_t>(piece_count * sizeof(Piece)));
}

TEST_F(ChainBudgetTest, FinishedChainDoesNotHoldThePiecesOfOtherKeys) {
  write_pages(kPageCount, 2);
  flush(replica);
  const LayerSetPtr layers = state.get_layers();
  const Chain chain =
      cluster.simulator.run_task(state.reader.load_chain(*layers, make_key(0), get_last_lsn()))
          .value();
  ASSERT_EQ(chain.pieces.size(), 2);
  ASSERT_EQ(chain.buffers.size(), 1);
  EXPECT_LE(chain.buffers[0].size(),
            2 * (chain.pieces[0].payload.size() + chain.pieces[1].payload.size()));
}

TEST_F(ChainBudgetTest, ReadsOfLockedUncachedPageWaitWithoutReadingBlocks) {
  write_pages(kPageCount, 2);
  flush(replica);
  run_for(30s);  // For the reads of the verifier.
  state.reader.erase_cached_value(make_key(0));
  std::optional lock(
      cluster.simulator.run_task(state.reader.acquire_replay_lock(make_key(0), get_last_lsn())));
  const CounterIncrease block_reads(metrics.block_reads);
  is_under_memory_pressure = true;  // Prevents a hedge.
  Future<Status> status = start_task(runtime, tasks, check_page(make_key(0)));
  run_for(1s);
  EXPECT_FALSE(status.is_ready());
  EXPECT_EQ(block_reads.get_value(), 0);
  lock.reset();
  EXPECT_TRUE(cluster.simulator.run_task(std::move(status)));
}

TEST_F(ChainBudgetTest, ReadBehindStalledLockHolderIsHedgedAfterADelay) {
  write_pages(kPageCount, 2);
  flush(replica);
  run_for(30s);  // For the reads of the verifier.
  state.reader.erase_cached_value(make_key(0));
  const auto lock =
      cluster.simulator.run_task(state.reader.acquire_replay_lock(make_key(0), get_last_lsn()));
  const CounterIncrease block_reads(metrics.block_reads);
  Future<Status> status = start_task(runtime, tasks, check_page(make_key(0)));
  run_for(190ms);
  EXPECT_EQ(block_reads.get_value(), 0);
  run_for(100ms);
  ASSERT_TRUE(status.is_ready());
  EXPECT_TRUE(cluster.simulator.run_task(std::move(status)));
}

// An open bug: journal/bugs/bug-two-seeds-recover-slowly.md.
TEST_F(ChainBudgetTest, NewReadIsHedgedBesideABacklogOfSlowHedges) {
  constexpr size_t kBacklogCount = 64;
  write_pages(kPageCount, 2);
  flush(replica);
  run_for(30s);  // For the reads of the verifier.
  state.reader.erase_cached_value(make_key(0));
  const auto lock =
      cluster.simulator.run_task(state.reader.acquire_replay_lock(make_key(0), get_last_lsn()));
  DiskFaults& faults = replica.node.get_disk().get_faults();
  const DiskFaults normal_faults = std::exchange(faults, {.min_latency = 10s, .max_latency = 10s});
  for (size_t index = 0; index < kBacklogCount; ++index) {
    std::ignore = start_task(runtime, tasks, check_page(make_key(0)));
  }
  run_for(MissQueue::kMaxDelay + 500ms);  // Until then, the first hedges keep the device busy.
  ASSERT_EQ(state.context.hedged_chain_count, kBacklogCount);
  faults = normal_faults;
  const Future<Status> new_read = start_task(runtime, tasks, check_page(make_key(0)));
  run_for(5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(new_read.is_ready()), "new_read");
}

TEST_F(ChainBudgetTest, MissesThatWaitForPermitsAreBoundedAndSlowTheWriter) {
  for (int layer_index = 0; layer_index < 4; ++layer_index) {
    write_pages(2, 300);
    flush(replica);
  }
  run_for(30s);  // For the reads of the verifier.
  state.reader.erase_cached_value(make_key(0));
  ASSERT_TRUE(cluster.simulator.run_task(check_page(make_key(1))));
  state.context.page_cache.set_capacity(0, runtime.get_time());
  MissQueue& queue = *state.reader.miss_queue;
  for (size_t index = 0; index < kReadCount; ++index) queue.record_miss(/*device_read_count=*/4);
  std::vector<std::unique_ptr<ChainBudget::Permit>> permits(ChainBudget::kPermitCount);
  for (auto& permit : permits) {
    permit = cluster.simulator.run_task(state.context.chain_budget.acquire_permit());
  }
  const auto read_page = [this](size_t /*index*/) { return check_page(make_key(0)); };
  constexpr size_t kWaiterCount = MissQueue::kMaxDeviceReadCount;
  Future<Status> status =
      start_task(runtime, tasks, run_concurrently(runtime, kWaiterCount, kWaiterCount, read_page));
  run_for(100ms);
  EXPECT_TRUE(queue.must_wait());
  state.context.page_cache.set_capacity(cluster.options.page_cache_bytes, runtime.get_time());
  permits.clear();
  EXPECT_TRUE(cluster.simulator.run_task(std::move(status)));
  EXPECT_GT(replica.engine->get_compaction_pressure(*replica.store), 0.5);
  run_for(5s);
  EXPECT_EQ(replica.engine->get_compaction_pressure(*replica.store), 0);
}

TEST_F(ChainBudgetTest, LongChainAboveTheLostImageOfACopyIsRefused) {
  PageKey source_key = make_key(0);
  source_key.relation.directory = {1663, 9};
  append({make_base(source_key, 7)});
  append({make_copy(source_key.relation.directory, kDirectory)});
  write_deltas(make_key(0), 3 * cluster.options.chain_step_piece_count);
  flush(replica);
  LayerSet layers = *state.get_layers();
  layers.materialized_copies = {{layers.get_copies(kMaxLsn).at(0).lsn, get_last_lsn()}};
  Quarantine quarantine;
  LostRange& range = quarantine.lost_ranges.emplace_back();
  range.first_key = range.last_key = make_layer_key(make_key(0), kStripeSizePages);
  range.first_lsn = range.last_lsn = get_last_lsn();
  range.content = LostContent::kDependentAndCopiedImages;
  layers.quarantine = std::make_shared<const Quarantine>(std::move(quarantine));
  state.reader.erase_cached_value(make_key(0));
  const Result<ValuePtr> value =
      cluster.simulator.run_task(state.reader.read_value(layers, make_key(0), get_last_lsn()));
  ASSERT_FALSE(value);
  EXPECT_EQ(value.error().code, ErrorCode::kCorruption);
}

TEST_F(ChainBudgetTest, PermitsExpireOnlyWithoutRenewal) {
  bool should_renew = true;
  MemoryAccount account(runtime, SIZE_MAX);
  ChainBudget budget(runtime, account, 0, [&] { return should_renew; });
  std::array<std::unique_ptr<ChainBudget::Permit>, ChainBudget::kPermitCount> permits;
  for (auto& permit : permits) permit = cluster.simulator.run_task(budget.acquire_permit());
  TaskGroup waiters;
  auto next_permit = start_task(runtime, waiters, budget.acquire_permit());
  run_for(3 * ChainBudget::kPermitLifetime);
  EXPECT_FALSE(next_permit.is_ready());
  should_renew = false;
  run_for(2 * ChainBudget::kPermitLifetime);
  EXPECT_TRUE(next_permit.is_ready());
}

INSTANTIATE_TEST_SUITE_P(DeltaCounts, ChainBudgetTest, ::testing::Values(250, 1000));

// With the default sizes of the first attempt, the steps and the budget.
class SlowLayerTest : public StoreFixture {
 protected:
  SlowLayerTest()
      : StoreFixture({.cache_directory = make_tiny_options().cache_directory,
                      .image_delta_count = 1'000'000}) {}

  StoreState& get_state() { return static_cast<LayeredStore&>(*replica.store).get_state(); }

  const ScopedTestHook compaction_hold{"hold.storage.compaction"};
  TestReplica& replica = cluster.add_primary();
};

TEST_F(SlowLayerTest, LongChainTakesFewerRoundsOfReadsThanItHasLayers) {
  constexpr Duration kLatency = 50ms;
  constexpr int kLayerCount = 24;
  for (int layer_index = 0; layer_index < kLayerCount; ++layer_index) {
    write_pages(1, cluster.options.chain_step_piece_count);
    flush(replica);
  }
  run_for(30s);  // For the reads of the verifier.
  get_state().reader.erase_cached_value(make_key(0));
  replica.node.get_disk().get_faults() = {.min_latency = kLatency, .max_latency = kLatency};
  const TimePoint start_time = cluster.simulator.get_time();
  read(replica, make_key(0), get_last_lsn());
  EXPECT_LT((cluster.simulator.get_time() - start_time) / kLatency, kLayerCount / 2);
}

TEST_F(SlowLayerTest, ReplaysThatWaitForTheObjectStoreDelayNoReplayFromMemory) {
  constexpr BlockNumber kUncachedPageCount = 8;
  write_pages(kUncachedPageCount, 2);
  flush(replica);
  restart(replica);
  append({make_base(make_key(kUncachedPageCount), 7)});
  read(replica, make_key(kUncachedPageCount), get_last_lsn());  // Loads the manifest.
  cluster.simulator.get_object_store_state().faults = {.is_unavailable = true,
                                                       .failure_delay = 10s};
  std::vector<PageVersion> versions;
  for (BlockNumber block = 0; block <= kUncachedPageCount; ++block) {
    versions.push_back({make_key(block), get_last_lsn()});
  }
  TaskGroup tasks;
  std::vector<Future<std::vector<Result<ReplayedUpdates>>>> replays;
  replays.reserve(versions.size());
  for (const PageVersion& version : versions) {
    replays.push_back(start_task(replica.node.get_runtime(), tasks,
                                 replay_heap_pages(get_state(), {&version, 1})));
  }
  run_for(1s);
  EXPECT_FALSE(replays.front().is_ready());
  ASSERT_TRUE(replays.back().is_ready());
  EXPECT_TRUE(cluster.simulator.run_task(std::move(replays.back())).at(0));
}

class WarmPageTest : public StoreFixture {};

TEST_F(WarmPageTest, MissOfALongChainAcrossFlushesCreatesAnImage) {
  const ScopedTestHook compaction_hold("hold.storage.compaction");
  TestReplica& replica = cluster.add_primary();
  StorageContext& context = static_cast<LayeredStore&>(*replica.store).get_state().context;
  context.page_cache.set_capacity(0, context.runtime.get_time());
  const auto count_replayed_pieces = [&] {
    const CounterIncrease pieces(metrics.replayed_pieces);
    read(replica, make_key(0), get_last_lsn());
    return pieces.get_value();
  };
  const size_t delta_count = cluster.options.image_delta_count / 2;
  for (int layer_index = 0; layer_index < 3; ++layer_index) {
    write_pages(1, delta_count);
    flush(replica);
  }
  write_pages(1, 1);
  EXPECT_EQ(count_replayed_pieces(), 3 * delta_count + 1);
  run_for(100ms);
  flush(replica);
  EXPECT_EQ(count_replayed_pieces(), 1);
}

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
