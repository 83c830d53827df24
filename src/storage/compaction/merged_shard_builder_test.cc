#include "protocol/merge_messages.h"
#include "storage/testing/store_fixture.h"
#include "tests/hooks/hooks.h"

namespace pagestore::storage::testing {
namespace {

class MergedShardBuilderTest : public StoreFixture {
 protected:
  // Returns the primary of the merged shard, which has caught up.
  TestReplica& merge_shards(uint32_t shard_number, TestReplica& left, TestReplica& right) {
    const MergePlan plan{kDatabaseId,
                         ShardId{shard_number},
                         kStripeSizePages,
                         {left.identity.range, left.store->get_pointer()},
                         {right.identity.range, right.store->get_pointer()}};
    auto pointer = cluster.simulator.run_task(left.engine->build_merged_shard(plan));
    CHECK(pointer, "{}", pointer.error());
    pointer->revision = ++cluster.revision;
    cluster.shards[plan.shard_id].pointer = *pointer;
    TestReplica& merged = cluster.add_primary(shard_number);
    CHECK(merged.ingest_log());
    return merged;
  }
};

TEST_F(MergedShardBuilderTest, StartsAtEarlierPositionOfItsParents) {
  constexpr BlockNumber kPageCount = 24;
  TestReplica& left = cluster.add_primary(1, kLeftRange);
  TestReplica& right = cluster.add_primary(2, kRightRange);
  write_pages(kPageCount, 3);
  const LogPosition position = flush(left).position;
  write_pages(kPageCount, 3);
  flush(right);
  TestReplica& merged = merge_shards(3, left, right);
  EXPECT_EQ(merged.store->get_pointer().position, position);
  expect_values(merged, kPageCount);
}

TEST_F(MergedShardBuilderTest, LayerFromBeforeSplitDoesNotRestoreDroppedPage) {
  PageKey key = make_key(0);
  while (!kLeftRange.contains(compute_stripe_hash(key, kStripeSizePages))) ++key.block;
  TestReplica& parent = cluster.add_primary();
  append({make_base(key, 1)});
  flush(parent);
  TestReplica& left = cluster.add_child(ShardId{1}, 2, kLeftRange);
  TestReplica& right = cluster.add_child(ShardId{1}, 3, kRightRange);
  // The router sends a drop only to the shards that have stripes of the relation.
  const Lsn lsn = cluster.log.append_entry({{PieceKind::kDropRelation, make_key(0)}}, 1);
  ASSERT_TRUE(left.ingest_log());
  ASSERT_TRUE(right.store->ingest(cluster.log.get_position(), {}));
  cluster.set_retention({}, lsn);
  run_for(3s);
  cluster.retention_lsn = lsn;
  left.store->set_retention(lsn, lsn);
  run_for(2s);

  EXPECT_FALSE(read(merge_shards(4, left, right), key, lsn)->page);
  const ScopedTestHook defect("defect.storage.widen_merged_layers");
  EXPECT_TRUE(try_read(merge_shards(5, left, right), key, lsn).value()->page);
}

}  // namespace
}  // namespace pagestore::storage::testing
