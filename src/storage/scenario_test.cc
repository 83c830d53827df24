// Histories that have caused bugs in other page stores.
#include <gtest/gtest.h>

#include "storage/testing/store_fixture.h"
#include "tests/hooks/hooks.h"

namespace pagestore::storage::testing {
namespace {

using StorageScenarioTest = StoreFixture;

TEST_F(StorageScenarioTest, SkippedBlocksAreAbsentAlsoAfterTruncationAndRegrowth) {
  TestReplica& replica = cluster.add_primary();
  const BlockNumber far_block = 2 + 3 * kStripeSizePages;
  append({make_base(make_key(0), 1), make_base(make_key(1), 2), make_extension(2)});
  const Lsn extended_lsn =
      append({make_base(make_key(far_block), 3), make_extension(far_block + 1)});
  flush(replica);
  append({{PieceKind::kTruncateFork, make_key(1)},
          make_size_piece(PieceKind::kSizeTruncation, kForkId, 1)});
  const Lsn regrown_lsn =
      append({make_base(make_key(far_block + 1), 4), make_extension(far_block + 2)});

  EXPECT_EQ(read(replica, kSizeKey, extended_lsn)->size.block_count, far_block + 1);
  EXPECT_EQ(read(replica, kSizeKey, regrown_lsn)->size.block_count, far_block + 2);
  for (BlockNumber block = 0; block <= far_block; ++block) {
    EXPECT_EQ(read(replica, make_key(block), extended_lsn)->page.has_value(),
              block < 2 || block == far_block);
    EXPECT_EQ(read(replica, make_key(block), regrown_lsn)->page.has_value(), block == 0);
  }
}

TEST_F(StorageScenarioTest, HistoricalReadDoesNotChangeLatestSize) {
  TestReplica& replica = cluster.add_primary();
  const Lsn small_lsn = append({make_extension(5)});
  const Lsn grown_lsn = append({make_extension(900)});
  const Lsn dropped_lsn = append({{PieceKind::kDropRelation, kSizeKey}});
  for (const bool restarts : {false, true}) {
    if (restarts) {
      flush(replica);
      restart(replica);
    }
    EXPECT_EQ(read(replica, kSizeKey, small_lsn)->size, (ForkSize{true, 5}));
    EXPECT_EQ(read(replica, kSizeKey, grown_lsn)->size, (ForkSize{true, 900}));
    EXPECT_EQ(read(replica, kSizeKey, small_lsn)->size, (ForkSize{true, 5}));
    EXPECT_EQ(read(replica, kSizeKey, dropped_lsn)->size, ForkSize{});
    EXPECT_EQ(read(replica, kSizeKey, grown_lsn)->size, (ForkSize{true, 900}));
  }
}

TEST_F(StorageScenarioTest, HighKeyFieldsSurviveFilesAndSplit) {
  TestReplica& parent = cluster.add_primary();
  std::vector<PageKey> keys;
  for (const uint32_t number : {1U << 23, 1U << 31, UINT32_MAX}) {
    keys.push_back({{{number, 5}, 9}, Fork::kMain, 1});
    keys.push_back({{{1663, number}, 9}, Fork::kVm, 1});
    keys.push_back({{{1663, 5}, number}, Fork::kInit, 1});
    keys.push_back({{{number, number}, number}, Fork::kInit, number - 1});
  }
  for (const PageKey& key : keys) append({make_base(key, compute_key_hash(key))});
  flush(parent);
  TestReplica& left = cluster.add_child(ShardId{1}, 2, kLeftRange);
  TestReplica& right = cluster.add_child(ShardId{1}, 3, kRightRange);
  for (const PageKey& key : keys) {
    const bool is_left = kLeftRange.contains(compute_stripe_hash(key, kStripeSizePages));
    EXPECT_TRUE(read(is_left ? left : right, key, get_last_lsn())->page);
  }
}

TEST_F(StorageScenarioTest, PublishedPositionDoesNotPassFailedFlush) {
  TestReplica& replica = cluster.add_primary();
  append({make_base(make_key(0), 1)});
  const LogPosition flushed_position = flush(replica).position;
  replica.node.get_disk().get_faults().capacity_bytes = 0;
  append({make_delta(make_key(0), 0x1234)});
  for (int second = 0; second < 10; ++second) {
    append({});
    cluster.set_retention({}, flushed_position.lsn);  // Causes a publication.
    run_for(1s);
  }
  EXPECT_EQ(get_pointer().position, flushed_position);
  EXPECT_EQ(get_pointer().prepared_lsn, flushed_position.lsn);
  EXPECT_EQ(cluster.simulator.run_task(replica.store->flush()).error().code, ErrorCode::kTimeout);

  restart(replica);
  expect_values(replica, 1);
  replica.node.get_disk().get_faults() = {};
  EXPECT_EQ(flush(replica).position, cluster.log.get_position());
}

TEST_F(StorageScenarioTest, IdleShardPublishesOnlyItsPosition) {
  TestReplica& replica = cluster.add_primary();
  append({make_base(make_key(0), 1)});
  const std::string manifest_name = flush(replica).object_name;
  const size_t object_count = get_objects().size();
  append({});
  run_for(3 * cluster.options.max_flush_age);
  EXPECT_EQ(get_pointer().position, cluster.log.get_position());
  EXPECT_EQ(get_pointer().object_name, manifest_name);
  EXPECT_EQ(get_objects().size(), object_count + 1);
  EXPECT_TRUE(get_objects().rbegin()->first.ends_with(".pointer"));
}

TEST_F(StorageScenarioTest, LateDeletionCannotRemoveRecreatedLayer) {
  TestReplica& replica = cluster.add_primary();
  write_pages(8, 2);
  flush(replica);
  const auto published_objects = get_objects();
  cluster.pointer_faults.is_unavailable = true;
  write_pages(8, 30);
  run_for(5s);
  std::vector<std::string> abandoned_names;
  for (const auto& [name, content] : get_objects()) {
    if (!published_objects.contains(name)) abandoned_names.push_back(name);
  }
  ASSERT_FALSE(abandoned_names.empty());

  cluster.pointer_faults = {};
  restart(replica);
  flush(replica);
  run_for(5s);
  for (const std::string& name : abandoned_names) get_objects().erase(name);
  restart(replica);
  expect_values(replica, 8);
}

TEST_F(StorageScenarioTest, FormerOwnerNeitherPublishesNorServesStalePages) {
  TestReplica& former = cluster.add_primary();
  write_pages(8, 10);
  const ManifestPointer first_pointer = flush(former);
  former.node.pause();
  for (int move_count = 0; move_count < 3; ++move_count) {
    TestReplica& owner = cluster.add_primary();
    write_pages(8, 30);
    flush(owner);
    run_for(5s);
    EXPECT_GT(collect(), 0);
  }
  ASSERT_FALSE(get_objects().contains(first_pointer.object_name));
  const ManifestPointer pointer = get_pointer();

  former.node.resume();
  // A replayed first attach command.
  TestReplica& replayed = cluster.add_replica();
  replayed.store = replayed.engine->open_store(replayed.identity, first_pointer, replayed);
  replayed.store->set_primary(true);
  for (TestReplica* stale : {&former, &replayed}) {
    ASSERT_TRUE(stale->ingest_log());
    EXPECT_EQ(cluster.simulator.run_task(stale->store->flush()).error().code,
              ErrorCode::kNotLeader);
    collect();
    expect_values(*stale, 8);
  }
  EXPECT_EQ(get_pointer().revision, pointer.revision);
  expect_values(cluster.add_replica(), 8);
}

// Returns true if a collection between an upload and its publication leaves the shard readable.
bool survives_collection_before_publication() {
  TestCluster cluster;
  TestReplica& replica = cluster.add_primary();
  cluster.log.append_entry({make_base(make_key(0), 1)});
  CHECK(replica.ingest_log() && cluster.simulator.run_task(replica.store->flush()));
  const Lsn lsn = cluster.log.append_entry({make_delta(make_key(0), 0x1234)});
  CHECK(replica.ingest_log());
  cluster.pointer_faults = {.min_latency = 10s, .max_latency = 10s};
  cluster.simulator.run_for(5s);
  CHECK(cluster.simulator.run_task(cluster.collect()));
  cluster.pointer_faults = {};
  CHECK(cluster.simulator.run_task(replica.store->flush()));
  return cluster.simulator.run_task(cluster.check_value(cluster.add_replica(), make_key(0), lsn))
      .has_value();
}

TEST(StorageCollectorTest, SparesUploadThatAwaitsPublication) {
  EXPECT_TRUE(survives_collection_before_publication());
  const ScopedTestHook hook("defect.storage.collect_unpublished_upload");
  EXPECT_FALSE(survives_collection_before_publication());
}

TEST_F(StorageScenarioTest, CachedPageDoesNotHideNewerImage) {
  TestReplica& replica = cluster.add_primary();
  const PageKey key = make_key(0);
  const Lsn first_lsn = append({make_base(key, 1)});
  read(replica, key, first_lsn);
  write_deltas(key, 5 * cluster.options.image_delta_count);
  flush(replica);
  const auto versions = cluster.simulator.run_task(replica.store->explain(key, get_last_lsn()));
  ASSERT_EQ(versions->front().kind, PieceKind::kImage);

  for (const bool restarts : {false, true}) {
    if (restarts) restart(replica);
    for (Lsn lsn = first_lsn; lsn <= get_last_lsn(); lsn = lsn + 13 * kLsnStep)
      read(replica, key, lsn);
    for (Lsn lsn = get_last_lsn(); lsn >= first_lsn; lsn = lsn - kLsnStep) read(replica, key, lsn);
  }
}

// Compression would shrink the test's layers to one chunk.
class UncompressedScenarioTest : public StoreFixture {
 protected:
  UncompressedScenarioTest() : StoreFixture(make_options()) {}

