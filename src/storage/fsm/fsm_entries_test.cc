// Compares the FSM updates that stores return with those of a replay of whole pages, and counts the
// heap pages that they replay for it.
#include <gtest/gtest.h>

#include "router/router.h"
#include "storage/format/fsm_entry.h"
#include "storage/format/layer_encoder.h"
#include "storage/read/layer_reader.h"
#include "storage/storage_context.h"
#include "storage/testing/image_factory.h"
#include "storage/testing/store_fixture.h"
#include "tools/generator/compute.h"

namespace pagestore::storage::testing {
namespace {

using Updates = std::vector<std::tuple<Lsn, BlockNumber, int>>;

StorageOptions make_options(size_t outline_bytes, bool has_chain_budget = true) {
  StorageOptions options = make_tiny_options();
  if (!has_chain_budget) {
    options.chain_buffer_bytes = 0;
    options.is_under_memory_pressure = [] { return true; };
  }
  options.fsm_index_bytes = outline_bytes;
  options.flush_threshold_bytes = 256 * kKiB;
  options.image_delta_count = 64;
  options.target_block_bytes = 512;
  options.max_block_bytes = 2048;
  options.dependent_image_piece_count = 4;  // Lookups then need several windows.
  options.idle_timeout = 1h;
  return options;
}

class FsmEntriesTest : public StoreFixture {
 protected:
  explicit FsmEntriesTest(size_t outline_bytes = kMiB, bool has_chain_budget = true)
      : StoreFixture(make_options(outline_bytes, has_chain_budget)) {
    router_.set_targets(std::array{HashRange{}});
  }

  // Appends the pieces of the main forks, and lets no time pass.
  Lsn append_wal(size_t entry_count) {
    for (; entry_count > 0; --entry_count) {
      const postgres::WalCursor cursor = compute_.get_cursor();
      const generator::Append append = compute_.generate_nonempty_append(4 * kKiB);
      CHECK(router_.add_entry(
          {.start_cursor = cursor, .body = AppendEntry{.content = append.chunk}}));
      std::vector<OwnedPiece> pieces;
      Piece piece;
      const Buffer batch = router_.take_batches().front().pieces;
      for (PieceReader reader(batch); !reader.is_at_end();) {
        CHECK(reader.read(piece));
        if (piece.key.fork != Fork::kMain) continue;
        record_update(piece);
        pieces.push_back(
            {piece.kind, piece.key, Buffer::copy_from(piece.payload), piece.lsn, piece.digests});
      }
      cluster.log.add_entry(std::move(pieces), append.end_lsn);
    }
    for (const auto& replica : cluster.replicas) {
      if (replica->store) CHECK(replica->ingest_log());
    }
    return get_last_lsn();
  }
  void append_wal_gradually(size_t entry_count) {
    for (; entry_count > 0; --entry_count) {
      append_wal(1);
      run_for(5ms);
    }
  }

  static FsmUpdateFilter make_filter(const PageKey& group, Lsn after_lsn,
                                     bool includes_overwritten) {
    FsmUpdateFilter filter{.after_lsn = after_lsn, .includes_overwritten = includes_overwritten};
    for (BlockNumber offset = 0; offset < kStripeSizePages; ++offset) {
      filter.slots.push_back(group.block + offset);
    }
    return filter;
  }

  Task<Status> check_lookup(TestReplica& replica, GroupRange range, bool includes_overwritten) {
    CO_ASSIGN_OR_RETURN(
        const auto updates,
        co_await replica.store->find_fsm_updates(
            range.group, make_filter(range.group, range.after_lsn, includes_overwritten),
            range.lsn));
    Updates actual;
    for (const auto& [lsn, block, value] : updates) actual.emplace_back(lsn, block, value);
    std::ranges::sort(actual, std::greater());
    Updates expected;
    std::set<BlockNumber> seen_blocks;
    const Updates& history = histories[range.group];
    for (auto update = history.rbegin(); update != history.rend(); ++update) {
      const auto& [lsn, block, value] = *update;
      if (lsn <= range.after_lsn || lsn > range.lsn) continue;
      if (seen_blocks.insert(block).second || includes_overwritten) expected.push_back(*update);
    }
    if (actual == expected) co_return {};
    co_return make_error(ErrorCode::kConflict,
                         "group={} after_lsn={} lsn={}: update_count={} expected_count={}",
                         range.group, range.after_lsn, range.lsn, actual.size(), expected.size());
  }

