// Reads and scrubs of a store whose manifest, layers or cache capacity are out of date.
#include <gmock/gmock.h>

#include "storage/testing/store_fixture.h"

namespace pagestore::storage::testing {
namespace {

constexpr BlockNumber kPageCount = 12;
constexpr PageKey kFsmKey{kForkId.relation, Fork::kFsm, 2};

class StaleStateTest : public StoreFixture {
 protected:
  Task<> ingest_after_delay(TestReplica& replica) {
    co_await sleep_for(cluster.control_node.get_runtime(), 500ms);
    CHECK(replica.ingest_log());
  }
  // Makes the primary replace its layers, and collects them.
  void replace_layers(TestReplica& replica) {
    for (int round = 0; round < 4; ++round) {
      cluster.log.append_entry({make_delta(make_key(0), draw_content())});
      CHECK(replica.ingest_log());
      flush(replica);
    }
    run_for(200ms);
    ASSERT_GT(collect(), 0);
  }
  // Leaves the primary with a writer term and a published layer of which it has no local copy.
  Lsn publish_uncached_layer() {
    write_pages(kPageCount, 1);
    const Lsn lsn = flush(primary).position.lsn;
    restart(primary);
    append({make_base(make_key(kPageCount), 1)});
    flush(primary);
    return lsn;
  }
  // Deletes the pointer and the objects, as after the expiry of a sealed shard.
  void retire_shard() {
    cluster.shards[ShardId{1}].pointer = {};
    get_objects().clear();
  }
  // The first read starts a repair, and the later ones follow its failure.
  void expect_unavailable_reads(Lsn lsn, Duration interval) {
    for (int attempt = 0; attempt < 3; ++attempt) {
      const Result<ValuePtr> value = try_read(primary, make_key(1), lsn);
      ASSERT_FALSE(value);
      EXPECT_EQ(value.error().code, ErrorCode::kUnavailable) << to_string(value.error());
      run_for(interval);
    }
  }

