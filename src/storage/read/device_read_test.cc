// The device reads that read-ahead, cached blocks and merges save.
#include <list>
#include <numeric>

#include "runtime/concurrency.h"
#include "storage/read/device_read_budget.h"
#include "storage/read/miss_queue.h"
#include "storage/testing/store_fixture.h"
#include "tests/hooks/hooks.h"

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
  }

  static StorageOptions make_options() {
    return {.cache_directory = make_tiny_options().cache_directory,
            .page_cache_bytes = kPageCount / 2 * kPageSize,
            .uses_direct_io = true};
  }

  // Checks the pages that a batch returns for these blocks, and returns their count.
  size_t read_batch(const std::vector<BlockNumber>& blocks, Lsn lsn) {
    std::vector<PageKey> keys(blocks.size());
    std::ranges::transform(blocks, keys.begin(), make_key);
    const auto batch = cluster.simulator.run_task(replica.store->read_ahead(keys, lsn));
    size_t page_count = 0;
    for (size_t index = 0; index < keys.size(); ++index) {
      const ValuePtr value = batch->try_read_value(index);
      if (!value) continue;
      const Status status = cluster.compare_with_model(keys[index], lsn, *value);
      EXPECT_TRUE(status) << to_string(status.error());
      ++page_count;
    }
    return page_count;
  }
  static std::vector<BlockNumber> list_blocks(BlockNumber first_block = 0) {
    std::vector<BlockNumber> blocks(kPageCount - first_block);
    std::iota(blocks.begin(), blocks.end(), first_block);
    return blocks;
  }

  TestReplica& replica = cluster.add_primary();
};

TEST_F(DeviceReadTest, OneReadOfDeltasServesAllTheirPages) {
  const CounterIncrease block_reads(metrics.block_reads);
  expect_values(replica, kPageCount);
  EXPECT_EQ(block_reads.get_value(), kPageCount + 1);
}

TEST_F(DeviceReadTest, NewLayersNeedNoIndexRead) {
  const CounterIncrease index_reads(metrics.index_reads);
  expect_values(replica, kPageCount);
  EXPECT_EQ(index_reads.get_value(), 0);
}

TEST_F(DeviceReadTest, BatchReadsAdjacentBlocksTogether) {
  const CounterIncrease block_reads(metrics.block_reads);
  EXPECT_EQ(read_batch(list_blocks(), get_last_lsn()), kPageCount);
  EXPECT_LE(block_reads.get_value(), 3);
}

TEST_F(DeviceReadTest, BatchAcceptsUnsortedRepeatedAndAbsentKeysAtAnyLsn) {
  const Lsn stored_lsn = get_last_lsn();
  write_pages(kPageCount, 1);
  for (const Lsn lsn : {get_last_lsn(), stored_lsn, cluster.log.get_entry(1).position.lsn}) {
    EXPECT_EQ(read_batch({9, 8, 8, 31, kPageCount + 5, 0, 9}, lsn), 7);
  }
  EXPECT_EQ(read_batch({0, 1}, get_last_lsn() + 1), 0);
}

TEST_F(DeviceReadTest, BatchDoesNotEvictCachedPages) {
  expect_values(replica, 4);
  read_batch(list_blocks(4), get_last_lsn());
  const CounterIncrease hits(metrics.cache_hits);
  expect_values(replica, 4);
  EXPECT_EQ(hits.get_value(), 4);
}

TEST_F(DeviceReadTest, FlushRollsCachedPagesForward) {
  const auto count_block_reads = [&](BlockNumber changed_block) {
    const CounterIncrease block_reads(metrics.update_blocks);
    write_deltas(make_key(changed_block), 2);
    flush(replica);
    const Lsn lsn = get_last_lsn();
    read(replica, make_key(0), lsn);
    return block_reads.get_value();
  };
  const Lsn old_lsn = get_last_lsn();
  read(replica, make_key(0), old_lsn);
  EXPECT_EQ(count_block_reads(0), 1);
  for (const BlockNumber block : {0, 1, 0, 0}) EXPECT_EQ(count_block_reads(block), 0);
  for (uint64_t index = 2; index <= cluster.log.get_position().index; ++index) {
    read(replica, make_key(0), cluster.log.get_entry(index).position.lsn);
  }
}

TEST_F(DeviceReadTest, LayersAreMergedOnceReadsHaveCostAsMuch) {
  const CounterIncrease compacted_bytes(metrics.compacted_bytes);
  expect_values(replica, kPageCount);
  run_for(1s);
  EXPECT_EQ(compacted_bytes.get_value(), 0);
  for (int round = 0; round < 200; ++round) expect_values(replica, kPageCount);
  run_for(1s);
  EXPECT_GT(compacted_bytes.get_value(), 0);
  const CounterIncrease probes(metrics.layer_probes);
  expect_values(replica, kPageCount);
  EXPECT_LE(probes.get_value(), kPageCount);
}

// Each page has a block of its own in each layer, and the cache holds almost nothing.
class MissQueueTest : public StoreFixture {
 protected:
  static constexpr BlockNumber kMissCount = 1000;
  static constexpr int kLayerCount = 4;

  MissQueueTest()
      : StoreFixture({.cache_directory = make_tiny_options().cache_directory,
                      .page_cache_bytes = 4 * kPageSize,
                      .uses_direct_io = true,
                      .target_block_bytes = 1}) {
    for (int layer_index = 0; layer_index < kLayerCount; ++layer_index) {
      write_pages(kMissCount, 1);
      flush(replica);
    }
    read(replica, make_key(0), get_last_lsn());
    run_for(30s);  // For the reads of the verifier.
  }

