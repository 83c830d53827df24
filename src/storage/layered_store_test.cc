#include "storage/layered_store.h"

#include <gtest/gtest.h>

#include "storage/testing/store_fixture.h"

namespace pagestore::storage::testing {
namespace {

using LayeredStoreTest = StoreFixture;

constexpr PageKey kFsmKey{kForkId.relation, Fork::kFsm, 2};
constexpr DirectoryId kCopiedDirectory{1663, 6};

PageKey make_copied_key(PageKey key) {
  key.relation.directory = kCopiedDirectory;
  return key;
}

Buffer encode_pieces(const std::vector<std::pair<OwnedPiece, uint64_t>>& pieces) {
  PieceWriter writer;
  for (auto [piece, lsn] : pieces) {
    piece.lsn = {lsn};
    writer.append(piece.get_piece());
  }
  return writer.take_bytes();
}

TEST_F(LayeredStoreTest, IngestRejectsBadBatchWithoutChange) {
  TestReplica& replica = cluster.add_replica(1, kLeftRange);
  PageKey own_key = make_key(0);
  PageKey foreign_key = make_key(0);
  while (!kLeftRange.contains(compute_stripe_hash(own_key, kStripeSizePages))) ++own_key.block;
  while (kLeftRange.contains(compute_stripe_hash(foreign_key, kStripeSizePages)))
    ++foreign_key.block;
  const Lsn lsn = append({}, 5);
  const OwnedPiece good = make_base(own_key, 1);
  const Buffer good_bytes = encode_pieces({{good, 100}, {good, 200}});
  for (const Buffer& pieces :
       {good_bytes.get_slice(0, good_bytes.size() - 1),
        encode_pieces({{good, 100}, {make_base(foreign_key, 1), 200}}),
        encode_pieces({{good, 100}, {good, 99}}), encode_pieces({{good, lsn.value}}),
        encode_pieces({{good, 100}, {{PieceKind::kImage, own_key}, 200}}),
        encode_pieces({{good, 100}, {make_copy(kDirectory, kDirectory), 200}})}) {
    EXPECT_EQ(replica.store->ingest({1, 2, Lsn{200}}, pieces).error().code, ErrorCode::kCorruption);
    EXPECT_EQ(replica.store->get_position(), cluster.log.get_position());
  }
  EXPECT_FALSE(read(replica, own_key, append({}, 100))->page);
  EXPECT_EQ(try_read(replica, own_key, get_last_lsn() + 1).error().code, ErrorCode::kUnavailable);
}

TEST_F(LayeredStoreTest, ImportSurvivesRestartBeforeItsEnd) {
  TestReplica& replica = cluster.add_primary();
  for (BlockNumber block = 0; block < 40; ++block) {
    cluster.log.append_import({make_imported_page(make_key(block), block)}, Lsn{5000}, block == 39);
    ASSERT_TRUE(replica.ingest_log());
    run_for(10ms);
    if (block == 25) restart(replica);
    if (block == 30) EXPECT_FALSE(read(replica, make_key(0), {})->page);
  }
  expect_values(replica, 40);
}

TEST_F(LayeredStoreTest, ImageUsesPageThatWasImportedIntoEarlierLayer) {
  TestReplica& replica = cluster.add_primary();
  cluster.log.append_import({make_imported_page(make_key(0), 1)}, Lsn{5000}, false);
  ASSERT_TRUE(replica.ingest_log());
  flush(replica);
  cluster.log.append_import({make_imported_page(make_key(1), 2)}, Lsn{5000}, true);
  ASSERT_TRUE(replica.ingest_log());
  EXPECT_FALSE(read(replica, make_key(0), Lsn{4999})->page);
  const CounterIncrease images(metrics.ingest_images);
  write_deltas(make_key(0), cluster.options.image_delta_count);
  run_for(100ms);
  EXPECT_EQ(images.get_value(), 1);
  expect_values(replica, 2);
}

TEST_F(LayeredStoreTest, HotPageNeedsFewDeltasAtAnyLsn) {
  TestReplica& replica = cluster.add_primary();
  const Lsn first_lsn = append({make_base(make_key(0), 1)});
  write_deltas(make_key(0), 1000);
  for (Lsn lsn = first_lsn; lsn <= get_last_lsn(); lsn = lsn + 7 * kLsnStep) {
    const auto versions = cluster.simulator.run_task(replica.store->explain(make_key(0), lsn));
    EXPECT_LE(versions->size(), 4 * cluster.options.image_delta_count);
    read(replica, make_key(0), lsn);
  }
}

TEST_F(LayeredStoreTest, ConcurrentReadsOfLongChainsAgreeWithTheModel) {
  TestReplica& replica = cluster.add_primary();
  const PageKey key = make_key(0);
  const Lsn first_lsn = append({make_base(key, 1)});
  for (size_t count = 0; count < 6000; ++count) {
    cluster.log.append_entry({make_delta(key, draw_content())});
  }
  // The images start only after this has returned.
  ASSERT_TRUE(replica.ingest_log());
  const std::array lsns{first_lsn + 300 * kLsnStep, get_last_lsn() - 100 * kLsnStep,
                        get_last_lsn() - 200 * kLsnStep, get_last_lsn()};
  std::vector<Task<Result<ValuePtr>>> reads;
  reads.reserve(lsns.size());
  for (const Lsn lsn : lsns) reads.push_back(replica.store->read_value(key, lsn));
  const CounterIncrease replayed_pieces(metrics.replayed_pieces);
  const auto values =
      cluster.simulator.run_task(wait_for_all(replica.node.get_runtime(), std::move(reads)));
  // The last read starts from the result of an earlier one.
  EXPECT_LT(replayed_pieces.get_value(), 3 * 5800);
  for (size_t index = 0; index < lsns.size(); ++index) {
    ASSERT_TRUE(values[index]);
    EXPECT_EQ((*values[index])->page, read(replica, key, lsns[index])->page);
  }
}

TEST_F(LayeredStoreTest, CachedValueNeedsOnlyNewerDeltas) {
  TestReplica& replica = cluster.add_primary();
  write_pages(2, 4);
  flush(replica);
  const ValuePtr value = read(replica, make_key(0), get_last_lsn());
  write_deltas(make_key(1), 1);
  EXPECT_EQ(read(replica, make_key(0), get_last_lsn()), value);

  write_deltas(make_key(0), 2);
  const CounterIncrease block_reads(metrics.block_reads);
  const CounterIncrease replayed_pieces(metrics.replayed_pieces);
  read(replica, make_key(0), get_last_lsn());
  EXPECT_EQ(block_reads.get_value(), 0);
  EXPECT_EQ(replayed_pieces.get_value(), 2);
  EXPECT_EQ(replica.store->get_hot_keys({}, 10), std::vector{make_key(0)});
}

TEST_F(LayeredStoreTest, CorruptCachedPageIsRebuilt) {
  TestReplica& replica = cluster.add_primary();
  write_pages(1, 3);
  const CounterIncrease corruptions(metrics.memory_corruptions);
  const_cast<Value&>(*read(replica, make_key(0), get_last_lsn())).page->back() ^= 1;
  write_deltas(make_key(0), 1);
  read(replica, make_key(0), get_last_lsn());
  EXPECT_EQ(corruptions.get_value(), 1);
}

TEST_F(LayeredStoreTest, ReplayFailureIsNotImagedAndAffectsOneKey) {
  TestReplica& replica = cluster.add_primary();
  write_pages(4, 1);
  const Lsn good_lsn = get_last_lsn();
  append({{PieceKind::kBlockDelta, make_key(0), Buffer::copy_from(to_bytes("x"))}});
  write_pages(4, 100);
  EXPECT_TRUE(read(replica, make_key(0), good_lsn)->page);
  advance_retention(get_last_lsn());
  restart(replica);
  EXPECT_EQ(try_read(replica, make_key(0), get_last_lsn()).error().code, ErrorCode::kCorruption);
  EXPECT_TRUE(read(replica, make_key(1), get_last_lsn())->page);
  EXPECT_TRUE(read(replica, make_key(0), append({make_base(make_key(0), 2)}))->page);
}

TEST_F(LayeredStoreTest, ExplainNamesKindsAndSources) {
  TestReplica& replica = cluster.add_primary();
  const Lsn base_lsn = append({make_base(make_key(0), 1)}, 0);
  flush(replica);
  write_deltas(make_key(0), 1);
  const auto versions =
      *cluster.simulator.run_task(replica.store->explain(make_key(0), get_last_lsn()));
  ASSERT_EQ(versions.size(), 2);
  EXPECT_EQ(versions[0].lsn, base_lsn);
  EXPECT_TRUE(get_objects().contains(versions[0].source));
  EXPECT_EQ(versions[1].kind, PieceKind::kBlockDelta);
  EXPECT_EQ(versions[1].record_type, "Generic/Generic");
  EXPECT_EQ(versions[1].source, "memory");
}

TEST_F(LayeredStoreTest, DependentValueIsNotCachedInsideAnEntry) {
  TestReplica& replica = cluster.add_primary();
  const Lsn end_lsn = append({make_candidate(kFsmKey, 0x1234, 2)}, 3);
  EXPECT_FALSE(read(replica, kFsmKey, end_lsn - 2 * kLsnStep)->page);
  EXPECT_TRUE(read(replica, kFsmKey, end_lsn)->page);
  EXPECT_FALSE(read(replica, kFsmKey, end_lsn - 2 * kLsnStep)->page);
  const size_t piece_count = replica.dependent_piece_count;
  read(replica, kFsmKey, append({}));
  EXPECT_EQ(replica.dependent_piece_count, piece_count);
}

TEST_F(LayeredStoreTest, LongDependentChainIsImagedInBackground) {
  TestReplica& replica = cluster.add_primary();
  for (int count = 0; count < 1000; ++count) append({make_candidate(kFsmKey, draw_content(), 0)});
  run_for(1s);
  flush(replica);
  restart(replica);
  replica.dependent_piece_count = 0;
  read(replica, kFsmKey, get_last_lsn());
  EXPECT_LT(replica.dependent_piece_count, cluster.options.dependent_image_piece_count);
}

Task<> exceed_budget(Scheduler& scheduler, DeviceReadBudget& budget) {
  while (true) {
    budget.add_reads(scheduler.get_time(), 64);
    co_await sleep_for(scheduler, 30ms);
  }
}

TEST_F(LayeredStoreTest, RetentionDoesNotPayForForegroundReadsAfterEachKey) {
  TestReplica& replica = cluster.add_primary();
  for (PageKey key = kFsmKey; key.block < 800; ++key.block)
    append({make_candidate(key, draw_content(), 0)});
  StoreState& state = static_cast<LayeredStore&>(*replica.store).get_state();
  TaskGroup tasks;
  tasks.spawn(exceed_budget(replica.node.get_runtime(), state.context.jobs.retention_budget));
  run_for(5s);
  cluster.set_retention(cluster.retention_lsn, get_last_lsn());
  EXPECT_TRUE(cluster.simulator.run_until(
      [this] { return get_pointer().prepared_lsn == get_last_lsn(); }, 20s));
}

// Every read of a stored chain takes the replay lock.
class RefusedChainTest : public StoreFixture {
 protected:
  RefusedChainTest() : StoreFixture(make_options()) {}