  // Looks up each of the replica's groups concurrently: all of its retained updates, and the last
  // ones of random ranges. Returns the number of heap pages that were replayed meanwhile.
  double check_all_groups(TestReplica& replica) {
    const CounterIncrease replays(metrics.replayed_fsm_lookups);
    RandomSource& random = cluster.simulator.get_random_source();
    const Lsn first_lsn = std::max(cluster.retention_lsn, postgres::make_initial_cursor().end_lsn);
    std::vector<Task<Status>> tasks;
    for (const auto& [group, history] : histories) {
      if (!replica.identity.range.contains(compute_stripe_hash(group, kStripeSizePages))) continue;
      tasks.push_back(check_lookup(replica, {group, first_lsn, get_last_lsn()}, true));
      for (int count = 0; count < 8; ++count) {
        const Lsn lsn = first_lsn + random.draw_between(0, get_last_lsn() - first_lsn);
        const Lsn after_lsn = first_lsn + random.draw_between(0, lsn - first_lsn);
        tasks.push_back(check_lookup(replica, {group, after_lsn, lsn}, false));
      }
    }
    EXPECT_FALSE(tasks.empty());
    for (const Status& status :
         cluster.simulator.run_task(wait_for_all(replica.node.get_runtime(), std::move(tasks)))) {
      EXPECT_TRUE(status) << to_string(status.error());
    }
    return replays.get_value();
  }

  Manifest load_published_manifest() {
    return decode_manifest(get_objects().at(get_pointer().object_name)).value();
  }
  uint64_t count_unresolved_entries() {
    uint64_t count = 0;
    for (const LayerInfo& layer : load_published_manifest().layers) {
      count += layer.unresolved_fsm_entry_count;
    }
    return count;
  }

  // Rewrites the published layers as release 0.1.0 wrote them. replica has no store.
  void remove_stored_entries(TestReplica& replica) {
    StorageOptions options = make_options(0);
    options.cache_directory = "/rewrite";
    StorageContext context(replica.node.get_runtime(), replica.node.get_object_store(), options);
    ManifestPointer& pointer = cluster.shards[ShardId{1}].pointer;
    const LayerSet layers =
        cluster.simulator.run_task(load_layer_set(context, pointer, std::make_shared<LayerSet>()))
            .value();
    Manifest manifest = load_published_manifest();
    manifest.summaries->clear();
    for (size_t index = 0; index < manifest.layers.size(); ++index) {
      LayerEncoder encoder(options);
      LayerScanner scanner(context, layers.layers[index].layer, {.last_class = KeyClass::kPage});
      while (true) {
        const Buffer blocks = cluster.simulator.run_task(scanner.read_next_blocks()).value();
        if (blocks.empty()) break;
        const Buffer content = decompress_blocks(blocks).value();
        DataBlockReader reader(content);
        for (KeyedPiece item; reader.read(item);) {
          if (item.key.get_class() != KeyClass::kFsmEntry) encoder.add_piece(item);
        }
      }
      encoder.finish({});
      replace_files(manifest.layers[index], encoder.take_chunks());
    }
    pointer.crc = compute_crc32c(get_objects()[pointer.object_name] =
                                     encode_versioned(kManifestFormat, manifest));
  }
  void replace_files(LayerInfo& layer, const std::vector<FileChunk>& chunks) {
    const std::vector<FileInfo> old_files = std::exchange(layer.files, {});
    layer.unlisted_fsm_lsn = layer.max_lsn;
    Bytes bytes;
    for (const FileChunk& chunk : chunks) {
      bytes.append(chunk.bytes);
      if (!chunk.completed_file) continue;
      FileInfo& file = layer.files.emplace_back(*chunk.completed_file);
      file.name = old_files.at(layer.files.size() - 1).name;
      file.crc = chunk.file_crc;
      get_objects()[file.name] = std::exchange(bytes, {});
    }
  }

  std::map<PageKey, Updates> histories;  // By slot group.
  size_t entry_count = 0;

