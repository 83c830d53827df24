#include <gmock/gmock.h>

#include "storage/format/manifest.h"
#include "storage/testing/store_fixture.h"

namespace pagestore::storage::testing {
namespace {

using ::testing::HasSubstr;

constexpr BlockNumber kPageCount = 40;

Task<Status> remove_file(Disk& disk, std::string path) { co_return co_await disk.remove(path); }

class RepairTest : public StoreFixture {
 protected:
  using StoreFixture::StoreFixture;

  Manifest get_manifest() {
    return decode_versioned<Manifest>(kManifestFormat, get_objects().at(get_pointer().object_name))
        .value();
  }
  // Returns the name of the only layer file.
  std::string write_layer() {
    write_pages(kPageCount, 2);
    flush(primary);
    run_for(1s);
    return get_manifest().layers.at(0).files.at(0).name;
  }
  void flip_bit(const std::string& name, size_t offset) {
    Bytes bytes(get_objects().at(name));
    bytes[offset] ^= 1;
    get_objects()[name] = std::move(bytes);
  }
  void scrub(TestReplica& replica) {
    ScrubPacer pacer(replica.node.get_runtime(), kGiB);
    std::ignore = cluster.simulator.run_task(replica.store->scrub(pacer));
  }
  static std::vector<std::string> get_repair_sources(TestReplica& replica) {
    std::vector<std::string> sources;
    for (const Finding& finding : replica.engine->get_findings().get_findings(kDatabaseId)) {
      sources.push_back(fmt::format("{}:{}", finding.target, finding.repair_source));
    }
    return sources;
  }
  void expect_repair(const std::string& source) {
    EXPECT_THAT(get_repair_sources(primary), ::testing::ElementsAre(source));
    run_for(1s);
    collect();
    cluster.first_log_index = UINT64_MAX;
    restart(primary);
    expect_values(primary, kPageCount);
    EXPECT_THAT(get_repair_sources(primary), ::testing::IsEmpty());
  }
  void expect_error(TestReplica& replica, const PageKey& key, Lsn lsn) {
    const Result<ValuePtr> value = try_read(replica, key, lsn);
    ASSERT_FALSE(value) << to_string(key);
    EXPECT_EQ(value.error().code, ErrorCode::kCorruption);
    EXPECT_THAT(value.error().message, HasSubstr(fmt::format("key={}", key)));
    EXPECT_THAT(value.error().message, HasSubstr(fmt::format("lsn={}", lsn)));
  }
  // Also checks the other pages.
  std::vector<PageKey> find_failing_keys(TestReplica& replica) {
    std::vector<PageKey> keys;
    for (BlockNumber block = 0; block < kPageCount; ++block) {
      const PageKey key = make_key(block);
      if (!replica.identity.range.contains(compute_stripe_hash(key, kStripeSizePages))) continue;
      if (try_read(replica, key, get_last_lsn())) {
        read(replica, key, get_last_lsn());
      } else {
        expect_error(replica, keys.emplace_back(key), get_last_lsn());
      }
    }
    return keys;
  }
  // Returns the keys that fail in the children of the primary's shard.
  std::vector<PageKey> find_failing_keys_after_split() {
    flush(primary);
    std::vector<PageKey> keys = find_failing_keys(cluster.add_child(ShardId{1}, 2, kLeftRange));
    std::ranges::copy(find_failing_keys(cluster.add_child(ShardId{1}, 3, kRightRange)),
                      std::back_inserter(keys));
    std::sort(keys.begin(), keys.end());
    return keys;
  }

