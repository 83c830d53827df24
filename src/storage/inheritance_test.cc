// Splits in place: ShardStore::inherit_versions and ShardStore::seal.
#include "storage/format/quarantine.h"
#include "storage/testing/store_fixture.h"
#include "tests/hooks/hooks.h"

namespace pagestore::storage::testing {
namespace {

constexpr BlockNumber kPageCount = 12;

class InheritanceTest : public StoreFixture {
 protected:
  InheritanceTest() : StoreFixture(make_options()) {
    write_pages(kPageCount, 2);
    flush(parent_);
  }

  static StorageOptions make_options() {
    StorageOptions options = make_tiny_options();
    options.flush_threshold_bytes = kMiB;
    options.write_buffer_bytes = 8 * kMiB;
    options.max_flush_age = 1h;
    options.idle_timeout = 1h;
    options.image_delta_count = 1000;
    return options;
  }

  void copy_pointers() {
    for (const uint32_t shard_number : {2, 3}) cluster.copy_pointer(ShardId{1}, shard_number);
  }
  // Returns the children, which are secondaries.
  std::array<TestReplica*, 2> split_parent() {
    const std::array children{&cluster.add_replica(2, kLeftRange, &parent_.node),
                              &cluster.add_replica(3, kRightRange, &parent_.node)};
    for (TestReplica* child : children) {
      EXPECT_TRUE(child->store->inherit_versions(*parent_.store));
      EXPECT_EQ(child->store->get_position(), cluster.log.get_position());
    }
    return children;
  }
  void retire_parent() {
    parent_.store.reset();
    cluster.shards.erase(ShardId{1});
    cluster.removed_shard_ids.push_back(ShardId{1});
    EXPECT_GT(collect(), 0);
  }

  TestReplica& parent_ = cluster.add_primary();
};

TEST_F(InheritanceTest, ChildrenShareMemoryAndCachedPagesWithoutIo) {
  copy_pointers();
  write_pages(kPageCount, 3);
  expect_values(parent_, kPageCount);
  const ScopedTestHook hold("hold.storage.flush");
  const double buffered_bytes = metrics.write_buffer_bytes.Value();
  const uint64_t call_count = cluster.simulator.get_object_store_state().call_count;
  const CounterIncrease hit_count(metrics.cache_hits);
  for (TestReplica* child : split_parent()) expect_values(*child, kPageCount);
  EXPECT_EQ(hit_count.get_value(), kPageCount);
  EXPECT_EQ(metrics.write_buffer_bytes.Value(), buffered_bytes);
  EXPECT_EQ(cluster.simulator.get_object_store_state().call_count, call_count);
  parent_.store.reset();
  EXPECT_EQ(metrics.write_buffer_bytes.Value(), buffered_bytes);
}

TEST_F(InheritanceTest, ChildrenPublishNoObjectThatOnlyParentsLaterManifestNames) {
  copy_pointers();
  for (int round = 0; round < 4; ++round) {
    write_pages(kPageCount, 2);
    flush(parent_);
  }
  run_for(5s);
  write_pages(kPageCount, 1);
  const std::array children = split_parent();
  for (TestReplica* child : children) {
    cluster.promote(*child);
    flush(*child);
  }
  retire_parent();
  for (TestReplica* child : children) {
    restart(*child);
    expect_values(*child, kPageCount);
  }
}

TEST_F(InheritanceTest, ChildRewindsIfInheritedObjectHasBeenCollected) {
  copy_pointers();
  const LogPosition copied_position = get_pointer().position;
  write_pages(kPageCount, 2);
  flush(parent_);
  restart(parent_);
  ASSERT_TRUE(cluster.simulator.run_task(parent_.store->explain(kSizeKey, get_last_lsn())));
  TestReplica& child = *split_parent().front();
  retire_parent();
  cluster.promote(child);
  run_for(5s);
  EXPECT_EQ(child.store->get_position(), copied_position);
  ASSERT_TRUE(child.ingest_log());
  expect_values(child, kPageCount);
}

TEST_F(InheritanceTest, ChildrenListOnlyTheirOwnForks) {
  copy_pointers();
  const Lsn lsn = append({make_extension(kPageCount)});
  size_t fork_count = 0;
  for (TestReplica* child : split_parent()) {
    fork_count += cluster.simulator.run_task(child->store->list_forks(lsn))->size();
  }
  EXPECT_EQ(fork_count, 1);
}

TEST_F(InheritanceTest, ChildKeepsUnpublishedQuarantineAfterAdoptingItsPointer) {
  copy_pointers();
  write_pages(kPageCount, 1);
  const PageKey key = make_key(0);
  parent_.store->quarantine_key(key, get_last_lsn(), get_last_lsn(), "test");
  TestReplica& child =
      *split_parent()[compute_stripe_hash(key, kStripeSizePages) > kLeftRange.last];
  cluster.promote(child);
  flush(child);
  restart(child);
  EXPECT_EQ(try_read(child, key, get_last_lsn()).error().code, ErrorCode::kCorruption);
}

TEST_F(InheritanceTest, OnlyTheChildWithAFailedKeyKeepsItsEntry) {
  write_pages(kPageCount, 1);
  const PageKey key = make_key(0);
  parent_.store->quarantine_key(key, get_last_lsn(), get_last_lsn(), "test");
  flush(parent_);
  run_for(5s);
  copy_pointers();
  append({make_extension(kPageCount)});
  for (TestReplica* child : split_parent()) {
    cluster.promote(*child);
    const bool is_owner =
        child->identity.range.contains(compute_stripe_hash(key, kStripeSizePages));
    ASSERT_TRUE(cluster.simulator.run_task(child->store->list_forks(get_last_lsn())));
    run_for(5s);
    EXPECT_EQ(child->store->list_quarantine().size(), is_owner ? 1 : 0);
    EXPECT_FALSE(is_owner && try_read(*child, key, get_last_lsn()));
  }
}

TEST_F(InheritanceTest, ChildKeepsUnpublishedFailedRanges) {
  copy_pointers();
  write_pages(kPageCount, 1);
  const Lsn lsn = get_last_lsn();
  for (BlockNumber index = 0; index < kMaxFailedKeyCount; ++index) {
    parent_.store->quarantine_key(make_key(kPageCount + index), lsn, lsn, "test");
  }
  const PageKey key = make_key(0);
  parent_.store->quarantine_key(key, lsn, lsn, "test");
  TestReplica& child =
      *split_parent()[compute_stripe_hash(key, kStripeSizePages) > kLeftRange.last];
  EXPECT_FALSE(try_read(child, key, lsn));
  cluster.promote(child);
  flush(child);
  restart(child);
  const Result<ValuePtr> value = try_read(child, key, lsn);
  ASSERT_FALSE(value);
  EXPECT_TRUE(value.error().message.ends_with(kFailedRangeCause)) << value.error().message;
  read(child, make_key(1), lsn);
}

TEST_F(InheritanceTest, SealedStoreFlushesAndDoesNotCompact) {
  write_pages(kPageCount, 2);
  flush(parent_);
  write_pages(kPageCount, 2);
  const CounterIncrease compacted_bytes(metrics.compacted_bytes);
  parent_.store->seal();
  run_for(5s);
  EXPECT_EQ(get_pointer().position, cluster.log.get_position());
  EXPECT_EQ(compacted_bytes.get_value(), 0);
  advance_retention(get_last_lsn());
  EXPECT_GT(compacted_bytes.get_value(), 0);
}

}  // namespace
}  // namespace pagestore::storage::testing
