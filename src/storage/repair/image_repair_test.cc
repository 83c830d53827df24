// Repairs of layers and manifests with images that the log cannot reproduce.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "storage/format/manifest.h"
#include "storage/testing/store_fixture.h"
#include "tests/hooks/hooks.h"

namespace pagestore::storage::testing {
namespace {

constexpr DirectoryId kCopyDirectory{1663, 6};
constexpr PageKey kFsmKey{kForkId.relation, Fork::kFsm, 2};
constexpr PageKey kCopiedKey{{kCopyDirectory, kForkId.relation.relation_number}, Fork::kMain, 0};

class ImageRepairTest : public StoreFixture {
 protected:
  ImageRepairTest() : StoreFixture(make_options()) {
    cluster.first_log_index = 1;
    write_pages(2, 1);
    flush(primary);
  }

  static StorageOptions make_options() {
    StorageOptions options = make_tiny_options();
    options.compaction_fanout = options.max_layer_count = 100;
    return options;
  }

  Manifest get_manifest() { return *decode_manifest(get_objects().at(get_pointer().object_name)); }
  // Stores the images at the present LSN in a layer with a later piece. Drops no history.
  void prepare_last_lsn() {
    const Lsn lsn = flush(primary).position.lsn;
    write_deltas(make_key(1), 1);
    cluster.set_retention({}, lsn);
    CHECK(cluster.simulator.run_until([&] { return get_pointer().prepared_lsn == lsn; }));
  }
  void expire_prepared_history() { cluster.set_retention(cluster.target_lsn, cluster.target_lsn); }
  // Removes the files of the newest layer whose names end in suffix, and all their copies.
  void remove_newest_files(std::string_view suffix) {
    get_manifest().layers.back().visit_files([&](const FileInfo& file) {
      if (file.name.ends_with(suffix)) removed_objects.insert(get_objects().extract(file.name));
    });
    restart(primary);
    scrub_primary();
  }
  void scrub_primary() {
    ScrubPacer pacer(primary.node.get_runtime(), kGiB);
    std::ignore = cluster.simulator.run_task(primary.store->scrub(pacer));
  }
  bool has_unrepaired_finding() {
    return std::ranges::count(primary.engine->get_findings().get_findings(kDatabaseId), "",
                              &Finding::repair_source) > 0;
  }
  void expect_value(const PageKey& key) {
    const Status status =
        cluster.simulator.run_task(cluster.check_value(primary, key, get_last_lsn()));
    EXPECT_TRUE(status) << to_string(status.error());
  }
  void expect_refusal(const PageKey& key) {
    const Result<ValuePtr> value = try_read(primary, key, get_last_lsn());
    ASSERT_FALSE(value) << to_string(key);
    EXPECT_EQ(value.error().code, ErrorCode::kCorruption) << to_string(value.error());
  }