  static StorageOptions make_options() {
    StorageOptions options = make_tiny_options();
    options.chain_buffer_bytes = 0;
    options.idle_timeout = 1h;
    return options;
  }
};

TEST_F(RefusedChainTest, RateLimitOfABackgroundImageDelaysNeitherReadsNorRetention) {
  TestReplica& replica = cluster.add_primary();
  replica.background_replay_delay = 1min;
  for (int count = 0; count < 100; ++count) append({make_candidate(kFsmKey, draw_content(), 0)});
  flush(replica);
  // The first image can be of the layer in memory.
  const size_t piece_count = cluster.options.dependent_image_piece_count;
  ASSERT_TRUE(cluster.simulator.run_until(
      [&] { return replica.dependent_piece_count > piece_count; }, 2min));
  const TimePoint start_time = cluster.simulator.get_time();
  read(replica, kFsmKey, get_last_lsn());
  advance_retention(get_last_lsn());
  EXPECT_LT(cluster.simulator.get_time() - start_time, 30s);
}

TEST_F(LayeredStoreTest, CopyOutlivesItsSourceAndRetention) {
  TestReplica& replica = cluster.add_primary();
  write_pages(6, 3);
  append({make_extension(6), make_candidate(kFsmKey, 0x1234, 0)});
  append({make_copy(kDirectory, kCopiedDirectory)});
  write_pages(6, 1);
  append({{PieceKind::kDropDirectory, kSizeKey}, make_delta(make_copied_key(make_key(0)), 0x4321)});
  const Lsn lsn = get_last_lsn();
  for (const bool drops_history : {false, true}) {
    if (drops_history) {
      advance_retention(lsn);
      collect();
      restart(replica);
    }
    for (const PageKey& key : {make_key(0), make_key(5), kFsmKey}) {
      EXPECT_TRUE(read(replica, make_copied_key(key), lsn)->page);
      EXPECT_FALSE(read(replica, key, lsn)->page);
    }
    EXPECT_FALSE(read(replica, make_copied_key(make_key(6)), lsn)->page);
    EXPECT_EQ(*cluster.simulator.run_task(replica.store->list_forks(lsn)),
              std::vector{make_copied_key(kSizeKey).get_fork_id()});
  }
  EXPECT_EQ(try_read(replica, make_key(0), lsn - 1).error().code, ErrorCode::kLsnTooOld);
}

TEST_F(LayeredStoreTest, RetentionBoundsStoredBytes) {
  TestReplica& replica = cluster.add_primary();
  write_pages(10, 500);
  flush(replica);
  const size_t page_bytes = 10 * kPageSize;
  ASSERT_GT(get_object_bytes(), 10 * page_bytes);
  run_for(1s);
  EXPECT_GT(metrics.stored_bytes.Value(), page_bytes);
  EXPECT_GT(metrics.retained_piece_bytes.Value(), page_bytes);
  advance_retention(get_last_lsn());
  collect();
  EXPECT_GT(metrics.stored_bytes.Value(), 0);
  EXPECT_LE(metrics.stored_bytes.Value(), get_object_bytes());
  EXPECT_LT(metrics.retained_piece_bytes.Value(), page_bytes);
  EXPECT_LT(get_object_bytes(), page_bytes);
  EXPECT_LT(replica.node.get_disk().get_used_bytes(), page_bytes);
  expect_values(replica, 10);

  append({{PieceKind::kDropRelation, kSizeKey}});
  advance_retention(get_last_lsn());
  collect();
  EXPECT_LT(get_object_bytes(), kPageSize);
}

TEST_F(LayeredStoreTest, PreparationWithoutWorkPublishesOnlyThePointer) {
  TestReplica& replica = cluster.add_primary();
  write_pages(2, 1);
  const ManifestPointer pointer = flush(replica);
  cluster.set_retention({}, get_last_lsn() + 1);
  run_for(1s);
  EXPECT_EQ(get_pointer().prepared_lsn, Lsn{});
  append({});
  run_for(100ms);
  EXPECT_EQ(get_pointer().prepared_lsn, cluster.target_lsn);
  EXPECT_EQ(get_pointer().object_name, pointer.object_name);
}

TEST_F(LayeredStoreTest, CompactionBoundsLayerCount) {
  const double initial_layer_count = metrics.layers.Value();
  TestReplica& replica = cluster.add_primary();
  for (int count = 0; count < 100; ++count) {
    write_pages(1 + count * 7 % 50, 1);
    flush(replica);
    run_for(200ms);
    EXPECT_LE(metrics.layers.Value() - initial_layer_count, cluster.options.max_layer_count);
  }
  expect_values(replica, 50);
}

TEST_F(LayeredStoreTest, CollectorKeepsInheritedLayersUntilChildrenRewriteThem) {
  TestReplica& parent = cluster.add_primary();
  write_pages(40, 2);
  flush(parent);
  TestReplica& child = cluster.add_child(ShardId{1}, 2, kLeftRange);
  parent.crash();
  cluster.shards.erase(ShardId{1});
  cluster.removed_shard_ids.push_back(ShardId{1});
  collect();
  expect_values(child, 40);

  cluster.set_retention(get_last_lsn(), get_last_lsn());
  run_for(1s);
  collect();
  for (const auto& [name, content] : get_objects())
    EXPECT_EQ(parse_object_name(name)->shard_id, ShardId{2});
  restart(child);
  expect_values(child, 40);
}

TEST_F(LayeredStoreTest, SecondaryReleasesMemoryAndTakesOver) {
  TestReplica& primary = cluster.add_primary();
  TestReplica& secondary = cluster.add_replica();
  write_pages(20, 50);
  const uint64_t first_term = flush(primary).writer_term;
  run_for(5s);
  EXPECT_EQ(static_cast<LayeredStore&>(*secondary.store).get_state().get_buffered_bytes(), 0);
  EXPECT_EQ(cluster.simulator.run_task(secondary.store->flush()).error().code,
            ErrorCode::kNotLeader);

  write_pages(20, 1);
  primary.crash();
  cluster.promote(secondary);
  EXPECT_EQ(flush(secondary).writer_term, first_term + 1);
  expect_values(cluster.add_replica(), 20);
}

TEST_F(LayeredStoreTest, LayerOfEndedTermIsRewrittenBeforePublication) {
  TestReplica& first = cluster.add_primary();
  write_pages(20, 1);
  flush(first);
  TestReplica& second = cluster.add_replica();
  second.node.pause();
  cluster.pointer_faults.is_unavailable = true;
  write_pages(20, 3);
  run_for(5s);
  first.store->set_primary(false);
  cluster.pointer_faults = {};
  second.node.resume();
  cluster.promote(second);
  flush(second);
  second.crash();
  EXPECT_GT(collect(), 0);

  cluster.promote(first);
  EXPECT_EQ(flush(first).position, cluster.log.get_position());
  collect();
  expect_values(cluster.add_replica(), 20);
}

TEST_F(LayeredStoreTest, FlushesLocallyDuringOutageUpToBound) {
  TestReplica& replica = cluster.add_primary();
  write_pages(100, 1);
  const LogPosition position = flush(replica).position;
  cluster.simulator.get_object_store_state().faults.is_unavailable = true;
  while (!replica.engine->is_write_buffer_full(*replica.store)) {
    write_pages(100, 1);
    run_for(100ms);
  }
  const uint64_t local_bytes = replica.node.get_disk().get_used_bytes();
  EXPECT_GE(local_bytes, cluster.options.max_unpublished_bytes);
  EXPECT_LT(local_bytes, 2 * cluster.options.max_unpublished_bytes);
  EXPECT_EQ(get_pointer().position, position);
  expect_values(replica, 100);

  cluster.simulator.get_object_store_state().faults = {};
  flush(replica);
  EXPECT_FALSE(replica.engine->is_write_buffer_full(*replica.store));
  expect_values(cluster.add_replica(), 100);
}

TEST_F(LayeredStoreTest, DamagedUnpublishedLayerIsIngestedAgain) {
  TestReplica& replica = cluster.add_primary();
  write_pages(4, 1);
  const LogPosition position = flush(replica).position;
  cluster.simulator.get_object_store_state().faults.is_unavailable = true;
  write_pages(4, 2);
  run_for(5s);
  SimulatedDisk& disk = replica.node.get_disk();
  for (const std::string& path : disk.get_file_paths()) disk.flip_bit(path, 20);
  cluster.simulator.get_object_store_state().faults = {};
  run_for(5s);
  EXPECT_EQ(get_pointer().position, position);
  EXPECT_EQ(replica.store->get_position(), position);

  ASSERT_TRUE(replica.ingest_log());
  flush(replica);
  expect_values(cluster.add_replica(), 4);
}

TEST_F(LayeredStoreTest, IdleStoreHasNoTimerOrManifest) {
  const double initial_layer_count = metrics.layers.Value();
  TestReplica& replica = cluster.add_primary();
  write_pages(4, 1);
  run_for(1min);
  EXPECT_EQ(metrics.layers.Value(), initial_layer_count);
  const uint64_t event_count = cluster.simulator.get_event_count();
  run_for(1h);
  EXPECT_EQ(cluster.simulator.get_event_count(), event_count);
  expect_values(replica, 4);
  EXPECT_LE(sizeof(LayeredStore), 1536);
}

TEST_F(LayeredStoreTest, HandlesManyDroppedRelations) {
  constexpr uint32_t kRelationCount = 100'000;
  TestReplica& replica = cluster.add_primary();
  write_pages(1, 1);
  std::vector<OwnedPiece> drops;
  for (uint32_t index = 1; index <= kRelationCount; ++index) {
    drops.push_back({PieceKind::kDropRelation, {{kDirectory, 20'000 + index}}});
  }
  const PageKey dropped_key = drops[kRelationCount / 2].key;
  const Lsn created_lsn = append({make_base(dropped_key, 1)});
  append(std::move(drops));
  flush(replica);
  restart(replica);
  EXPECT_TRUE(read(replica, dropped_key, created_lsn)->page);
  EXPECT_FALSE(read(replica, dropped_key, get_last_lsn())->page);
  expect_values(replica, 1);
}

TEST_F(LayeredStoreTest, ShardsOfOneWorkerShareTheWriteBuffer) {
  constexpr uint32_t kShardCount = 64;
  constexpr uint32_t kRangeWidth = UINT32_MAX / kShardCount + 1;
  SimulatedNode& node = cluster.simulator.add_node("shared");
  for (uint32_t index = 0; index < kShardCount; ++index) {
    cluster.add_primary(1 + index, {index * kRangeWidth, index * kRangeWidth + (kRangeWidth - 1)},
                        &node);
  }
  const double initial_bytes = metrics.write_buffer_bytes.Value();
  for (int round = 0; round < 60; ++round) {
    write_pages(1000, 1);
    run_for(20ms);
    EXPECT_LE(metrics.write_buffer_bytes.Value() - initial_bytes,
              1.5 * cluster.options.write_buffer_bytes);
  }
  for (const auto& replica : cluster.replicas) expect_values(*replica, 1000);
}

}  // namespace
}  // namespace pagestore::storage::testing
