#include <gtest/gtest.h>

#include "storage/layered_store.h"
#include "storage/testing/store_fixture.h"
#include "tests/hooks/hooks.h"

namespace pagestore::storage::testing {
namespace {

constexpr BlockNumber kPageCount = 200;

StorageOptions make_small_buffer_options() {
  StorageOptions options = make_tiny_options();
  options.write_buffer_bytes = 8 * options.flush_threshold_bytes;
  options.max_unpublished_bytes = 64 * kMiB;
  options.image_delta_count = 2048;
  return options;
}

class WriteBufferTest : public StoreFixture {
 protected:
  WriteBufferTest() : StoreFixture(make_small_buffer_options()) {}

  // Like a replica, a store ingests only while its write pressure allows that.
  void append_without_waiting(size_t entry_count) {
    for (; entry_count > 0; --entry_count) {
      std::vector<OwnedPiece> pieces(kPageCount);
      for (BlockNumber block = 0; block < kPageCount; ++block) {
        pieces[block] = make_delta(make_key(block), draw_content());
      }
      cluster.log.append_entry(std::move(pieces), 1);
      for (const auto& replica : cluster.replicas) {
        if (!replica->store || replica->engine->is_write_buffer_full(*replica->store)) continue;
        ASSERT_TRUE(replica->ingest_log(replica->store->get_position().index + 4));
      }
      run_for(50ms);
    }
  }

  Task<> expect_value(BlockNumber block) {
    EXPECT_TRUE(
        co_await cluster.check_value(*cluster.replicas.front(), make_key(block), get_last_lsn()));
  }