  TestReplica& primary = cluster.add_primary();
};

TEST_F(RepairTest, ScrubOfIntactStoreFindsNothing) {
  write_layer();
  const std::string manifest_name = get_pointer().object_name;
  scrub(primary);
  EXPECT_THAT(get_repair_sources(primary), ::testing::IsEmpty());
  EXPECT_EQ(get_pointer().object_name, manifest_name);
}

TEST_F(RepairTest, ScrubReplacesSharedLayerThatAnotherShardHasRestored) {
  const std::string name = write_layer();
  TestReplica& left = cluster.add_child(ShardId{1}, 2, kLeftRange, &primary.node);
  TestReplica& right = cluster.add_child(ShardId{1}, 3, kRightRange, &primary.node);
  for (TestReplica* child : {&left, &right}) scrub(*child);
  const Buffer original = get_objects().at(name);
  flip_bit(name, 100);
  scrub(left);
  ASSERT_TRUE(get_objects().at(name) == original);
  scrub(right);
  const Buffer manifest = get_objects().at(cluster.shards[ShardId{3}].pointer.object_name);
  EXPECT_NE(decode_manifest(manifest)->layers.at(0).get_name(), name);
}

TEST_F(RepairTest, PromotedReplicaReportsNoDamageOfObjectThatHasPassedItsScrub) {
  const std::string name = write_layer();
  TestReplica& secondary = cluster.add_replica();
  expect_values(secondary, kPageCount);
  for (int pass = 0; pass < 2; ++pass) {
    flip_bit(name, 100);  // The second call restores the object.
    scrub(secondary);
  }
  cluster.promote(secondary);
  run_for(1s);
  scrub(secondary);
  EXPECT_THAT(get_repair_sources(secondary), ::testing::IsEmpty());
}

TEST_F(RepairTest, ScrubFindsRemovedCachedFileThatIsStillOpen) {
  write_layer();
  scrub(primary);
  SimulatedDisk& disk = primary.node.get_disk();
  for (const std::string& path : disk.get_file_paths()) {
    if (path.ends_with(".layer")) ASSERT_TRUE(cluster.simulator.run_task(remove_file(disk, path)));
  }
  scrub(primary);
  EXPECT_THAT(get_repair_sources(primary), ::testing::ElementsAre("cached_layer:object_store"));
}

TEST_F(RepairTest, ScrubRewritesMissingLayerFromLocalCopyUnderNewName) {
  const std::string name = write_layer();
  get_objects().erase(name);
  scrub(primary);
  expect_repair("stored_layer:local_copy");
  EXPECT_FALSE(get_objects().contains(name));
}

TEST_F(RepairTest, LayerThatIsReadInPlaceHasNoLocalCopyAndIsRebuiltFromTheLog) {
  cluster.simulator.get_object_store_state().shares_file_system = true;
  restart(primary);
  cluster.first_log_index = 1;
  const CounterIncrease fetched_bytes(metrics.fetched_bytes);
  const std::string name = write_layer();
  restart(primary, /*wipes_disk=*/false);
  expect_values(primary, kPageCount);
  EXPECT_THAT(primary.node.get_disk().get_file_paths(), ::testing::IsEmpty());
  EXPECT_EQ(fetched_bytes.get_value(), 0);
  flip_bit(name, 100);
  scrub(primary);
  expect_repair("stored_layer:log");
}

TEST_F(RepairTest, ScrubRefetchesCorruptCachedLayer) {
  const std::string name = write_layer();
  SimulatedDisk& disk = primary.node.get_disk();
  const std::string path = disk.get_file_paths().back();
  ASSERT_TRUE(path.ends_with(".layer"));
  disk.flip_bit(path, 100);
  scrub(primary);
  EXPECT_EQ(disk.read_file(path).value(), get_objects().at(name));
  expect_repair("cached_layer:object_store");
}

TEST_F(RepairTest, ReadRepairsLayerFromAnotherReplica) {
  cluster.shares_copies = true;
  const std::string name = write_layer();
  TestReplica& secondary = cluster.add_replica();
  ASSERT_TRUE(cluster.simulator.run_task(secondary.store->prefetch_layers()));
  flip_bit(name, 100);
  restart(primary);
  expect_values(primary, kPageCount);
  expect_repair("stored_layer:replica");
}

TEST_F(RepairTest, ReadRebuildsLayerFromItsRangeOfTheLog) {
  write_layer();
  cluster.first_log_index = cluster.log.get_position().index + 1;
  write_layer();
  get_objects().erase(get_manifest().layers.at(1).files.at(0).name);
  restart(primary);
  expect_values(primary, kPageCount);
  expect_repair("stored_layer:log");
}

TEST_F(RepairTest, ReadRebuildsBarrierFileFromTheLog) {
  cluster.first_log_index = 1;
  write_pages(kPageCount + 1, 1);
  append({{PieceKind::kTruncateFork, make_key(kPageCount)}});
  flush(primary);
  flip_bit(get_manifest().layers.at(0).barrier_file->name, 9);
  restart(primary);
  EXPECT_FALSE(read(primary, make_key(kPageCount), get_last_lsn())->page);
  run_for(1s);
  expect_repair("stored_layer:local_copy");
  EXPECT_FALSE(read(primary, make_key(kPageCount), get_last_lsn())->page);
}

TEST_F(RepairTest, ReadRebuildsLostManifestFromTheLog) {
  cluster.first_log_index = 1;
  write_layer();
  get_objects().erase(get_pointer().object_name);
  restart(primary);
  expect_values(primary, kPageCount);
  expect_repair("manifest:log");
}

TEST_F(RepairTest, ManifestOfLaterReleaseIsNeitherRepairedNorCollected) {
  cluster.first_log_index = 1;
  const std::string layer_name = write_layer();
  const std::string name = get_pointer().object_name;
  const Buffer later =
      add_envelope({kManifestFormat.magic, kManifestFormat.version + 1}, encode(get_manifest()));
  get_objects()[name] = later;
  cluster.shards[ShardId{1}].pointer.crc = compute_crc32c(later);
  restart(primary);
  const Result<ValuePtr> value = try_read(primary, make_key(0), get_last_lsn());
  ASSERT_FALSE(value);
  EXPECT_EQ(value.error().code, ErrorCode::kUnsupportedFormat);
  write_pages(1, 1);
  scrub(primary);
  run_for(60s);
  EXPECT_FALSE(cluster.simulator.run_task(cluster.collect()));
  EXPECT_EQ(get_pointer().object_name, name);
  EXPECT_EQ(get_objects().at(name), later);
  EXPECT_TRUE(get_objects().contains(layer_name));
}

TEST_F(RepairTest, ScrubRefusesIntactLayerOfLaterVersionWithoutRepairingIt) {
  cluster.first_log_index = 1;
  const std::string name = write_layer();
  flip_bit(name, kLayerFileFormat.magic.size() + 1);
  Manifest manifest = get_manifest();
  manifest.layers.at(0).files.at(0).crc = compute_crc32c(get_objects().at(name));
  const Buffer bytes = encode_versioned(kManifestFormat, manifest);
  get_objects()[get_pointer().object_name] = bytes;
  cluster.shards[ShardId{1}].pointer.crc = compute_crc32c(bytes);
  restart(primary);
  ScrubPacer pacer(primary.node.get_runtime(), kGiB);
  const Status status = cluster.simulator.run_task(primary.store->scrub(pacer));
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().code, ErrorCode::kUnsupportedFormat);
  run_for(60s);
  EXPECT_EQ(get_manifest().layers.at(0).files.at(0).name, name);
}

TEST_F(RepairTest, IdlePrimaryScrubsTheManifestThatItsPredecessorPublishedLate) {
  cluster.first_log_index = 1;
  write_layer();
  restart(primary);
  run_for(1s);
  ManifestPointer& pointer = cluster.shards[ShardId{1}].pointer;
  pointer.object_name += "-missing";
  pointer.revision = ++cluster.revision;
  scrub(primary);
  run_for(5s);
  EXPECT_TRUE(get_objects().contains(get_pointer().object_name));
  restart(primary);
  expect_values(primary, kPageCount);
}

TEST_F(RepairTest, PromotedSecondaryRepairsManifestThatItCannotAdopt) {
  cluster.first_log_index = 1;
  TestReplica& secondary = cluster.add_replica();
  write_pages(kPageCount, 1);
  flip_bit(flush(primary).object_name, 20);
  primary.crash();
  cluster.promote(secondary);
  run_for(5s);
  EXPECT_THAT(get_repair_sources(secondary), ::testing::ElementsAre("manifest:log"));
  expect_values(secondary, kPageCount);
}

TEST_F(RepairTest, ManifestWithoutCopyKeepsItsLayersUntilItIsRestored) {
  write_layer();
  auto manifest = get_objects().extract(get_pointer().object_name);
  restart(primary);
  EXPECT_FALSE(try_read(primary, make_key(0), get_last_lsn()));
  run_for(3 * cluster.options.repair_timeout);
  EXPECT_FALSE(cluster.simulator.run_task(cluster.collect()));
  get_objects().insert(std::move(manifest));
  expect_values(primary, kPageCount);
}

TEST_F(RepairTest, LayerThatReturnsBeforeRepairTimeoutLosesNothing) {
  auto object = get_objects().extract(write_layer());
  restart(primary);
  EXPECT_FALSE(try_read(primary, make_key(0), get_last_lsn()));
  run_for(cluster.options.repair_timeout / 2);
  get_objects().insert(std::move(object));
  run_for(cluster.options.repair_timeout);
  EXPECT_TRUE(get_manifest().quarantine.is_empty());
  expect_values(primary, kPageCount);
}

class RepairRetryTest : public RepairTest {
 protected:
  static StorageOptions make_options() {
    StorageOptions options = make_tiny_options();
    options.repair_timeout = 1h;
    return options;
  }
  RepairRetryTest() : RepairTest(make_options()) {}
};

TEST_F(RepairRetryTest, RepairFollowsLongOutageWithinSeconds) {
  flip_bit(write_layer(), 2000);
  restart(primary);
  scrub(primary);
  cluster.first_log_index = 1;
  ServiceFaults& faults = cluster.simulator.get_object_store_state().faults;
  faults.is_unavailable = true;
  run_for(5min);
  faults.is_unavailable = false;
  run_for(15s);
  expect_repair("stored_layer:log");
}

TEST_F(RepairRetryTest, ReadThatOutlastsItsWaitForRepairHasTransientError) {
  flip_bit(write_layer(), 2000);
  restart(primary);
  cluster.first_log_index = 1;
  ServiceFaults& faults = cluster.simulator.get_object_store_state().faults;
  const ServiceFaults original_faults = faults;
  faults.min_latency = faults.max_latency = 2 * cluster.options.repair_wait;
  size_t failure_count = 0;
  for (BlockNumber block = 0; block < kPageCount; ++block) {
    const Result<ValuePtr> value = try_read(primary, make_key(block), get_last_lsn());
    if (value) continue;
    ++failure_count;
    EXPECT_EQ(value.error().code, ErrorCode::kUnavailable) << value.error().message;
  }
  EXPECT_GT(failure_count, 0);
  faults = original_faults;
  run_for(1min);
  expect_repair("stored_layer:log");
}

TEST_F(RepairRetryTest, UnrepairableLayerIsRetriedRarelyAndDelaysNoOtherRepair) {
  const std::string old_name = write_layer();
  cluster.first_log_index = cluster.log.get_position().index + 1;
  write_layer();
  flip_bit(old_name, 2000);
  restart(primary);
  scrub(primary);
  run_for(2min);
  const CounterIncrease failure_count(metrics.background_failures);
  run_for(3min);
  EXPECT_EQ(failure_count.get_value(), 1);
  flip_bit(get_manifest().layers.at(1).files.at(0).name, 2000);
  scrub(primary);
  run_for(3s);
  EXPECT_THAT(get_repair_sources(primary), ::testing::Contains("stored_layer:log"));
}

TEST_F(RepairTest, RepairTimeoutContinuesAfterRestarts) {
  flip_bit(write_layer(), 2000);
  for (int restart_count = 0; restart_count < 6; ++restart_count) {
    restart(primary);
    scrub(primary);
    run_for(cluster.options.repair_timeout / 2);
    if (restart_count == 0) EXPECT_TRUE(get_manifest().quarantine.is_empty());
  }
  EXPECT_FALSE(get_manifest().quarantine.is_empty());
}

TEST_F(RepairTest, BlockWithoutCopyIsQuarantinedAndCompactionContinues) {
  const std::string name = write_layer();
  flip_bit(name, 2000);
  restart(primary);
  ASSERT_THAT(find_failing_keys(primary), ::testing::Not(::testing::IsEmpty()));
  run_for(2 * cluster.options.repair_timeout);
  const std::vector<PageKey> lost_keys = find_failing_keys(primary);
  ASSERT_THAT(lost_keys.size(), ::testing::AllOf(::testing::Ge(1), ::testing::Le(3)));
  // These deltas would make images of the lost keys, and retention folds them.
  for (int round = 0; round < 6; ++round) {
    write_pages(kPageCount, 10);
    flush(primary);
  }
  advance_retention(get_last_lsn());
  collect();
  EXPECT_EQ(get_manifest().layers.size(), 1);
  EXPECT_TRUE(get_objects().contains(name));
  restart(primary);
  EXPECT_EQ(find_failing_keys(primary), lost_keys);
  EXPECT_EQ(find_failing_keys_after_split(), lost_keys);
  for (const PageKey& key : lost_keys) append({make_base(key, 1)});
  EXPECT_THAT(find_failing_keys(primary), ::testing::IsEmpty());
}

TEST_F(RepairTest, QuarantineSurvivesCompactionRestartFailoverAndSplit) {
  cluster.first_log_index = 1;
  const PageKey key = make_key(3);
  write_layer();
  const Lsn good_lsn = get_last_lsn();
  write_pages(kPageCount, 20);
  read(primary, key, get_last_lsn());
  primary.store->quarantine_key(key, good_lsn + 1, get_last_lsn(), "planted");
  for (int round = 0; round < 6; ++round) {
    write_pages(kPageCount, 10);
    flush(primary);
  }
  run_for(5s);
  // The rebuild has given the same value.
  ASSERT_TRUE(get_manifest().quarantine.failed_keys.at(0).is_rebuild_attempted);
  const std::vector expected_keys{key};
  EXPECT_EQ(find_failing_keys(primary), expected_keys);
  read(primary, key, good_lsn);
  const auto versions = cluster.simulator.run_task(primary.store->explain(key, get_last_lsn()));
  EXPECT_THAT(versions.value().back().quarantine, HasSubstr("planted"));
  EXPECT_EQ(std::ranges::count(*versions, PieceKind::kImage, &VersionDescription::kind), 0);
  restart(primary);
  EXPECT_EQ(find_failing_keys(primary), expected_keys);
  EXPECT_EQ(find_failing_keys_after_split(), expected_keys);
  TestReplica& successor = cluster.add_primary();
  EXPECT_EQ(find_failing_keys(successor), expected_keys);
  const Lsn last_failing_lsn = get_last_lsn();
  append({make_base(key, 1)});
  read(successor, key, get_last_lsn());
  expect_error(successor, key, last_failing_lsn);
}

TEST_F(RepairTest, KeyWithWrongStoredPieceIsRebuiltFromTheLog) {
  cluster.first_log_index = 1;
  const PageKey key = make_key(3);
  write_layer();
  const Lsn good_lsn = get_last_lsn();
  // The store gets an entry without its delta, as from a faulty router.
  const Lsn failed_lsn = cluster.log.append_entry({make_delta(key, draw_content(), 100)}, 0);
  ASSERT_TRUE(primary.store->ingest(cluster.log.get_position(), {}));
  write_pages(kPageCount, 20);
  ASSERT_FALSE(cluster.simulator.run_task(cluster.check_value(primary, key, get_last_lsn())));
  primary.store->quarantine_key(key, good_lsn + 1, failed_lsn, "planted");
  expect_error(primary, key, get_last_lsn());
  run_for(5s);
  read(primary, key, failed_lsn);
  expect_values(primary, kPageCount);
  expect_repair("page:log");
}

TEST_F(RepairTest, CorruptImageInMemoryIsIngestedAgain) {
  write_pages(1, 1);
  write_deltas(make_key(0), cluster.options.image_delta_count);
  run_for(100ms);
  const ValuePtr image = read(primary, make_key(0), get_last_lsn());
  const_cast<Page&>(*image->page)[100] ^= 1;
  EXPECT_FALSE(try_read(primary, make_key(0), get_last_lsn()));
  ASSERT_TRUE(primary.ingest_log());
  read(primary, make_key(0), get_last_lsn());
}

}  // namespace
}  // namespace pagestore::storage::testing
