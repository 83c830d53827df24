// Ingest and reads while etcd or the object store is down, and the publication afterwards.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "storage/layered_store.h"
#include "storage/testing/store_fixture.h"
#include "tests/hooks/hooks.h"

namespace pagestore::storage::testing {
namespace {

constexpr BlockNumber kPageCount = 50;

StorageOptions make_outage_options() {
  StorageOptions options = make_tiny_options();
  options.write_buffer_bytes = 4 * options.flush_threshold_bytes;
  options.max_unpublished_bytes = 64 * kMiB;
  options.image_delta_count = 2048;
  return options;
}

class FlusherTest : public StoreFixture {
 protected:
  FlusherTest() : StoreFixture(make_outage_options()) {}

  // Writes about 20 times the write buffer.
  void write_for_two_minutes(std::initializer_list<const TestReplica*> primaries) {
    for (int round = 0; round < 1200; ++round) {
      write_pages(kPageCount, 1);
      run_for(100ms);
      for (const TestReplica* replica : primaries) {
        ASSERT_LT(replica->engine->get_write_pressure(*replica->store), 1) << "round=" << round;
        const StoreState& state = static_cast<LayeredStore&>(*replica->store).get_state();
        ASSERT_LE(state.get_layers()->layers.size(), 3 * cluster.options.max_layer_count);
      }
    }
  }

  void expect_publication_after_outage(TestReplica& replica) {
    cluster.pointer_faults = get_object_faults() = {};
    EXPECT_EQ(flush(replica).position, cluster.log.get_position());
    collect();
    restart(replica);
    expect_values(replica, kPageCount);
  }

  TestReplica& add_restarted_primary() {
    TestReplica& replica = cluster.add_primary();
    write_pages(kPageCount, 2);
    flush(replica);
    restart(replica);
    return replica;
  }

