#include "storage/layered_store.h"
#include "storage/newest/newest_source.h"
#include "storage/testing/store_fixture.h"

namespace pagestore::storage::testing {
namespace {

constexpr BlockNumber kPageCount = 16;
constexpr size_t kStripeCount = kPageCount / kStripeSizePages;

StorageOptions make_options(uint32_t min_excess_read_count, size_t page_cache_bytes = 60 * kKiB) {
  StorageOptions options = make_tiny_options();
  options.page_cache_bytes = page_cache_bytes;
  options.uses_direct_io = true;
  options.image_delta_count = 1000;
  options.compaction_fanout = 100;
  options.max_layer_count = 1000;
  options.idle_timeout = 1h;
  options.newest_cache.min_excess_read_count = min_excess_read_count;
  options.newest_cache.max_open_file_count = 3;
  return options;
}

class NewestCacheTest : public StoreFixture {
 protected:
  explicit NewestCacheTest(StorageOptions options = make_options(0))
      : StoreFixture(std::move(options)) {}

  static const StoreState& get_state(const TestReplica& replica) {
    return static_cast<const LayeredStore&>(*replica.store).get_state();
  }
  static const NewestCache::StripeMap& get_stripes(const TestReplica& replica) {
    return get_state(replica).context.newest_cache.get_stripes();
  }
  std::vector<std::string> list_run_files() {
    std::vector<std::string> paths = primary.node.get_disk().get_file_paths();
    std::erase_if(paths, [](const std::string& path) { return !path.ends_with(".run"); });
    return paths;
  }
  void write_layers(size_t layer_count, size_t round_count = 1) {
    for (; layer_count > 0; --layer_count) {
      write_pages(kPageCount, round_count);
      flush(primary);
      run_for(50ms);
    }
  }
  // Checks every page with an empty page cache. Returns the number of chains from the cache.
  double read_pages(TestReplica& replica) {
    auto& page_cache = get_state(replica).context.page_cache;
    for (size_t index = 0; page_cache.erase_if(index, 1, [](const auto&) { return true; });)
      ++index;
    const CounterIncrease served(served_reads);
    expect_values(replica, kPageCount);
    const double served_count = served.get_value();
    run_for(1s);
    return served_count;
  }
  void fill_cache() {
    write_layers(6);
    read_pages(primary);
    ASSERT_EQ(get_stripes(primary).size(), kStripeCount);
    wait_for_markers();
  }
  void wait_for_markers() { run_for(6s); }
  MetadataStoreState& get_etcd() { return cluster.simulator.get_metadata_store_state(); }
  size_t count_markers() { return get_etcd().entries.size(); }
  void restart_primary() {
    restart(primary, /*wipes_disk=*/false);
    run_for(100ms);
  }