  Task<Status> check_page(PageKey key) {
    CO_ASSIGN_OR_RETURN(const ValuePtr value,
                        co_await replica.store->read_value(key, get_last_lsn()));
    co_return cluster.compare_with_model(key, get_last_lsn(), *value);
  }
  Future<Status> start_misses(Duration device_latency) {
    replica.node.get_disk().get_faults() = {device_latency, device_latency};
    return start_task(runtime, tasks,
                      run_concurrently(runtime, kMissCount, kMissCount, [this](size_t block) {
                        return check_page(make_key(block));
                      }));
  }
  double get_pressure() { return replica.engine->get_compaction_pressure(*replica.store); }

  const ScopedTestHook compaction_hold{"hold.storage.compaction"};
  TestReplica& replica = cluster.add_primary();
  Runtime& runtime = replica.node.get_runtime();
  TaskGroup tasks;
};

TEST_F(MissQueueTest, BacklogBoundsDeviceReadsAndSlowsWriterUntilItEnds) {
  const CounterIncrease block_reads(metrics.block_reads);
  const Future<Status> misses = start_misses(5ms);
  run_for(1ms);
  EXPECT_NEAR(block_reads.get_value(), MissQueue::kMaxIdleLoopReadCount, kLayerCount);
  EXPECT_EQ(get_pressure(), 0);
  ASSERT_TRUE(cluster.simulator.run_until([&] { return misses.is_ready(); }));
  EXPECT_TRUE(misses.operator co_await().await_resume());
  EXPECT_GT(get_pressure(), 0.5);
  run_for(2s);
  EXPECT_EQ(get_pressure(), 0);
}

TEST_F(MissQueueTest, LongBacklogRefusesFurtherMisses) {
  const Future<Status> misses = start_misses(1s);
  run_for(MissQueue::kMaxDelay + 1ms);
  const Result<ValuePtr> value = try_read(replica, make_key(kMissCount - 1), get_last_lsn());
  ASSERT_FALSE(value);
  EXPECT_EQ(value.error().code, ErrorCode::kOverloaded);
}

// A busy loop, on which each timer waits for those of the background tasks.
class LateTimerScheduler final : public Scheduler {
 public:
  static constexpr Duration kTimerDelay = 100ms;

  explicit LateTimerScheduler(Scheduler& scheduler) : scheduler_(scheduler) {}

  TimePoint get_time() override { return scheduler_.get_time(); }
  uint64_t get_unix_time_ms() override { return scheduler_.get_unix_time_ms(); }
  uint64_t get_random() override { return scheduler_.get_random(); }
  void post(Callback callback) override { scheduler_.post(std::move(callback)); }
  TimerId start_timer(Duration delay, Callback callback) override {
    return scheduler_.start_timer(delay + kTimerDelay, std::move(callback));
  }
  void post_after_poll(Callback callback) override {
    scheduler_.post_after_poll(std::move(callback));
  }
  void cancel_timer(TimerId id) override { scheduler_.cancel_timer(id); }
  void offload(Callback /*work*/, Callback /*completion*/) override { FAIL(); }

 private:
  Scheduler& scheduler_;
};

TEST_F(MissQueueTest, BacklogDoesNotWaitForTimersOfBackgroundTasks) {
  LateTimerScheduler scheduler(runtime);
  MissQueue queue(scheduler);
  std::list<MissQueue::Ticket> tickets;
  while (!queue.is_device_busy()) tickets.emplace_back(queue);
  TaskGroup waiters;
  const Future<Status> turns = start_task(
      runtime, waiters, run_concurrently(runtime, kMissCount, kMissCount, [&](size_t /*index*/) {
        return queue.wait_for_turn(kNoDeadline);
      }));
  run_for(1ms);
  ASSERT_FALSE(turns.is_ready());
  tickets.clear();
  run_for(LateTimerScheduler::kTimerDelay);
  EXPECT_TRUE(turns.is_ready());
}

TEST_F(MissQueueTest, BacklogOfTwoBlockMissesDoesNotSlowWriter) {
  MissQueue queue(runtime);
  for (size_t count = 0; count < kMissCount; ++count) queue.record_miss(2);
  std::list<MissQueue::Ticket> tickets;
  while (!queue.is_device_busy()) tickets.emplace_back(queue);
  TaskGroup waiters;
  const Future<Status> turn = start_task(runtime, waiters, queue.wait_for_turn(kNoDeadline));
  run_for(100ms);
  tickets.clear();
  ASSERT_TRUE(cluster.simulator.run_until([&] { return turn.is_ready(); }));
  EXPECT_EQ(queue.get_pressure(), 0);
}

TEST(DeviceReadBudgetTest, DelaysOnlyTheReadsBeyondItsBurst) {
  const TimePoint start_time = TimePoint() + 1h;
  DeviceReadBudget budget;
  budget.add_reads(start_time, DeviceReadBudget::kBurstReadCount);
  EXPECT_EQ(budget.get_delay(start_time), 0s);
  budget.add_reads(start_time, DeviceReadBudget::kReadsPerSecond);
  EXPECT_EQ(budget.get_delay(start_time), 1s);
  EXPECT_EQ(budget.get_delay(start_time + 1s), 0s);
  for (int index = 0; index < 100'000; ++index) budget.add_reads(start_time, 1);
  EXPECT_LT(budget.get_delay(start_time), 3s);
}

}  // namespace
}  // namespace pagestore::storage::testing