  TestReplica& primary = cluster.add_primary();
  std::map<std::string, Buffer> removed_objects;
};

TEST_F(ImageRepairTest, MissingLayerKeepsImagesOfCopiedAndDependentKeys) {
  append({make_candidate(kFsmKey, 1, 0), make_copy(kDirectory, kCopyDirectory)});
  prepare_last_lsn();
  expire_prepared_history();
  remove_newest_files(".layer");
  EXPECT_FALSE(has_unrepaired_finding());
  for (const PageKey& key : {kFsmKey, kCopiedKey, make_key(1)}) expect_value(key);
}

TEST_F(ImageRepairTest, LayerWithoutDuplicateIsKeptUntilItIsRestored) {
  append({make_copy(kDirectory, kCopyDirectory)});
  prepare_last_lsn();
  remove_newest_files("");
  EXPECT_TRUE(has_unrepaired_finding());
  expect_refusal(kCopiedKey);
  get_objects().merge(removed_objects);
  run_for(2 * cluster.options.repair_timeout);
  EXPECT_FALSE(has_unrepaired_finding());
  expect_value(kCopiedKey);
}

TEST_F(ImageRepairTest, LostImagesFailOnlyTheirKeysAlsoAfterCompaction) {
  append({make_candidate(kFsmKey, 1, 0), make_copy(kDirectory, kCopyDirectory)});
  prepare_last_lsn();
  expire_prepared_history();
  remove_newest_files("");
  run_for(2 * cluster.options.repair_timeout);
  const PageKey new_fsm_key{kForkId.relation, Fork::kFsm, 3};
  for (int round = 0; round < 3; ++round) {
    append({make_candidate(new_fsm_key, 1, 0)});
    EXPECT_TRUE(has_unrepaired_finding());
    for (const PageKey& key : {kFsmKey, kCopiedKey}) expect_refusal(key);
    for (const PageKey& key : {make_key(0), make_key(1), new_fsm_key}) expect_value(key);
    advance_retention(get_last_lsn());
  }
  append({make_base(kCopiedKey, 1)});
  expect_value(kCopiedKey);
}

TEST_F(ImageRepairTest, SecondRepairKnowsThatImagesOfAnExpiredCopyHaveNoDuplicate) {
  append({make_copy(kDirectory, kCopyDirectory)});
  prepare_last_lsn();
  // The compacted layer keeps this barrier, and so its barrier file.
  append({{PieceKind::kDropDirectory, {{{1663, 7}}}}}, /*trailing_step_count=*/0);
  const Lsn retention_lsn = flush(primary).position.lsn;
  advance_retention(retention_lsn);
  run_for(2 * cluster.options.barrier_reclaim_interval);
  ASSERT_EQ(get_manifest().layers.size(), 1);
  const LayerInfo compacted_layer = get_manifest().layers.front();
  ASSERT_EQ(compacted_layer.gc_cutoff_lsn, retention_lsn);

  const ScopedTestHook hook("hold.storage.compaction");
  get_objects().erase(compacted_layer.get_name());
  scrub_primary();  // Repairs it from the local copy.
  run_for(5s);
  const LayerInfo repaired_layer = get_manifest().layers.front();
  ASSERT_NE(repaired_layer.get_name(), compacted_layer.get_name());

  // The log then restores the expired barrier too.
  ASSERT_EQ(get_objects().erase(repaired_layer.barrier_file.value().name), 1);
  remove_newest_files(".layer");
  run_for(2 * cluster.options.repair_timeout);
  expect_refusal(kCopiedKey);
  expect_value(make_key(1));
}

TEST_F(ImageRepairTest, LostImageOfUnmaterializedCopyQuarantinesItsDependentKey) {
  // A lost range prevents the materialization of later copies.
  write_deltas(make_key(0), 1);
  flush(primary);
  cluster.first_log_index = cluster.log.get_position().index + 1;
  remove_newest_files("");
  run_for(2 * cluster.options.repair_timeout);
  append({make_candidate(kFsmKey, 1, 0)});
  append({make_copy(kDirectory, kCopyDirectory)});
  append({{PieceKind::kDropRelation, {kFsmKey.relation}}});
  prepare_last_lsn();
  expire_prepared_history();
  const PageKey copied_fsm_key{kCopiedKey.relation, Fork::kFsm, kFsmKey.block};
  expect_value(copied_fsm_key);
  remove_newest_files("");
  run_for(2 * cluster.options.repair_timeout);
  expect_refusal(copied_fsm_key);
}

TEST_F(ImageRepairTest, ImagesAboveThePreparedLsnNeedNoDuplicate) {
  append({make_candidate(kFsmKey, 1, 0), make_copy(kDirectory, kCopyDirectory)});
  prepare_last_lsn();
  write_deltas(kCopiedKey, 2 * cluster.options.image_delta_count);
  flush(primary);
  remove_newest_files("");
  EXPECT_FALSE(has_unrepaired_finding());
  expect_value(kCopiedKey);
}

TEST_F(ImageRepairTest, KeyOfMaterializedCopyIsRebuiltOnItsImage) {
  append({make_copy(kDirectory, kCopyDirectory)});
  prepare_last_lsn();
  // The store gets an entry without its delta, as from a faulty router.
  const Lsn failed_lsn = cluster.log.append_entry({make_delta(kCopiedKey, draw_content(), 100)});
  ASSERT_TRUE(primary.store->ingest(cluster.log.get_position(), {}));
  primary.store->quarantine_key(kCopiedKey, failed_lsn, failed_lsn, "planted");
  run_for(5s);
  expect_value(kCopiedKey);
}

TEST_F(ImageRepairTest, RebuiltManifestIsPreparedAgain) {
  ASSERT_TRUE(cluster.save_backup());
  append({make_candidate(kFsmKey, 1, 0), make_copy(kDirectory, kCopyDirectory)});
  prepare_last_lsn();
  get_objects().erase(get_pointer().object_name);
  restart(primary);
  scrub_primary();
  run_for(1s);
  ASSERT_EQ(get_pointer().prepared_lsn, cluster.target_lsn);
  expire_prepared_history();
  restart(primary);
  expect_value(kFsmKey);
  expect_value({kCopiedKey.relation, kFsmKey.fork, kFsmKey.block});
}

TEST_F(ImageRepairTest, ManifestWithRequiredImagesIsNotReplacedFromTheLog) {
  append({make_candidate(kFsmKey, 1, 0)});
  prepare_last_lsn();
  expire_prepared_history();
  get_objects().erase(get_pointer().object_name);
  restart(primary);
  scrub_primary();
  EXPECT_TRUE(has_unrepaired_finding());
  run_for(2 * cluster.options.repair_timeout);
  expect_refusal(kFsmKey);
  expect_value(make_key(1));
}

// An open bug: journal/bugs/bug-partial-repair-waits-an-hour.md.
TEST_F(ImageRepairTest, LostManifestWithRequiredImagesFailsNoKeyThatTheLogHas) {
  append({make_candidate(kFsmKey, 1, 0)});
  prepare_last_lsn();
  expire_prepared_history();
  get_objects().erase(get_pointer().object_name);
  restart(primary);
  scrub_primary();
  run_for(cluster.options.repair_timeout / 2);
  const bool is_served = try_read(primary, make_key(1), get_last_lsn()).has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_served), "is_served");
}

TEST_F(ImageRepairTest, RebuiltManifestQuarantinesTheCopyOfADroppedDependentKey) {
  append({make_candidate(kFsmKey, 1, 0)});
  append({make_copy(kDirectory, kCopyDirectory)});
  append({{PieceKind::kDropRelation, {kFsmKey.relation}}});
  prepare_last_lsn();
  expire_prepared_history();
  get_objects().erase(get_pointer().object_name);
  restart(primary);
  scrub_primary();
  EXPECT_TRUE(has_unrepaired_finding());
  run_for(2 * cluster.options.repair_timeout);
  expect_refusal({kCopiedKey.relation, Fork::kFsm, kFsmKey.block});
  expect_value(kCopiedKey);
}

TEST_F(ImageRepairTest, CompactionAddsImagesToRepairedLayer) {
  write_deltas(make_key(0), 3 * cluster.options.image_delta_count);
  flush(primary);
  remove_newest_files("");
  run_for(1s);
  restart(primary);
  const auto versions =
      cluster.simulator.run_task(primary.store->explain(make_key(0), get_last_lsn()));
  EXPECT_LE(versions.value().size(), 2 * cluster.options.image_delta_count);
}

}  // namespace
}  // namespace pagestore::storage::testing