  ServiceFaults& get_object_faults() { return cluster.simulator.get_object_store_state().faults; }
};

TEST_F(FlusherTest, PrimaryWithoutWriterTermIngestsWhileEtcdIsDown) {
  TestReplica& replica = add_restarted_primary();
  cluster.pointer_faults.is_unavailable = true;
  write_for_two_minutes({&replica});
  expect_values(replica, kPageCount);
  expect_publication_after_outage(replica);
}

TEST_F(FlusherTest, PrimaryWithoutManifestIngestsWhileObjectStoreIsDown) {
  TestReplica& replica = add_restarted_primary();
  get_object_faults().is_unavailable = true;
  write_for_two_minutes({&replica});
  expect_publication_after_outage(replica);
}

TEST_F(FlusherTest, FlushWithoutManifestDoesNotRollCachedPagePastStoredPiece) {
  TestReplica& replica = cluster.add_primary();
  const StoreState& state = static_cast<LayeredStore&>(*replica.store).get_state();
  replica.node.get_disk().get_faults().cached_read_probability = 0;
  // The second read updates the cached page from a stored layer, which registers it for rolling.
  for (int round = 0; round < 2; ++round) {
    write_pages(kPageCount, 1);
    flush(replica);
    expect_values(replica, 1);
  }
  ASSERT_TRUE(state.reader.cache_roller);

  // Another primary stores a piece that the cached page lacks.
  replica.store->set_primary(false);
  TestReplica& other_primary = cluster.add_primary();
  write_pages(kPageCount, 1);
  flush(other_primary);
  other_primary.crash();
  run_for(1min);
  ASSERT_EQ(replica.store->get_pointer().position, cluster.log.get_position());

  // The local copy of the manifest is damaged, so it cannot replace the object.
  for (const std::string& path : replica.node.get_disk().get_file_paths()) {
    if (path.find("-manifests/") != std::string::npos) replica.node.get_disk().flip_bit(path, 100);
  }
  get_object_faults().is_unavailable = true;
  cluster.promote(replica);
  for (int round = 0; round < 1200 && !state.versions.has_orphan_layer(); ++round) {
    write_pages(kPageCount, 1);
    run_for(100ms);
  }
  ASSERT_FALSE(state.get_layers()->is_loaded);
  ASSERT_TRUE(state.versions.has_orphan_layer());
  get_object_faults() = {};
  expect_values(replica, 1);
}

TEST_F(FlusherTest, WriterMergesItsUnpublishedLayers) {
  TestReplica& replica = cluster.add_primary();
  write_pages(kPageCount, 2);
  flush(replica);
  get_object_faults().is_unavailable = true;
  write_for_two_minutes({&replica});
  expect_values(replica, kPageCount);
  expect_publication_after_outage(replica);
}

TEST_F(FlusherTest, SplitChildrenIngestWhileEtcdAndObjectStoreAreDown) {
  TestReplica& parent = cluster.add_primary();
  write_pages(kPageCount, 2);
  flush(parent);
  cluster.copy_pointer(ShardId{1}, 2);
  cluster.copy_pointer(ShardId{1}, 3);
  cluster.pointer_faults.is_unavailable = get_object_faults().is_unavailable = true;
  write_pages(kPageCount, 30);
  run_for(100ms);
  TestReplica& left = cluster.add_replica(2, kLeftRange, &parent.node);
  TestReplica& right = cluster.add_replica(3, kRightRange, &parent.node);
  for (TestReplica* child : {&left, &right}) {
    ASSERT_TRUE(child->store->inherit_versions(*parent.store));
    cluster.promote(*child);
  }
  parent.store.reset();
  write_for_two_minutes({&left, &right});
  for (TestReplica* child : {&left, &right}) expect_values(*child, kPageCount);
  for (TestReplica* child : {&left, &right}) {
    expect_publication_after_outage(*child);
    TestReplica& sibling = child == &left ? right : left;
    sibling.start();
    cluster.promote(sibling);
    ASSERT_TRUE(sibling.ingest_log());
  }
}

TEST_F(FlusherTest, OrphansThatFillTheDiskAreIngestedAgain) {
  TestReplica& replica = add_restarted_primary();
  cluster.pointer_faults.is_unavailable = true;
  write_for_two_minutes({&replica});
  run_for(1s);
  SimulatedDisk& disk = replica.node.get_disk();
  disk.get_faults().capacity_bytes = disk.get_used_bytes() / 4 * 5;
  cluster.pointer_faults = {};
  run_for(10s);
  ASSERT_LT(replica.store->get_position().index, 10);
  for (uint64_t index = 0; index <= cluster.log.get_position().index; ++index) {
    ASSERT_TRUE(replica.ingest_log(index));
    run_for(20ms);
  }
  expect_publication_after_outage(replica);
}

TEST_F(FlusherTest, NothingIsPublishedThatAProvisionalUploadHasLost) {
  TestReplica& replica = cluster.add_primary();
  const StoreState& state = static_cast<LayeredStore&>(*replica.store).get_state();
  write_pages(kPageCount, 2);
  const LogPosition position = flush(replica).position;
  const std::map<std::string, Buffer> older_copy = get_objects();
  get_object_faults().is_unavailable = true;
  write_pages(kPageCount, 2);
  run_for(10s);
  get_object_faults() = {};
  for (const LayerFilePtr& file : state.get_layers()->layers.back().layer->files) {
    ASSERT_TRUE(cluster.simulator.run_task(
        state.context.disk_cache.upload_file(*file, /*is_provisional=*/true)));
    ASSERT_TRUE(file->is_provisional());
  }
  get_objects() = older_copy;
  run_for(10s);
  EXPECT_EQ(get_pointer().position, position);
  ASSERT_TRUE(replica.ingest_log());
  expect_publication_after_outage(replica);
}

StorageOptions make_small_cache_options() {
  StorageOptions options = make_tiny_options();
  options.disk_cache_bytes = 160 * kKiB;
  options.target_file_bytes = 1 * kMiB;
  return options;
}

class SmallCacheTest : public StoreFixture {
 protected:
  SmallCacheTest() : StoreFixture(make_small_cache_options()) {}
};

// An open bug: journal/bugs/bug-compaction-evicts-published-layers.md.
TEST_F(SmallCacheTest, FlushEvictsNoLayerDuringAnOutage) {
  const ScopedTestHook hold("hold.storage.compaction");
  TestReplica& replica = cluster.add_primary();
  const StoreState& state = static_cast<LayeredStore&>(*replica.store).get_state();
  BlockNumber page_count = 0;
  const auto append_pages = [&] {
    for (int index = 0; index < 250; ++index) {
      append({make_base(make_key(page_count++), draw_content())});
    }
  };
  while (state.context.disk_cache.get_used_bytes() < cluster.options.disk_cache_bytes / 4 * 3) {
    append_pages();
    flush(replica);
  }
  const BlockNumber cached_count = page_count;
  const Lsn lsn = get_last_lsn();
  const auto are_pages_readable = [&] {
    return std::ranges::all_of(
        std::views::iota(BlockNumber{0}, cached_count),
        [&](BlockNumber block) { return try_read(replica, make_key(block), lsn).has_value(); });
  };
  cluster.simulator.get_object_store_state().faults.is_unavailable = true;
  ASSERT_TRUE(are_pages_readable());
  while (page_count < cached_count * 3 / 2) append_pages();
  run_for(2h);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(are_pages_readable()), "are_pages_readable");
}

TEST_F(SmallCacheTest, CompactionEvictsNoLayerDuringAnOutage) {
  TestReplica& replica = cluster.add_primary();
  const StoreState& state = static_cast<LayeredStore&>(*replica.store).get_state();
  BlockNumber page_count = 0;
  {
    const ScopedTestHook hold("hold.storage.compaction");
    while (state.context.disk_cache.get_used_bytes() < cluster.options.disk_cache_bytes / 4 * 3) {
      for (int index = 0; index < 250; ++index) {
        append({make_base(make_key(page_count++), draw_content())});
      }
      flush(replica);
    }
    ASSERT_GE(state.get_layers()->layers.size(), cluster.options.compaction_fanout);
    cluster.simulator.get_object_store_state().faults.is_unavailable = true;
  }
  const size_t layer_count = state.get_layers()->layers.size();
  run_for(1min);
  for (BlockNumber block = 0; block < page_count; ++block) {
    ASSERT_TRUE(try_read(replica, make_key(block), get_last_lsn())) << "block=" << block;
  }
  cluster.simulator.get_object_store_state().faults = {};
  run_for(10s);
  expect_values(replica, page_count);
  EXPECT_LT(state.get_layers()->layers.size(), layer_count);
}

}  // namespace
}  // namespace pagestore::storage::testing