  const CounterIncrease dropped_tails{metrics.dropped_tails};
};

TEST_F(WriteBufferTest, SecondaryDropsItsTailBeforePrimaryIsSlowedAndThenFollowsManifest) {
  TestReplica& primary = cluster.add_primary(1, kLeftRange);
  cluster.add_primary(2, kRightRange);
  TestReplica& secondary = cluster.add_replica(2, kRightRange, &primary.node);
  write_pages(kPageCount, 1);
  append_without_waiting(200);
  EXPECT_EQ(dropped_tails.get_value(), 0);
  expect_values(secondary, kPageCount);

  cluster.pointer_faults.is_unavailable = true;
  for (int round = 0; round < 200; ++round) {
    append_without_waiting(1);
    ASSERT_EQ(primary.engine->get_write_pressure(*primary.store), 0) << "round=" << round;
  }
  EXPECT_EQ(dropped_tails.get_value(), 1);
  EXPECT_TRUE(secondary.store->is_tail_dropped());
  const LogPosition position = secondary.store->get_position();
  EXPECT_EQ(position, secondary.store->get_pointer().position);
  for (BlockNumber block = 0; block < kPageCount; ++block) {
    if (!kRightRange.contains(compute_stripe_hash(make_key(block), kStripeSizePages))) continue;
    read(secondary, make_key(block), position.lsn);
    EXPECT_EQ(try_read(secondary, make_key(block), position.lsn + 1).error().code,
              ErrorCode::kUnavailable);
  }

  cluster.pointer_faults = {};
  append_without_waiting(200);
  EXPECT_FALSE(secondary.store->is_tail_dropped());
  expect_values(secondary, kPageCount);
}

TEST_F(WriteBufferTest, SecondaryFlushesItsTailWhilePublicationsAreDelayed) {
  TestReplica& primary = cluster.add_primary(1, kLeftRange);
  cluster.add_primary(2, kRightRange);
  TestReplica& secondary = cluster.add_replica(2, kRightRange, &primary.node);
  const StoreState& state = static_cast<LayeredStore&>(*secondary.store).get_state();
  write_pages(kPageCount, 1);
  size_t orphan_round_count = 0;
  for (int round = 0; round < 200; ++round) {
    cluster.pointer_faults.is_unavailable = round % 70 < 30;
    append_without_waiting(1);
    orphan_round_count += state.versions.has_orphan_layer();
    ASSERT_EQ(secondary.store->get_position(), cluster.log.get_position()) << "round=" << round;
    if (round % 20 == 0) expect_values(secondary, kPageCount);
  }
  EXPECT_GT(orphan_round_count, 50);
  EXPECT_EQ(dropped_tails.get_value(), 0);

  run_for(5s);
  EXPECT_FALSE(state.versions.has_orphan_layer());
  expect_values(secondary, kPageCount);
}

TEST_F(WriteBufferTest, PromotedSecondaryPublishesTheLayersThatItHasFlushed) {
  TestReplica& secondary = cluster.add_replica();
  const StoreState& state = static_cast<LayeredStore&>(*secondary.store).get_state();
  write_pages(kPageCount, 1);
  append_without_waiting(20);
  ASSERT_TRUE(state.versions.has_orphan_layer());
  cluster.promote(secondary);
  EXPECT_EQ(flush(secondary).position, cluster.log.get_position());
  restart(secondary);
  expect_values(secondary, kPageCount);
}

TEST_F(WriteBufferTest, SecondaryWhoseTailNeverFitsRetriesWithBackoff) {
  const TestReplica& primary = cluster.add_primary();
  const TestReplica& secondary = cluster.add_replica();
  auto& state = const_cast<StoreState&>(static_cast<LayeredStore&>(*secondary.store).get_state());
  write_pages(kPageCount, 1);
  for (int round = 0; round < 200; ++round) {
    append_without_waiting(1);
    if (!state.is_tail_dropped()) state.drop_tail();
  }
  ASSERT_GT(primary.store->get_pointer().position.index, 190);
  EXPECT_GE(dropped_tails.get_value(), 4);
  EXPECT_LE(dropped_tails.get_value(), 7);
}

TEST_F(WriteBufferTest, PromotedSecondaryIngestsItsDroppedTailAgain) {
  const TestReplica& primary = cluster.add_primary(1, kLeftRange);
  TestReplica& secondary = cluster.add_replica(2, kRightRange, &primary.node);
  write_pages(kPageCount, 1);
  for (int count = 0; count < 200 && !secondary.store->is_tail_dropped(); ++count) {
    append_without_waiting(1);
  }
  ASSERT_TRUE(secondary.store->is_tail_dropped());
  cluster.promote(secondary);
  append_without_waiting(100);
  expect_values(secondary, kPageCount);
}

TEST_F(WriteBufferTest, SecondaryKeepsLayersThatItSharesWithPrimary) {
  TestReplica& parent = cluster.add_replica();
  write_pages(kPageCount, 1);
  while (!parent.engine->is_write_buffer_full(*parent.store)) append_without_waiting(1);
  TestReplica& left = cluster.add_replica(2, kLeftRange, &parent.node);
  TestReplica& right = cluster.add_replica(3, kRightRange, &parent.node);
  for (TestReplica* child : {&left, &right})
    ASSERT_TRUE(child->store->inherit_versions(*parent.store));
  parent.store.reset();
  cluster.promote(left);
  write_pages(8, 1);
  EXPECT_EQ(dropped_tails.get_value(), 0);
  EXPECT_EQ(right.store->get_position(), cluster.log.get_position());

  // After the primary's flushes, the secondary alone holds those layers.
  append_without_waiting(50);
  EXPECT_EQ(dropped_tails.get_value(), 1);
  expect_values(left, kPageCount);
}

TEST_F(WriteBufferTest, ReadsThatWaitForObjectStoreNeitherHoldFlushedLayersNorSlowWriter) {
  TestReplica& replica = cluster.add_primary();
  write_pages(kPageCount, 1);
  flush(replica);
  restart(replica);
  append_without_waiting(10);
  ServiceFaults& faults = cluster.simulator.get_object_store_state().faults;
  faults = {.min_latency = 15s, .max_latency = 15s};
  const CounterIncrease restarts(get_counter("storage_restarted_reads_total", ""));
  TaskGroup tasks;
  for (BlockNumber block = 0; block < kPageCount; ++block) {
    append_without_waiting(1);
    ASSERT_EQ(replica.engine->get_write_pressure(*replica.store), 0) << "block=" << block;
    tasks.spawn(expect_value(block));
  }
  EXPECT_GT(restarts.get_value(), kPageCount / 2);
  faults = {};
  ASSERT_TRUE(cluster.simulator.run_until([&] { return tasks.get_task_count() == 0; }));
}

TEST_F(WriteBufferTest, ReadsThatOutlastManyFlushesRestartAboutOnce) {
  constexpr BlockNumber kReadCount = 16;
  const ScopedTestHook compaction_hold("hold.storage.compaction");
  TestReplica& replica = cluster.add_primary();
  write_pages(kPageCount, 1);
  append_without_waiting(100);
  replica.node.get_disk().get_faults() = {.min_latency = 30ms, .max_latency = 30ms};
  const CounterIncrease restarts(get_counter("storage_restarted_reads_total", ""));
  TaskGroup tasks;
  for (BlockNumber block = 0; block < kReadCount; ++block) {
    append_without_waiting(2);
    tasks.spawn(expect_value(block));
  }
  for (int round = 0; round < 400 && tasks.get_task_count() > 0; ++round) append_without_waiting(1);
  EXPECT_GT(restarts.get_value(), 0);
  EXPECT_LT(restarts.get_value(), 1.5 * kReadCount);
  EXPECT_EQ(tasks.get_task_count(), 0);
}

TEST_F(WriteBufferTest, ReplayOfDependentKeyHoldsNoInMemoryLayer) {
  TestReplica& replica = cluster.add_primary();
  const PageKey key{kForkId.relation, Fork::kFsm, 2};
  append({make_base(key, 1), make_candidate(key, 2, 0)});
  const StoreState& state = static_cast<LayeredStore&>(*replica.store).get_state();
  TaskGroup tasks;
  const Future<Status> read = start_task(replica.node.get_runtime(), tasks,
                                         cluster.check_value(replica, key, get_last_lsn()));
  ASSERT_GT(replica.dependent_piece_count, 0);
  ASSERT_FALSE(read.is_ready());
  EXPECT_EQ(state.get_layers().use_count(), 1);
}

TEST_F(WriteBufferTest, CompactionPressureRisesWithLayerCountAndEndsAfterCompactions) {
  TestReplica& replica = cluster.add_primary();
  std::optional<ScopedTestHook> hook(std::in_place, "hold.storage.compaction");
  std::vector<double> pressures;
  for (size_t count = 0; count < 5 * cluster.options.max_layer_count; ++count) {
    write_pages(4, 1);
    flush(replica);
    pressures.push_back(replica.engine->get_compaction_pressure(*replica.store));
  }
  EXPECT_TRUE(std::ranges::is_sorted(pressures));
  EXPECT_EQ(pressures[cluster.options.max_layer_count], 0);
  EXPECT_NEAR(pressures[3 * cluster.options.max_layer_count], pressures.back() / 2, 0.1);
  EXPECT_GT(pressures.back(), 0.5);
  EXPECT_LT(pressures.back(), 1);
  hook.reset();
  run_for(10s);
  EXPECT_EQ(replica.engine->get_compaction_pressure(*replica.store), 0);
}

TEST_F(WriteBufferTest, PassesOverManyStoresHaveBoundedRate) {
  const ScopedTestHook hook("hold.storage.flush");
  TestReplica& first = cluster.add_primary(1);
  for (uint32_t number = 2; number <= 2000; ++number) cluster.add_primary(number, {}, &first.node);
  write_pages(1, 1);
  const CounterIncrease visits(metrics.write_buffer_visits);
  write_deltas(make_key(0), 100);  // In 100 ms.
  EXPECT_GT(visits.get_value(), 0);
  EXPECT_LE(visits.get_value(), 12'000);
}

bool is_under_memory_pressure = false;

class CacheTrimmingTest : public StoreFixture {
 protected:
  CacheTrimmingTest()
      : StoreFixture({.cache_directory = "cache",
                      .page_cache_bytes = 4 * kMiB,
                      .is_under_memory_pressure = [] { return is_under_memory_pressure; }}) {}

  double count_cached_pages_after(Duration duration) {
    for (const TimePoint end = cluster.simulator.get_time() + duration;
         cluster.simulator.get_time() < end;) {
      append({make_extension(1)});
    }
    expect_values(replica, kPageCount);
    const CounterIncrease hits(metrics.cache_hits);
    expect_values(replica, kPageCount);
    return hits.get_value();
  }

  TestReplica& replica = cluster.add_primary();
};

TEST_F(CacheTrimmingTest, PageCacheShrinksWhileProcessIsShortOfMemory) {
  write_pages(kPageCount, 1);
  EXPECT_EQ(count_cached_pages_after(0s), kPageCount);
  is_under_memory_pressure = true;
  EXPECT_LT(count_cached_pages_after(100ms), kPageCount / 3);
  is_under_memory_pressure = false;
  EXPECT_EQ(count_cached_pages_after(8s), kPageCount);
}

class MemoryAccountingTest : public StoreFixture {
 protected:
  MemoryAccountingTest() : StoreFixture({.cache_directory = "cache", .memory_bytes = 3 * kMiB}) {}

  double count_cached_pages() {
    append({make_extension(1)});
    expect_values(replica, kPageCount);
    const CounterIncrease hits(metrics.cache_hits);
    expect_values(replica, kPageCount);
    return hits.get_value();
  }

  TestReplica& replica = cluster.add_primary();
};

TEST_F(MemoryAccountingTest, PageCacheYieldsToInMemoryLayersAndGrowsAfterTheirFlush) {
  write_pages(kPageCount, 1);
  EXPECT_EQ(count_cached_pages(), kPageCount);
  const MemoryAccount& account = replica.engine->get_memory_account();
  const StoreState& state = static_cast<LayeredStore&>(*replica.store).get_state();
  while (state.get_buffered_bytes() < 2 * kMiB) {
    write_pages(kPageCount, 1);
    ASSERT_LE(account.get_reserved_bytes(), account.get_limit_bytes());
  }
  EXPECT_LE(state.context.page_cache.get_byte_count(), kMiB);
  flush(replica);
  run_for(1s);
  EXPECT_EQ(count_cached_pages(), kPageCount);
}

}  // namespace
}  // namespace pagestore::storage::testing