 private:
  void record_update(const Piece& piece) {
    if (piece.kind > PieceKind::kBlockBase) return;
    Value& value = values_[piece.key];
    CHECK(apply_pieces({&piece, 1}, value));
    entry_count += has_fsm_entry(piece);
    if (!value.fsm_update || value.fsm_update->lsn != piece.lsn) return;
    histories[get_slot_group(piece.key, kStripeSizePages)].emplace_back(piece.lsn, piece.key.block,
                                                                        value.fsm_update->value);
  }

  generator::Compute compute_{{.page_count = 40, .checkpoint_interval_bytes = kMiB}};
  Router router_{kStripeSizePages};
  std::map<PageKey, Value> values_;
};

TEST_F(FsmEntriesTest, OutlinesResolveEveryEntryWithoutReplay) {
  TestReplica& primary = cluster.add_primary();
  TestReplica& secondary = cluster.add_replica();
  const CounterIncrease replays(metrics.replayed_fsm_lookups);
  append_wal_gradually(400);
  append_wal(1);
  check_all_groups(primary);
  check_all_groups(secondary);
  flush(primary);
  EXPECT_GT(entry_count, 1000);
  EXPECT_EQ(count_unresolved_entries(), 0);
  EXPECT_EQ(replays.get_value(), 0);
}

class RefusedFsmWindowTest : public FsmEntriesTest {
 protected:
  RefusedFsmWindowTest() : FsmEntriesTest(0, /*has_chain_budget=*/false) {}
};

TEST_F(RefusedFsmWindowTest, LookupsAreRightWhenEveryFirstAttemptIsRefused) {
  TestReplica& primary = cluster.add_primary();
  append_wal_gradually(200);
  flush(primary);
  check_all_groups(primary);
}

TEST_F(FsmEntriesTest, RestartedStoreAndSplitChildrenInheritEntries) {
  TestReplica& primary = cluster.add_primary();
  append_wal_gradually(400);
  flush(primary);
  restart(primary);
  EXPECT_EQ(check_all_groups(primary), 0);
  EXPECT_EQ(check_all_groups(cluster.add_child(ShardId{1}, 2, kLeftRange)), 0);
  EXPECT_EQ(check_all_groups(cluster.add_child(ShardId{1}, 3, kRightRange)), 0);
}

TEST_F(FsmEntriesTest, ChildrenOfSplitInPlaceInheritOutlines) {
  TestReplica& parent = cluster.add_primary();
  append_wal_gradually(100);
  flush(parent);
  for (const uint32_t shard_number : {2, 3}) cluster.copy_pointer(ShardId{1}, shard_number);
  const CounterIncrease replays(metrics.replayed_fsm_lookups);
  append_wal(20);  // The resolver has not applied these at the split.
  const std::array children{&cluster.add_replica(2, kLeftRange, &parent.node),
                            &cluster.add_replica(3, kRightRange, &parent.node)};
  for (TestReplica* child : children) ASSERT_TRUE(child->store->inherit_versions(*parent.store));
  parent.store.reset();
  for (TestReplica* child : children) check_all_groups(*child);
  append_wal_gradually(100);
  run_for(1s);
  for (TestReplica* child : children) check_all_groups(*child);
  EXPECT_EQ(replays.get_value(), 0);
}

TEST_F(FsmEntriesTest, BackgroundLoadsOutlinesAfterRestart) {
  TestReplica& primary = cluster.add_primary();
  append_wal_gradually(100);
  flush(primary);
  restart(primary);
  const CounterIncrease replays(metrics.replayed_fsm_lookups);
  const size_t previous_entry_count = entry_count;
  for (int round = 0; round < 3; ++round) {
    append_wal(30);
    run_for(1s);
  }
  EXPECT_GT(replays.get_value(), 0);
  EXPECT_LT(replays.get_value(), (entry_count - previous_entry_count) / 4);
  EXPECT_EQ(check_all_groups(primary), 0);
}

TEST_F(FsmEntriesTest, ReplaysBelowTheLastFlushLoadOutlinesToo) {
  TestReplica& primary = cluster.add_primary();
  append_wal_gradually(100);
  flush(primary);
  restart(primary);
  append_wal(30);
  flush(primary);
  ASSERT_GT(count_unresolved_entries(), 0);
  restart(primary);
  append_wal(1);
  const double old_replay_count = check_all_groups(primary);
  run_for(1s);
  const CounterIncrease replays(metrics.replayed_fsm_lookups);
  append_wal(30);
  run_for(1s);
  EXPECT_LT(replays.get_value(), old_replay_count / 4);  // A few pages change for the first time.
  EXPECT_EQ(check_all_groups(primary), 0);
}

TEST_F(FsmEntriesTest, RetentionDropsEntriesAndKeepsLaterOnes) {
  TestReplica& primary = cluster.add_primary();
  append_wal_gradually(300);
  const Lsn retention_lsn = get_last_lsn();
  append_wal_gradually(50);
  flush(primary);
  advance_retention(retention_lsn);
  ASSERT_EQ(load_published_manifest().oldest_lsn, retention_lsn);
  EXPECT_EQ(check_all_groups(primary), 0);
  // A leaf that has lost its image asks from further back, and gets the pages' last updates.
  const auto& [group, history] = *std::ranges::max_element(
      histories, {}, [](const auto& entry) { return entry.second.size(); });
  const Status status =
      cluster.simulator.run_task(check_lookup(primary, {group, Lsn{1}, get_last_lsn()}, false));
  EXPECT_TRUE(status) << to_string(status.error());
}

TEST_F(FsmEntriesTest, LayersWithoutEntriesAreReplayedUntilAPrimaryHasRewrittenThem) {
  TestReplica& writer = cluster.add_primary();
  append_wal_gradually(400);
  flush(writer);
  run_for(5s);
  writer.store.reset();
  remove_stored_entries(writer);
  TestReplica& replica = cluster.add_replica();
  append_wal_gradually(100);
  EXPECT_GT(check_all_groups(replica), 0);
  EXPECT_GT(check_all_groups(replica), 0);

  cluster.promote(replica);
  run_for(20s);
  flush(replica);
  for (const LayerInfo& layer : load_published_manifest().layers) {
    EXPECT_EQ(layer.unlisted_fsm_lsn, Lsn{});
  }
  restart(replica);
  EXPECT_EQ(check_all_groups(replica), 0);
}

TEST_F(FsmEntriesTest, LookupChecksQueuedEvidenceAgainstLayersWithoutEntries) {
  TestReplica& writer = cluster.add_primary();
  append_wal_gradually(100);
  flush(writer);
  run_for(5s);
  writer.store.reset();
  remove_stored_entries(writer);
  TestReplica& secondary = cluster.add_replica();  // It has no background verification.
  const PageKey group = histories.begin()->first;
  const auto [update_lsn, block, value] = histories.begin()->second.back();
  const GroupRange range{group, update_lsn - 1, get_last_lsn()};
  ASSERT_TRUE(cluster.simulator.run_task(check_lookup(secondary, range, false)));

  append({make_image({group.relation, Fork::kMain, block}, 1)});
  const Status status = cluster.simulator.run_task(check_lookup(secondary, range, false));
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().code, ErrorCode::kCorruption) << to_string(status.error());
}

// The last FSM update of failed_key is at update_lsn, from which the page is quarantined.
class FsmQuarantineTest : public FsmEntriesTest {
 protected:
  void SetUp() override {
    append_wal_gradually(700);
    const auto& [largest_group, history] = *std::ranges::max_element(
        histories, {}, [](const auto& entry) { return entry.second.size(); });
    group = failed_key = largest_group;
    for (auto update = history.rbegin(); update != history.rend(); ++update) {
      std::tie(update_lsn, failed_key.block, std::ignore) = *update;
      if (try_read(primary, failed_key, get_last_lsn()).value()->fsm_update) break;
    }
    primary.store->quarantine_key(failed_key, update_lsn, update_lsn, "test");
    ASSERT_FALSE(try_read(primary, failed_key, get_last_lsn()));
  }