  Counter& served_reads =
      get_counter("storage_newest_cache_reads_total",
                  "Chains requested from the newest-version cache.", {{"outcome", "served"}});
  TestReplica& primary = cluster.add_primary();
};

TEST_F(NewestCacheTest, MissReadsAtMostTwoBlocksWithinTheMemoryBudget) {
  fill_cache();
  const Lsn first_base_lsn = get_last_lsn();
  size_t max_file_count = 0;
  for (int round = 0; round < 60; ++round) {
    write_layers(1, 8);
    const CounterIncrease blocks(metrics.miss_blocks);
    ASSERT_GE(read_pages(primary), kPageCount);
    EXPECT_LE(blocks.get_value(), 2 * kPageCount);
    max_file_count = std::max(max_file_count, list_run_files().size());
    size_t memory_bytes = 0;
    for (const auto& [id, stripe] : get_stripes(primary)) {
      for (const RunPtr& run : stripe.runs)
        memory_bytes += run->get_index_bytes() + run->bytes.size();
    }
    EXPECT_LE(memory_bytes, cluster.options.page_cache_bytes * 7 / 10);
  }
  EXPECT_LE(max_file_count, 2 * kStripeCount);
  for (const auto& [id, stripe] : get_stripes(primary)) {
    EXPECT_GT(stripe.runs.front()->header.end_lsn, first_base_lsn);
  }
}

TEST_F(NewestCacheTest, UnreadStripesKeepSeveralDeltaRunsUntilReadsPayForTheirMerge) {
  fill_cache();
  for (int round = 0; round < 100 && list_run_files().size() <= 2 * kStripeCount; ++round) {
    write_layers(1, 8);
  }
  ASSERT_GT(list_run_files().size(), 2 * kStripeCount);
  for (int round = 0; round < 30; ++round) {
    ASSERT_GE(read_pages(primary), kPageCount);
    write_layers(1, 8);
  }
  for (const auto& [id, stripe] : get_stripes(primary)) EXPECT_LE(stripe.count_file_runs(), 2);
}

TEST_F(NewestCacheTest, PendingRunsAboveTheirBudgetSlowTheWriter) {
  fill_cache();
  const auto get_pressure = [&] { return primary.engine->get_compaction_pressure(*primary.store); };
  std::vector<OwnedPiece> pieces;
  pieces.reserve(size_t{32} * kPageCount);
  for (BlockNumber index = 0; index < 32 * kPageCount; ++index) {
    pieces.push_back(make_delta(make_key(index % kPageCount), draw_content(), 100));
  }
  append(std::move(pieces));
  TaskGroup tasks;
  std::ignore = start_task(primary.node.get_runtime(), tasks, primary.store->flush());
  ASSERT_TRUE(cluster.simulator.run_until([&] { return get_pressure() > 0; }));
  run_for(100ms);
  EXPECT_EQ(get_pressure(), 0);
  EXPECT_EQ(read_pages(primary), kPageCount);
}

TEST_F(NewestCacheTest, BuildsPauseOnASlowDeviceUnlessMissesQueue) {
  write_layers(6);
  StoreState& state = static_cast<LayeredStore&>(*primary.store).get_state();
  DiskFaults& faults = primary.node.get_disk().get_faults();
  faults.min_latency = faults.max_latency = 2ms;
  Runtime& runtime = primary.node.get_runtime();
  const auto measure_builds = [&] {
    const TimePoint start_time = runtime.get_time();
    for (BlockNumber block = 0; block < kPageCount; block += kStripeSizePages) {
      state.get_newest_source().record_miss(
          {.key = make_layer_key(make_key(block), kStripeSizePages), .lsn = get_last_lsn()},
          /*device_read_count=*/6);
    }
    CHECK(cluster.simulator.run_until([&] { return get_stripes(primary).size() == kStripeCount; }));
    const Duration duration = runtime.get_time() - start_time;
    EXPECT_EQ(read_pages(primary), kPageCount);
    while (!get_stripes(primary).empty()) {
      state.context.newest_cache.remove_stripe(get_stripes(primary).begin()->first);
    }
    return duration;
  };
  const Duration paced_duration = measure_builds();
  state.reader.miss_queue->record_wait(runtime.get_time() - 50ms);
  EXPECT_LT(BuildPacer::kPauseFactor * measure_builds(), paced_duration);
}

TEST_F(NewestCacheTest, EveryEarlierLsnStaysReadable) {
  fill_cache();
  write_layers(12, 8);
  for (uint64_t index = 1; index <= cluster.log.get_position().index; ++index) {
    read(primary, make_key(index % kPageCount), cluster.log.get_entry(index).position.lsn);
  }
}

TEST_F(NewestCacheTest, TruncationHoldsAfterCompactionHasDroppedItsBarrier) {
  fill_cache();
  append({{PieceKind::kTruncateFork, make_key(5)}});
  flush(primary);
  append({make_delta(make_key(0), 1)});
  flush(primary);
  advance_retention(get_last_lsn());
  ASSERT_FALSE(get_state(primary).get_layers()->may_have_barrier(make_key(5), {}, kMaxLsn));
  for (int round = 0; round < 2; ++round) {
    for (BlockNumber block = 0; block < kPageCount; ++block) {
      EXPECT_EQ(read(primary, make_key(block), get_last_lsn())->page.has_value(), block < 5);
    }
    restart_primary();
  }
}

TEST_F(NewestCacheTest, DatabaseCopyReplacesCachedPages) {
  fill_cache();
  PageKey source_key = make_key(1);
  source_key.relation.directory = {1663, 9};
  append({make_base(source_key, 7)});
  append({make_copy(source_key.relation.directory, kDirectory)});
  append({make_delta(make_key(1), 8)});
  flush(primary);
  for (int round = 0; round < 2; ++round) {
    EXPECT_FALSE(read(primary, make_key(0), get_last_lsn())->page);
    EXPECT_TRUE(read(primary, make_key(1), get_last_lsn())->page);
    run_for(100ms);
    restart_primary();
  }
}

TEST_F(NewestCacheTest, RestartKeepsTheFilesAndCatchesUp) {
  fill_cache();
  write_layers(4);
  const std::vector<std::string> paths = list_run_files();
  restart_primary();
  read_pages(primary);
  read_pages(primary);  // A miss whose blocks another stripe has read starts no catch-up.
  const CounterIncrease blocks(metrics.miss_blocks);
  EXPECT_EQ(read_pages(primary), kPageCount);
  EXPECT_LE(blocks.get_value(), 2 * kPageCount);
  EXPECT_EQ(list_run_files(), paths);
}

TEST_F(NewestCacheTest, RestartKeepsOnlyTheFilesFromBeforeARevertedEtcd) {
  write_layers(6);
  read(primary, make_key(0), get_last_lsn());
  wait_for_markers();
  const std::vector<std::string> paths = list_run_files();
  ASSERT_EQ(paths.size(), 1);
  const auto entries = get_etcd().entries;
  read_pages(primary);
  wait_for_markers();
  ASSERT_EQ(list_run_files().size(), kStripeCount);
  EXPECT_EQ(count_markers(), 1);
  get_etcd().entries = entries;
  restart_primary();
  EXPECT_EQ(list_run_files(), paths);
}

TEST_F(NewestCacheTest, RestartDuringAnOutageOfEtcdKeepsTheFiles) {
  fill_cache();
  ServiceFaults& faults = get_etcd().faults;
  faults.is_unavailable = true;
  restart_primary();
  run_for(1min);
  faults.is_unavailable = false;
  run_for(1min);
  EXPECT_EQ(get_stripes(primary).size(), kStripeCount);
}

TEST_F(NewestCacheTest, DamagedFilesGiveNoWrongAnswerAndAreReplaced) {
  fill_cache();
  SimulatedDisk& disk = primary.node.get_disk();
  for (int round = 0; round < 40; ++round) {
    write_layers(1, 4);
    const std::vector<std::string> paths = list_run_files();
    const Buffer first_content = disk.read_file(paths.front()).value();
    for (const std::string& path : paths) {
      const Buffer content = disk.read_file(path).value();
      const size_t offset = draw_content() % 64;
      if (round % 5 == 0) disk.flip_bit(path, offset);
      if (round % 5 == 1) disk.flip_bit(path, content.size() - 1 - offset);
      if (round % 5 == 2) disk.replace_content(path, content.get_slice(0, offset));
      if (round % 5 == 3) disk.replace_content(path, first_content);
      if (round % 5 == 4) disk.unlink_file(path);
    }
    if (round % 4 == 0) primary.crash(CrashKind::kPowerLoss);
    if (round % 2 == 0) restart_primary();
    read_pages(primary);
    read_pages(primary);  // An unlinked file is readable until it is closed.
    EXPECT_EQ(read_pages(primary), kPageCount) << round;
  }
}

TEST_F(NewestCacheTest, FullDiskFailsNoRead) {
  write_layers(6);
  SimulatedDisk& disk = primary.node.get_disk();
  disk.get_faults().capacity_bytes = disk.get_used_bytes();
  read_pages(primary);
  EXPECT_EQ(read_pages(primary), 0);
  EXPECT_TRUE(list_run_files().empty());
  disk.get_faults() = {};
  run_for(1min);
  read_pages(primary);
  EXPECT_EQ(read_pages(primary), kPageCount);
}

TEST_F(NewestCacheTest, FilesFromBeforeTheRebuildOfAKeyAreNotUsed) {
  cluster.first_log_index = 1;
  write_layers(3);
  // The store receives another piece than the log has.
  OwnedPiece wrong_piece = make_base(make_key(0), 1);
  wrong_piece.lsn = cluster.log.append_entry({make_base(make_key(0), 2)}, 0);
  PieceWriter writer;
  writer.append(wrong_piece.get_piece());
  ASSERT_TRUE(primary.store->ingest(cluster.log.get_position(), writer.take_bytes()));
  flush(primary);
  ASSERT_TRUE(try_read(primary, make_key(0), get_last_lsn()));
  wait_for_markers();
  const std::string path = list_run_files().at(0);
  const Buffer content = primary.node.get_disk().read_file(path).value();
  primary.store->quarantine_key(make_key(0), wrong_piece.lsn, wrong_piece.lsn, "planted");
  run_for(5s);
  read_pages(primary);
  for (const std::string& other : list_run_files()) primary.node.get_disk().unlink_file(other);
  primary.node.get_disk().write_file(path, content);
  restart_primary();
  ASSERT_EQ(get_stripes(primary).size(), 1);
  read_pages(primary);
  EXPECT_EQ(read_pages(primary), kPageCount);
}

TEST_F(NewestCacheTest, QuarantineRefusesItsKeyAndSparesOtherStripes) {
  fill_cache();
  primary.store->quarantine_key(make_key(0), get_last_lsn(), get_last_lsn(), "planted");
  run_for(5s);
  restart_primary();
  EXPECT_EQ(try_read(primary, make_key(0), get_last_lsn()).error().code, ErrorCode::kCorruption);
  const CounterIncrease served(served_reads);
  read(primary, make_key(kStripeSizePages), get_last_lsn());
  EXPECT_EQ(served.get_value(), 1);
}

TEST_F(NewestCacheTest, SplitChildrenUseAndExtendTheStripesOfTheirParent) {
  fill_cache();
  const std::vector<std::string> paths = list_run_files();
  for (const uint32_t number : {2, 3}) cluster.copy_pointer(ShardId{1}, number);
  write_pages(kPageCount, 1);
  const std::array children{&cluster.add_replica(2, kLeftRange, &primary.node),
                            &cluster.add_replica(3, kRightRange, &primary.node)};
  for (TestReplica* child : children) ASSERT_TRUE(child->store->inherit_versions(*primary.store));
  primary.store.reset();
  write_pages(kPageCount, 1);
  for (TestReplica* child : children) {
    cluster.promote(*child);
    flush(*child);
  }
  run_for(100ms);
  const CounterIncrease blocks(metrics.miss_blocks);
  EXPECT_EQ(read_pages(*children[0]) + read_pages(*children[1]), kPageCount);
  EXPECT_EQ(blocks.get_value(), kPageCount);
  EXPECT_EQ(list_run_files(), paths);
}

TEST_F(NewestCacheTest, ChildOfALaggingSecondaryCachesOnlyWhatItsStoredLayersHave) {
  write_layers(3);
  TestReplica& secondary = cluster.add_replica();
  ASSERT_TRUE(cluster.simulator.run_task(secondary.store->prefetch_layers()));
  write_layers(1);
  cluster.copy_pointer(ShardId{1}, 2);
  write_pages(kPageCount, 1);
  cluster.pointer_faults.is_unavailable = true;
  TestReplica& child = cluster.add_replica(2, kLeftRange, &secondary.node);
  ASSERT_LT(secondary.store->get_pointer().position.lsn, child.store->get_pointer().position.lsn);
  ASSERT_TRUE(child.store->inherit_versions(*secondary.store));
  read_pages(child);
  EXPECT_GT(read_pages(child), 0);
}

TEST_F(NewestCacheTest, ChildCachesNoStripeOfItsSibling) {
  write_layers(3);
  TestReplica& child = cluster.add_child(ShardId{1}, 2, kLeftRange);
  for (BlockNumber block = 0; block < kPageCount; ++block)
    read(child, make_key(block), get_last_lsn());
  run_for(1s);
  ASSERT_FALSE(get_stripes(child).empty());
  for (const auto& [id, stripe] : get_stripes(child)) {
    EXPECT_TRUE(kLeftRange.contains(id.first_key.get_stripe_hash()));
  }
}

TEST_F(NewestCacheTest, SecondaryFollowsThePublishedLayers) {
  TestReplica& secondary = cluster.add_replica();
  write_layers(6);
  run_for(2s);
  read_pages(secondary);
  write_layers(6);
  run_for(2s);
  const CounterIncrease blocks(metrics.miss_blocks);
  EXPECT_EQ(read_pages(secondary), kPageCount);
  EXPECT_EQ(blocks.get_value(), kPageCount);
}

TEST_F(NewestCacheTest, UnreadStripesAreRemoved) {
  fill_cache();
  EXPECT_EQ(count_markers(), 1);
  run_for(2 * cluster.options.newest_cache.idle_timeout + 1s);
  wait_for_markers();
  EXPECT_EQ(count_markers(), 0);
  EXPECT_FALSE(get_state(primary).is_newest_cache_on());
  EXPECT_TRUE(list_run_files().empty());
}

TEST_F(NewestCacheTest, FilesOfADeletedDatabaseAreErased) {
  fill_cache();
  primary.node.get_disk().write_file("cache-newest/7-0000000000000001.run", {});
  primary.store.reset();
  for (const bool is_deleted : {false, true}) {
    cluster.simulator.run_task(primary.engine->erase_deleted_databases(
        // NOLINTNEXTLINE(cppcoreguidelines-avoid-capturing-lambda-coroutines): the callee owns it.
        [&](DatabaseId) -> Task<bool> { co_return is_deleted; }));
    EXPECT_EQ(list_run_files().size(), is_deleted ? 0 : kStripeCount + 1);
  }
}

TEST_F(NewestCacheTest, ScrubRemovesAStripeThatDiffersFromTheLayers) {
  fill_cache();
  const RunPtr run = get_stripes(primary).begin()->second.runs.front();
  OwnedPiece wrong_piece = make_base(run->header.stripe_id.first_key.get_page_key(), 1);
  wrong_piece.lsn = run->header.end_lsn;
  RunBuilder builder(run->header, run->file_id);
  builder.add_chain(0, std::array{wrong_piece.get_piece()});
  std::ignore = builder.finish_run();
  primary.node.get_disk().replace_content(fmt::format("cache-newest/7-{:016x}.run", run->file_id),
                                          builder.take_file_bytes());
  restart_primary();
  ScrubPacer pacer(primary.node.get_runtime(), kGiB);
  ASSERT_TRUE(cluster.simulator.run_task(primary.store->prefetch_layers()));
  ASSERT_TRUE(cluster.simulator.run_task(primary.store->scrub(pacer)));
  EXPECT_EQ(get_stripes(primary).size(), kStripeCount - 1);
  read_pages(primary);
}

class LongPendingChainTest : public NewestCacheTest {
 protected:
  LongPendingChainTest() : NewestCacheTest(make_options(0, /*page_cache_bytes=*/kMiB)) {}
};

TEST_F(LongPendingChainTest, ReadNeedsNoVersionThatRetentionHasDropped) {
  fill_cache();
  const auto write_layer = [&] {
    write_deltas(make_key(0), 200);
    flush(primary);
  };
  for (int round = 0; round < 6; ++round) write_layer();
  const Lsn retention_lsn = get_last_lsn();
  write_layer();
  advance_retention(retention_lsn);
  ASSERT_EQ(get_state(primary).get_layers()->oldest_lsn, retention_lsn);
  EXPECT_GE(read_pages(primary), kPageCount);
}

class NewestCacheActivationTest : public NewestCacheTest {
 protected:
  NewestCacheActivationTest() : NewestCacheTest(make_options(20)) {}
};

TEST_F(NewestCacheActivationTest, OnlyManyExpensiveMissesTurnItOn) {
  write_layers(2);
  for (int round = 0; round < 3; ++round) read_pages(primary);
  write_layers(8);
  read(primary, make_key(0), get_last_lsn());
  run_for(1s);
  EXPECT_FALSE(get_state(primary).is_newest_cache_on());
  EXPECT_TRUE(list_run_files().empty());
  read_pages(primary);
  EXPECT_TRUE(get_state(primary).is_newest_cache_on());
}

TEST_F(NewestCacheActivationTest, ReplicaCachesTheRequestedStripesBeforeItsFirstRead) {
  write_layers(6);
  TestReplica& secondary = cluster.add_replica();
  ASSERT_TRUE(cluster.simulator.run_task(secondary.store->prefetch_layers()));
  std::vector<PageKey> keys{kSizeKey};
  for (BlockNumber block = 0; block < kPageCount; block += kStripeSizePages)
    keys.push_back(make_key(block));
  cluster.simulator.run_task(secondary.store->cache_stripes(keys, 10s));
  const CounterIncrease blocks(metrics.miss_blocks);
  EXPECT_EQ(read_pages(secondary), kPageCount);
  EXPECT_EQ(blocks.get_value(), kPageCount);
}

}  // namespace
}  // namespace pagestore::storage::testing