  static StorageOptions make_options() {
    StorageOptions options = make_tiny_options();
    options.layer_compression = Compression::kNone;
    return options;
  }
};

TEST_F(UncompressedScenarioTest, ReadThatRacesWithCompactionAndCollectionIsRightOrRefused) {
  constexpr BlockNumber kPageCount =
      200;  // A layer has several chunks, so a read has several steps.
  TestReplica& primary = cluster.add_primary();
  write_pages(kPageCount, 3);
  flush(primary);
  const Lsn old_lsn = get_last_lsn();
  write_pages(kPageCount, 3);
  flush(primary);
  const Lsn lsn = get_last_lsn();
  TestReplica& reader = cluster.add_replica();
  TaskGroup reads;
  Scheduler& scheduler = cluster.control_node.get_runtime();
  auto old_read = start_task(scheduler, reads, cluster.check_value(reader, make_key(0), old_lsn));
  auto new_read = start_task(scheduler, reads, cluster.check_value(reader, make_key(1), lsn));
  // Stops both reads after their first local file.
  cluster.simulator.run_until([&] { return !reader.node.get_disk().get_file_paths().empty(); });
  reader.node.pause();
  ASSERT_FALSE(old_read.is_ready() || new_read.is_ready());

  advance_retention(lsn);
  EXPECT_GT(collect(), 0);
  reader.node.resume();
  EXPECT_EQ(cluster.simulator.run_task(std::move(old_read)).error().code, ErrorCode::kLsnTooOld);
  EXPECT_TRUE(cluster.simulator.run_task(std::move(new_read)));
}

// Layers of one chunk, which are deleted before either read has stored any data.
TEST_F(StorageScenarioTest, FirstFetchThatRacesWithCollectionIsRightOrRefused) {
  TestReplica& primary = cluster.add_primary();
  write_pages(8, 3);
  flush(primary);
  const Lsn old_lsn = get_last_lsn();
  write_pages(8, 3);
  flush(primary);
  const Lsn lsn = get_last_lsn();
  TestReplica& reader = cluster.add_replica();
  TaskGroup reads;
  Scheduler& scheduler = cluster.control_node.get_runtime();
  auto old_read = start_task(scheduler, reads, cluster.check_value(reader, make_key(0), old_lsn));
  auto new_read = start_task(scheduler, reads, cluster.check_value(reader, make_key(1), lsn));
  reader.node.pause();
  ASSERT_FALSE(old_read.is_ready() || new_read.is_ready());

  advance_retention(lsn);
  EXPECT_GT(collect(), 0);
  reader.node.resume();
  const Status old_status = cluster.simulator.run_task(std::move(old_read));
  EXPECT_TRUE(old_status || old_status.error().code == ErrorCode::kLsnTooOld);
  EXPECT_TRUE(cluster.simulator.run_task(std::move(new_read)));
}

}  // namespace
}  // namespace pagestore::storage::testing