  TestReplica& primary = cluster.add_primary();
};

TEST_F(StaleStateTest, ReadThatOutlastsIdleTimeoutKeepsTheManifest) {
  constexpr DirectoryId kCopyDirectory{1663, 6};
  append({make_candidate(kFsmKey, 1, 0), make_base(make_key(0), 1),
          make_copy(kDirectory, kCopyDirectory)});
  flush(primary);
  TestReplica& secondary = cluster.add_replica();
  ServiceFaults& faults = cluster.simulator.get_object_store_state().faults;
  faults.min_latency = faults.max_latency = 3 * cluster.options.idle_timeout;
  PageKey key = kFsmKey;
  key.relation.directory = kCopyDirectory;
  const Result<ValuePtr> value = try_read(secondary, key, get_last_lsn());
  EXPECT_TRUE(value) << to_string(value.error());
}

TEST_F(StaleStateTest, ReadOfCollectedInheritedLayerWaitsForTheLog) {
  write_pages(kPageCount, 1);
  flush(primary);
  cluster.copy_pointer(ShardId{1}, 2);
  write_pages(kPageCount, 1);
  const Lsn lsn = flush(primary).position.lsn;
  restart(primary);
  read(primary, kSizeKey, lsn);  // Loads the manifest, but no layer.
  TestReplica& child = cluster.add_replica(2, kLeftRange, &primary.node);
  ASSERT_TRUE(child.store->inherit_versions(*primary.store));
  replace_layers(cluster.add_primary());

  PageKey key = make_key(0);
  while (!kLeftRange.contains(compute_stripe_hash(key, kStripeSizePages))) ++key.block;
  TaskGroup tasks;
  tasks.spawn(ingest_after_delay(child));
  const Status status = cluster.simulator.run_task(cluster.check_value(child, key, lsn));
  EXPECT_TRUE(status) << to_string(status.error());
}

TEST_F(StaleStateTest, DiskCacheGrowsSoonAfterWriteErrors) {
  write_pages(kPageCount, 1);
  flush(primary);
  TestReplica& secondary = cluster.add_replica();
  secondary.node.get_disk().get_faults().write_failure_probability = 1;
  read(secondary, make_key(0), get_last_lsn());
  run_for(100ms);
  secondary.node.get_disk().get_faults() = {};
  run_for(2s);
  const CounterIncrease fetched_bytes(metrics.fetched_bytes);
  expect_values(secondary, kPageCount);
  EXPECT_LE(fetched_bytes.get_value(), get_object_bytes());
}

TEST_F(StaleStateTest, ScrubOfReplacedPrimaryReportsNoCollectedObject) {
  write_pages(kPageCount, 1);
  flush(primary);
  replace_layers(cluster.add_primary());
  ScrubPacer pacer(primary.node.get_runtime(), kGiB);
  EXPECT_TRUE(cluster.simulator.run_task(primary.store->scrub(pacer)));
  EXPECT_EQ(primary.engine->get_findings().get_findings(kDatabaseId).size(), 0);
}

TEST_F(StaleStateTest, ReadOfRetiredShardFailsWithTransientError) {
  const Lsn lsn = publish_uncached_layer();
  retire_shard();
  expect_unavailable_reads(lsn, 10ms);
}

TEST_F(StaleStateTest, ScrubOfRetiredShardReportsNoCollectedObject) {
  publish_uncached_layer();
  retire_shard();
  ScrubPacer pacer(primary.node.get_runtime(), kGiB);
  std::ignore = cluster.simulator.run_task(primary.store->scrub(pacer));
  EXPECT_EQ(primary.engine->get_findings().get_findings(kDatabaseId).size(), 0);
}

TEST_F(StaleStateTest, RetiredShardWithoutEtcdQuarantinesNoCollectedLayer) {
  const Lsn lsn = publish_uncached_layer();
  retire_shard();
  cluster.pointer_faults.is_unavailable = true;
  expect_unavailable_reads(lsn, 2 * cluster.options.repair_timeout);
}

TEST_F(StaleStateTest, MissingLayerOfCurrentPointerFailsWithCorruption) {
  const Lsn lsn = publish_uncached_layer();
  std::erase_if(get_objects(), [](const auto& entry) { return entry.first.ends_with(".layer"); });
  const Result<ValuePtr> value = try_read(primary, make_key(1), lsn);
  ASSERT_FALSE(value);
  EXPECT_EQ(value.error().code, ErrorCode::kCorruption) << to_string(value.error());
}

TEST_F(StaleStateTest, ScrubOfIdleShardReclaimsDroppedRelation) {
  PageKey key = make_key(0);
  ++key.relation.relation_number;
  write_pages(4 * kPageCount, 1);
  append({make_base(key, 1)});
  advance_retention(get_last_lsn());
  // The oldest layer is younger than barrier_reclaim_interval when retention passes the drop.
  primary.node.set_clock_offset(-1h);
  advance_retention(append({{PieceKind::kDropRelation, key}}));
  primary.node.set_clock_offset(0s);
  run_for(10 * cluster.options.idle_timeout);
  collect();
  const size_t object_bytes = get_object_bytes();
  ScrubPacer pacer(primary.node.get_runtime(), kGiB);
  ASSERT_TRUE(cluster.simulator.run_task(primary.store->scrub(pacer)));
  run_for(2s);
  collect();
  EXPECT_LT(get_object_bytes(), object_bytes);
}

TEST_F(StaleStateTest, SecondaryAdoptsImagesOfRetentionBeforeAnOutageOfEtcd) {
  append({make_candidate(kFsmKey, 1, 0), make_base(make_key(0), 1)});
  const Lsn lsn = flush(primary).position.lsn;
  TestReplica& secondary = cluster.add_replica();
  read(secondary, make_key(0), lsn);
  advance_retention(lsn);
  cluster.pointer_faults.is_unavailable = true;
  const Status status = cluster.simulator.run_task(cluster.check_value(secondary, kFsmKey, lsn));
  EXPECT_TRUE(status) << to_string(status.error());
}

}  // namespace
}  // namespace pagestore::storage::testing