  Status look_up_updates(Lsn lsn, Lsn after_lsn = Lsn{1}) {
    return cluster.simulator.run_task(check_lookup(primary, {group, after_lsn, lsn}, false));
  }

  TestReplica& primary = cluster.add_primary();
  PageKey group;
  PageKey failed_key;
  Lsn update_lsn;
};

TEST_F(FsmQuarantineTest, RefusesOnlyTheUpdatesOfFailedVersions) {
  EXPECT_TRUE(look_up_updates(update_lsn - 1));
  for (const Lsn lsn : {update_lsn, get_last_lsn()}) {
    const Status refusal = look_up_updates(lsn);
    ASSERT_FALSE(refusal);
    EXPECT_EQ(refusal.error().code, ErrorCode::kCorruption);
  }
  EXPECT_TRUE(look_up_updates(get_last_lsn(), update_lsn));
}

TEST_F(FsmQuarantineTest, ImageThatUpdatesNoSlotEndsTheRefusal) {
  const Lsn lsn = append({make_base(failed_key, 1)});
  EXPECT_TRUE(look_up_updates(lsn));
  flush(primary);
  restart(primary);
  check_all_groups(primary);
  EXPECT_FALSE(try_read(primary, failed_key, update_lsn));
}

TEST_F(FsmQuarantineTest, TruncationEndsTheRefusalAlsoJustBeforeIt) {
  const Lsn lsn = append({{PieceKind::kTruncateFork, failed_key}}, 0);
  EXPECT_TRUE(look_up_updates(lsn - 1));
}

TEST_F(FsmQuarantineTest, SealedShardAnswersForItsChildren) {
  primary.store->seal();
  EXPECT_TRUE(look_up_updates(get_last_lsn()));
}

TEST_F(FsmQuarantineTest, RetentionCanImageTheLeaf) {
  primary.store->set_retention({}, update_lsn);
  EXPECT_TRUE(look_up_updates(update_lsn));
  EXPECT_FALSE(look_up_updates(append({make_extension(1)})));
}

TEST_F(FsmEntriesTest, LookupRefusesKeysAndSlotsThatNoLeafHas) {
  TestReplica& primary = cluster.add_primary();
  const Lsn lsn = append_wal(1);
  const auto get_error_code = [&](const PageKey& key, uint16_t slot) {
    return cluster.simulator.run_task(primary.store->find_fsm_updates(key, {.slots = {slot}}, lsn))
        .error()
        .code;
  };
  EXPECT_EQ(get_error_code({kForkId.relation, Fork::kVm, 0}, 0), ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_error_code(make_key(0), postgres::kSlotsPerFsmPage), ErrorCode::kInvalidArgument);
}

class FsmEntriesWithoutOutlinesTest : public FsmEntriesTest {
 protected:
  FsmEntriesWithoutOutlinesTest() : FsmEntriesTest(0) {}
};

TEST_F(FsmEntriesWithoutOutlinesTest, ConcurrentLookupsShareTheirReplays) {
  TestReplica& replica = cluster.add_replica();
  append_wal(200);
  const double replay_count = check_all_groups(replica);
  EXPECT_GT(replay_count, 0);
  EXPECT_LT(replay_count, entry_count / 4);
  EXPECT_EQ(check_all_groups(replica), 0);
}

TEST_F(FsmEntriesWithoutOutlinesTest, FlushDoesNotWaitAndNextPrimaryResolvesItsLayers) {
  TestReplica& primary = cluster.add_primary();
  append_wal_gradually(100);
  flush(primary);
  restart(primary);
  append_wal(50);
  flush(primary);
  ASSERT_GT(count_unresolved_entries(), 0);
  restart(primary);
  ASSERT_TRUE(cluster.simulator.run_task(primary.store->prefetch_layers()));
  run_for(20s);
  restart(primary);
  EXPECT_EQ(check_all_groups(primary), 0);
}

TEST_F(FsmEntriesWithoutOutlinesTest, LookupsMatchReplayAcrossRandomRoleChanges) {
  RandomSource& random = cluster.simulator.get_random_source();
  const std::array replicas{&cluster.add_primary(), &cluster.add_replica()};
  append_wal(50);
  for (int round = 0; round < 60; ++round) {
    append_wal(random.draw_between(1, 20));
    run_for(random.draw_duration(0ms, random.draw_boolean(0.2) ? 3s : 30ms));
    TestReplica& replica = *replicas[random.draw_below(2)];
    if (random.draw_boolean(0.2)) restart(replica, random.draw_boolean(0.5));
    if (random.draw_boolean(0.2)) cluster.promote(replica);
    if (random.draw_boolean(0.3)) check_all_groups(*replicas[random.draw_below(2)]);
  }
}

}  // namespace
}  // namespace pagestore::storage::testing
