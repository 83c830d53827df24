#include <gmock/gmock.h>

#include "postgres/page_mask.h"
#include "postgres/redo/heap_format.h"
#include "postgres/redo/resource_manager.h"
#include "postgres/visibility_map.h"
#include "postgres/wal_format.h"
#include "storage/compaction/merged_shard_builder.h"
#include "storage/format/manifest.h"
#include "storage/format/quarantine.h"
#include "storage/testing/image_factory.h"
#include "storage/testing/store_fixture.h"
#include "tests/hooks/hooks.h"

namespace pagestore::storage::testing {
namespace {

using ::testing::HasSubstr;

constexpr PageKey kKey = make_page_key(kForkId, 0);
constexpr PageKey kVmKey{kForkId.relation, Fork::kVm, 0};

// The heap page's part of a Heap2/VISIBLE record, which does not set pd_lsn.
OwnedPiece make_visible(const PageKey& key) {
  const postgres::BlockReference block{.id = postgres::heap::kVisibleHeapPageId, .key = key};
  Bytes main_data;
  append_fixed(main_data, postgres::heap::VisibleData{.vm_bits = 1});
  Bytes payload;
  postgres::append_block_change(payload, postgres::make_initial_cursor(),
                                {.resource_manager = postgres::kHeap2Id,
                                 .info = postgres::heap::kVisible,
                                 .main_data = main_data,
                                 .blocks = {&block, 1}},
                                0);
  return {PieceKind::kBlockDelta, key, std::move(payload)};
}

// Applies the clear to page too, which is the writer's.
OwnedPiece make_vm_clear(BlockNumber heap_block, Page& page) {
  constexpr uint8_t kBothBits = 3;
  PageDigests digests{.before = postgres::compute_page_digest(Fork::kVm, page)};
  postgres::clear_vm_bits(page, heap_block, kBothBits);
  digests.after = postgres::compute_page_digest(Fork::kVm, page);
  Bytes payload;
  append_varint(payload, heap_block);
  append_varint(payload, kBothBits);
  return {.kind = PieceKind::kVmClear,
          .key = kVmKey,
          .payload = std::move(payload),
          .digests = digests};
}

class VerifierTest : public StoreFixture {
 protected:
  using StoreFixture::StoreFixture;

  void crash_as_earlier_release() {
    flush(replica);
    replica.crash();
    ManifestPointer& pointer = cluster.shards.at(replica.identity.shard_id).pointer;
    Manifest manifest = decode_manifest(get_objects().at(pointer.object_name)).value();
    manifest.verified_lsn = {};
    for (LayerInfo& layer : manifest.layers) layer.last_evidence_lsn->reset();
    get_objects()[pointer.object_name] = encode_versioned(kManifestFormat, manifest);
    pointer.crc = compute_crc32c(get_objects().at(pointer.object_name));
  }
  std::string get_read_error(const PageKey& key, Lsn lsn) {
    const Result<ValuePtr> value = try_read(replica, key, lsn);
    return value ? "" : value.error().message;
  }
  void append_images(BlockNumber image_count) {
    std::vector<OwnedPiece> pieces;
    pieces.reserve(image_count);
    for (BlockNumber block = 0; block < image_count; ++block) {
      pieces.push_back(make_image(make_key(block), 1));
    }
    append(std::move(pieces));
  }
  // Appends a VM page whose first bits are set, and two of three clears. Returns the LSN at which
  // the second clear is missing.
  Lsn append_clears_with_gap() {
    constexpr BlockNumber kFirstHeapBlock = (kContentOffset - postgres::kPageHeaderSize) * 4;
    Page page = *read(replica, kVmKey, append({make_base(kVmKey, UINT64_MAX)}))->page;
    append({make_vm_clear(kFirstHeapBlock, page)});
    (void)make_vm_clear(kFirstHeapBlock + 1, page);
    const Lsn gap_lsn = append({make_base(kKey, 1)});
    append({make_vm_clear(kFirstHeapBlock + 2, page)});
    return gap_lsn;
  }

  TestReplica& replica = cluster.add_primary();
};

TEST_F(VerifierTest, ReadChecksTheHintImageOfTheNextRecord) {
  replica.store->set_primary(false);  // A secondary samples nothing.
  const Lsn lsn = append({make_base(kKey, 1)});
  append({make_image(kKey, 2)});
  EXPECT_THAT(get_read_error(kKey, lsn), HasSubstr("evidence=hint_image"));
}

TEST_F(VerifierTest, QuarantinesFromTheLastGoodEvidenceToTheNextImage) {
  const Lsn base_lsn = append({make_base(kKey, 1)}, 0);
  const Lsn delta_lsn = append({make_delta(kKey, 0xABCDEF)});
  const Lsn image_lsn = append({make_image(kKey, 1)});
  run_for(1s);
  flush(replica);
  EXPECT_THAT(get_read_error(kKey, delta_lsn), HasSubstr("quarantined"));
  EXPECT_EQ(get_read_error(kKey, base_lsn) + get_read_error(kKey, image_lsn), "");
}

TEST_F(VerifierTest, PreviousLsnRevealsAMissingRecordUnlessHintsLackedImages) {
  for (const bool has_imageless_hints : {false, true}) {
    const PageKey key = make_key(has_imageless_hints ? 1 : 0);
    append({make_base(key, 1)});
    const Lsn missing_lsn = append({make_base(make_key(2), 1)});
    append({make_image(key, 2, {postgres::kHeapId, 0x10, missing_lsn, has_imageless_hints})});
    run_for(1s);
    EXPECT_EQ(get_read_error(key, missing_lsn).find("evidence=previous_lsn") == std::string::npos,
              has_imageless_hints);
  }
}

TEST_F(VerifierTest, PreviousLsnMayBeThatOfAVisibleRecordButNoHigher) {
  BlockNumber block = 1;
  for (const bool has_hint_logging : {false, true}) {
    for (const bool misses_record : {false, true}) {
      const PageKey key = make_key(block++);
      append({make_base(key, 1)});
      const Lsn visible_lsn = append({make_visible(key)}, 0);
      const Lsn later_lsn = append({make_base(kKey, 1)});
      append({make_image(key, 2,
                         {.resource_manager = postgres::kHeapId,
                          .info = postgres::heap::kDelete,
                          .previous_lsn = misses_record ? later_lsn : visible_lsn,
                          .has_hint_logging = has_hint_logging})});
      run_for(1s);
      EXPECT_EQ(get_read_error(key, later_lsn).empty(), !misses_record) << key.block;
    }
  }
}

TEST_F(VerifierTest, StoredImageKeepsAnUpperBoundOfTheVisibleLsn) {
  append({make_base(kKey, 1)});
  const Lsn visible_lsn = append({make_visible(kKey)}, 0);
  Value value = *read(replica, kKey, visible_lsn);
  const auto get_restored_visible_lsn = [&] {
    Bytes image;
    append_image(image, value);
    Value restored;
    EXPECT_TRUE(redo_piece({PieceKind::kImage, kKey, visible_lsn + 8, {}, image}, restored));
    return restored.visible_lsn;
  };
  EXPECT_EQ(get_restored_visible_lsn(), visible_lsn + 8);
  postgres::PageView(*value.page).set_lsn(visible_lsn);
  EXPECT_EQ(get_restored_visible_lsn(), Lsn{});
}

TEST_F(VerifierTest, ImportedTruncatedAndEqualPagesRaiseNoAlarm) {
  const CounterIncrease verified_versions(metrics.verified_versions);
  const Lsn lsn = append(
      {make_imported_page(make_key(0), 1), make_base(make_key(1), 1), make_base(make_key(2), 1)});
  append({{PieceKind::kTruncateFork, make_key(2)}});
  append({make_image(make_key(0), 2), make_image(make_key(1), 1), make_image(make_key(2), 2)});
  run_for(1s);
  EXPECT_EQ(verified_versions.get_value(), 3);
  for (BlockNumber block = 0; block < 3; ++block) read(replica, make_key(block), lsn);
}

TEST_F(VerifierTest, ReadFindsAGapInTheDigestsFromBothSides) {
  replica.store->set_primary(false);
  const Lsn gap_lsn = append_clears_with_gap();
  EXPECT_THAT(get_read_error(kVmKey, gap_lsn), HasSubstr("evidence=before_digest"));
  EXPECT_THAT(get_read_error(kVmKey, get_last_lsn()), HasSubstr("evidence=before_digest"));
}

TEST_F(VerifierTest, FlushFindsAGapInTheDigests) {
  replica.store->set_primary(false);
  const Lsn gap_lsn = append_clears_with_gap();
  replica.store->set_primary(true);
  flush(replica);
  run_for(1s);
  EXPECT_THAT(get_read_error(kVmKey, gap_lsn), HasSubstr("quarantined"));
}

TEST_F(VerifierTest, NewPrimaryEndsOnlyTheQuarantinesThatTheEvidenceNoLongerSupports) {
  const Lsn lsn =
      append({make_base(make_key(0), 1), make_base(make_key(1), 1), make_base(make_key(2), 1)});
  std::vector<Lsn> image_lsns;
  for (const auto& [block, content] : {std::pair(0, 1), std::pair(1, 2), std::pair(2, 1)}) {
    image_lsns.push_back(append({make_image(make_key(block), content)}, 0));
  }
  run_for(1s);
  // Block 1 has really failed. The others are stored as by a release with other masks.
  replica.store->quarantine_key(make_key(0), lsn, image_lsns[0] - 1, "evidence=hint_image: false",
                                {.contradicts_image = true});
  replica.store->quarantine_key(make_key(2), lsn, image_lsns[2] - 1, "evidence=audit: true");
  flush(replica);
  run_for(120s);
  ASSERT_THAT(get_read_error(make_key(0), lsn), HasSubstr("quarantined"));
  restart(replica);
  EXPECT_EQ(get_read_error(make_key(0), lsn), "");
  EXPECT_THAT(get_read_error(make_key(1), lsn), HasSubstr("quarantined"));
  EXPECT_THAT(get_read_error(make_key(2), lsn), HasSubstr("quarantined"));
  run_for(5s);
  EXPECT_EQ(replica.store->list_quarantine().size(), 2);
}

TEST_F(VerifierTest, ServesNoFailedKeyBeyondTheLimitOfEntries) {
  constexpr BlockNumber kPageCount = kMaxFailedKeyCount + 50;
  write_pages(kPageCount + 1, 1);
  const Lsn lsn = get_last_lsn();
  for (BlockNumber block = 0; block < kPageCount; ++block) {
    replica.store->quarantine_key(make_key(block), lsn, lsn, "planted");
  }
  const PageKey last_key = make_key(kPageCount - 1);
  EXPECT_THAT(get_read_error(last_key, lsn), HasSubstr("quarantined"));
  flush(replica);
  restart(replica);
  EXPECT_THAT(get_read_error(last_key, lsn), HasSubstr("quarantined"));
  EXPECT_EQ(get_read_error(make_key(kPageCount), lsn), "");
  EXPECT_EQ(replica.store->list_quarantine().size(), kPageCount);
  EXPECT_EQ(get_read_error(last_key, append({make_base(last_key, 1)})), "");
}

TEST_F(VerifierTest, EachOfManyKeysThatReadsHaveFailedIsQuarantined) {
  constexpr BlockNumber kPageCount = 1500;
  replica.store->set_primary(false);
  std::vector<OwnedPiece> bases;
  std::vector<OwnedPiece> images;
  for (BlockNumber block = 0; block < kPageCount; ++block) {
    bases.push_back(make_base(make_key(block), 1));
    images.push_back(make_image(make_key(block), 2));
  }
  const Lsn lsn = append(std::move(bases));
  append(std::move(images));
  for (BlockNumber block = 0; block < kPageCount; ++block) {
    ASSERT_NE(get_read_error(make_key(block), lsn), "");
  }
  run_for(60s);
  EXPECT_EQ(replica.store->list_quarantine().size(), kPageCount);
}

class SlowVerifierTest : public VerifierTest {
 protected:
  SlowVerifierTest() : VerifierTest(make_options()) {}

  static StorageOptions make_options() {
    StorageOptions options = make_tiny_options();
    options.verified_versions_per_second = 1;
    options.verification_backlog_duration = 1h;
    return options;
  }
};

TEST_F(SlowVerifierTest, VersionThatAReadHasFailedIsNotServedAfterAFlush) {
  const Lsn base_lsn = append({make_base(kKey, 1)}, 0);
  const Lsn first_delta_lsn = append({make_delta(kKey, 0xABCDEF)}, 0);
  const Lsn last_delta_lsn = append({make_delta(kKey, 0x123456)}, 0);
  append({make_image(kKey, 1)});
  ASSERT_THAT(get_read_error(kKey, last_delta_lsn + 1), HasSubstr("evidence=hint_image"));
  const CounterIncrease verified_versions(metrics.verified_versions);
  flush(replica);
  EXPECT_THAT(get_read_error(kKey, last_delta_lsn), HasSubstr("quarantined"));
  ASSERT_EQ(verified_versions.get_value(), 0);
  run_for(10s);
  EXPECT_THAT(get_read_error(kKey, first_delta_lsn), HasSubstr("quarantined"));
  EXPECT_EQ(get_read_error(kKey, base_lsn), "");
}

TEST_F(VerifierTest, QuarantineStaysEndedAfterItsTruncationHasExpired) {
  const Lsn lsn = append({make_base(kKey, 1), make_base(kVmKey, 1)});
  replica.store->quarantine_key(kKey, lsn, lsn, "planted");
  append({{PieceKind::kTruncateFork, kKey}});
  append({make_base(kVmKey, 2)});
  flush(replica);
  advance_retention(get_last_lsn());
  EXPECT_THAT(replica.store->list_quarantine(), ::testing::IsEmpty());
  restart(replica);
  EXPECT_EQ(get_read_error(kKey, get_last_lsn()), "");
  // Another replica can still report the entry.
  replica.store->add_failures({.failed_keys = {{kKey, lsn, lsn, "planted"}}});
  EXPECT_EQ(get_read_error(kKey, get_last_lsn()), "");
}

TEST_F(VerifierTest, ExpiredCopiesAreRefusedOnlyIfTheyDeriveFromTheFailedVersion) {
  const auto make_copied_key = [](uint32_t database_oid) {
    PageKey key = kKey;
    key.relation.directory.database_oid = database_oid;
    return key;
  };
  const auto append_copy = [&](uint32_t source_oid, uint32_t destination_oid) {
    append({make_copy({1663, source_oid}, {1663, destination_oid})});
  };
  append({make_base(kKey, 1)});
  append_copy(5, 10);
  const Lsn failed_lsn = append({make_delta(kKey, 0xABCDEF)}, 0);
  append_copy(5, 11);
  append_copy(11, 12);
  append_copy(12, 13);
  append({{PieceKind::kDropDirectory, make_copied_key(12)}});
  append({make_base(kKey, 2)});
  append_copy(5, 14);
  append({make_delta(make_copied_key(11), 1)});
  flush(replica);
  advance_retention(get_last_lsn());
  replica.store->quarantine_key(kKey, failed_lsn, failed_lsn, "planted");
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    for (const uint32_t oid : {5, 10, 11, 13, 14}) {
      EXPECT_EQ(get_read_error(make_copied_key(oid), get_last_lsn()).empty(),
                oid != 11 && oid != 13)
          << oid;
    }
    run_for(2s);
    restart(replica);
  }
  EXPECT_EQ(get_read_error(make_copied_key(11), append({make_base(make_copied_key(11), 3)})), "");
}

// The background verifier needs a minute to reach the evidence against failed_key at failed_lsn.
class PendingVerificationTest : public SlowVerifierTest {
 protected:
  void SetUp() override {
    for (BlockNumber block = 0; block < failed_key.block; ++block) {
      append({make_image(make_key(block), 1)});
    }
    failed_lsn = append({make_base(failed_key, 1)});
    append({make_image(failed_key, 2)});
  }

  void expect_refusal(TestReplica& reader) {
    const auto batch =
        cluster.simulator.run_task(reader.store->read_ahead({&failed_key, 1}, failed_lsn));
    EXPECT_FALSE(batch->try_read_value(0));
    const Result<ValuePtr> value = try_read(reader, failed_key, failed_lsn);
    ASSERT_FALSE(value);
    EXPECT_THAT(value.error().message, HasSubstr("evidence=hint_image"));
  }

  const PageKey failed_key = make_key(60);
  Lsn failed_lsn;
};

TEST_F(PendingVerificationTest, PrecedesAReadAtThePrimaryASecondaryAndAChild) {
  flush(replica);
  TestReplica& secondary = cluster.add_replica();
  TestReplica& child = cluster.add_child(ShardId{1}, 2, {});
  for (TestReplica* reader : {&secondary, &child, &replica}) expect_refusal(*reader);
}

TEST_F(PendingVerificationTest, ContinuesWithoutReadsAfterARestartAndAnOutage) {
  flush(replica);
  restart(replica);
  read(replica, kSizeKey, get_last_lsn());
  cluster.simulator.get_object_store_state().faults.is_unavailable = true;
  run_for(1000s);
  cluster.simulator.get_object_store_state().faults.is_unavailable = false;
  EXPECT_TRUE(
      cluster.simulator.run_until([&] { return !replica.store->list_quarantine().empty(); }, 200s));
}

TEST_F(SlowVerifierTest, ReadFailsWhileTheLayerWithItsPendingEvidenceIsMissing) {
  const PageKey key = make_key(60);
  const Lsn failed_lsn = append({make_base(key, 1)});
  flush(replica);
  const auto earlier_objects = get_objects();
  for (BlockNumber block = 0; block <= key.block; ++block) append({make_image(make_key(block), 2)});
  flush(replica);
  std::erase_if(get_objects(), [&](const auto& object) {
    return object.first.ends_with(".layer") && !earlier_objects.contains(object.first);
  });
  restart(replica);
  cluster.first_log_index = UINT64_MAX;
  for (int attempt = 0; attempt < 2; ++attempt) EXPECT_FALSE(try_read(replica, key, failed_lsn));
}

TEST_F(PendingVerificationTest, ScrubVerifiesTheLayersOfAnEarlierRelease) {
  crash_as_earlier_release();
  restart(replica);
  ScrubPacer pacer(replica.node.get_runtime(), kGiB);
  ASSERT_TRUE(cluster.simulator.run_task(replica.store->scrub(pacer)));
  expect_refusal(replica);
}

TEST_F(SlowVerifierTest, ScrubKeepsAnImageReadableWhileItsPreviousVersionIsMissing) {
  append({make_base(kKey, 1)});
  flush(replica);
  const auto earlier_objects = get_objects();
  const Lsn image_lsn = append({make_image(kKey, 1)});
  crash_as_earlier_release();
  std::erase_if(get_objects(), [&](const auto& object) {
    return object.first.ends_with(".layer") && earlier_objects.contains(object.first);
  });
  cluster.first_log_index = UINT64_MAX;
  restart(replica);
  ASSERT_EQ(get_read_error(kKey, image_lsn), "");
  ScrubPacer pacer(replica.node.get_runtime(), kGiB);
  std::ignore = cluster.simulator.run_task(replica.store->scrub(pacer));
  EXPECT_EQ(get_read_error(kKey, image_lsn), "");
}

TEST_F(PendingVerificationTest, PromotedSecondaryHasTheEvidenceOfItsTail) {
  TestReplica& secondary = cluster.add_replica();
  ASSERT_TRUE(secondary.ingest_log());
  replica.crash();
  cluster.promote(secondary);
  flush(secondary);
  expect_refusal(secondary);
}

// No store flushes, so only the verifier can have tasks.
class DefaultOptionsVerifierTest : public VerifierTest {
 protected:
  DefaultOptionsVerifierTest() : VerifierTest(StorageOptions{.cache_directory = "cache"}) {}
};

TEST_F(DefaultOptionsVerifierTest, SamplesOfManyStoresDoNotKeepThemOpen) {
  for (uint32_t number = 2; number <= 2000; ++number)
    cluster.add_primary(number, {}, &replica.node);
  Page page = *read(replica, kVmKey, append({make_base(kVmKey, UINT64_MAX)}))->page;
  append({make_vm_clear(0, page)});
  run_for(3s);
  for (const auto& other : cluster.replicas) ASSERT_TRUE(other->store->is_quiescent());
}

TEST_F(DefaultOptionsVerifierTest, RateFollowsTheBacklog) {
  for (const BlockNumber image_count : {100, 20000}) {
    const CounterIncrease verified_versions(metrics.verified_versions);
    append_images(image_count);
    run_for(20ms);
    EXPECT_LE(verified_versions.get_value(), image_count / 3);
    run_for(5s);
    EXPECT_EQ(verified_versions.get_value(), image_count);
  }
}

TEST_F(DefaultOptionsVerifierTest, ChecksTheImagesOfAWriterWithDigests) {
  const CounterIncrease verified_versions(metrics.verified_versions);
  std::vector<OwnedPiece> pieces;
  for (BlockNumber block = 0; block < 200; ++block) {
    pieces.push_back(make_image(make_key(block), 1));
    pieces.back().digests = PageDigests{};
  }
  append(std::move(pieces));
  run_for(5s);
  EXPECT_GE(verified_versions.get_value(), 200);
}

// The index holds few images, and the background verifier is held until hook is reset. No test
// reads failed_key before it expects the quarantine, because a read checks the evidence itself.
class VerifiedLsnTest : public VerifierTest {
 protected:
  static constexpr BlockNumber kImageCount = 400;

  VerifiedLsnTest() : VerifierTest(make_options()) {}

  static StorageOptions make_options() {
    StorageOptions options = make_tiny_options();
    options.max_indexed_image_count = 100;
    options.repair_timeout = 1h;
    options.idle_timeout = 1h;
    return options;
  }
  void SetUp() override {
    failed_lsn = append({make_base(failed_key, 2)});
    flush(replica);
    earlier_objects = get_objects();
    append_images(kImageCount);
    flush(replica);
    ASSERT_LT(load_verified_lsn(), get_last_lsn() - kImageCount);
  }

  Lsn load_verified_lsn() {
    return decode_manifest(get_objects().at(get_pointer().object_name)).value().verified_lsn;
  }
  Status scrub(TestReplica& owner) {
    ScrubPacer pacer(owner.node.get_runtime(), kGiB);
    return cluster.simulator.run_task(owner.store->scrub(pacer));
  }
  bool is_quarantined(TestReplica& owner) {
    return std::ranges::count(owner.store->list_quarantine(), to_string(failed_key),
                              &QuarantineEntry::keys) > 0;
  }

  std::optional<ScopedTestHook> hook{std::in_place, "hold.storage.verification"};
  const PageKey failed_key = make_key(kImageCount - 1);
  Lsn failed_lsn;
  std::map<std::string, Buffer> earlier_objects;
};

TEST_F(VerifiedLsnTest, ScanChecksTheImagesThatExceedTheIndex) {
  const double lag_bytes = metrics.verification_lag_bytes.Value();
  EXPECT_GT(lag_bytes, 0);
  hook.reset();
  run_for(10s);
  EXPECT_TRUE(is_quarantined(replica));
  EXPECT_EQ(load_verified_lsn(), get_last_lsn());
  EXPECT_EQ(metrics.verification_lag_bytes.Value(), 0);
}

TEST_F(VerifiedLsnTest, RestartContinuesFromTheManifestAndRepeatsNothingLater) {
  restart(replica);
  hook.reset();
  read(replica, kSizeKey, get_last_lsn());
  run_for(120s);
  EXPECT_TRUE(is_quarantined(replica));
  const CounterIncrease verified_versions(metrics.verified_versions);
  restart(replica);
  read(replica, kSizeKey, get_last_lsn());
  run_for(10s);
  EXPECT_EQ(verified_versions.get_value(), 0);
}

TEST_F(VerifiedLsnTest, PromotedSecondaryContinuesFromTheManifest) {
  TestReplica& secondary = cluster.add_replica();
  read(secondary, kSizeKey, get_last_lsn());
  replica.crash();
  hook.reset();
  cluster.promote(secondary);
  run_for(10s);
  EXPECT_TRUE(is_quarantined(secondary));
}

TEST_F(VerifiedLsnTest, ChildrenOfASplitCheckTheirOwnImages) {
  append({make_extension(kImageCount)});
  for (const bool is_in_place : {true, false}) {
    std::vector<TestReplica*> children;
    for (const HashRange range : {kLeftRange, kRightRange}) {
      const uint32_t shard_number = cluster.replicas.size() + 1;
      cluster.copy_pointer(ShardId{1}, shard_number);
      children.push_back(&cluster.add_replica(shard_number, range, &replica.node));
      ASSERT_TRUE(!is_in_place || children.back()->store->inherit_versions(*replica.store));
      cluster.promote(*children.back());
    }
    const CounterIncrease verified_versions(metrics.verified_versions);
    for (TestReplica* child : children) EXPECT_TRUE(scrub(*child));
    EXPECT_EQ(verified_versions.get_value(), kImageCount);
    EXPECT_NE(is_quarantined(*children[0]), is_quarantined(*children[1]));
  }
}

TEST_F(VerifiedLsnTest, MergedShardContinuesFromTheLowerLsnOfItsParents) {
  TestReplica& left = cluster.add_child(ShardId{1}, 2, kLeftRange);
  TestReplica& right = cluster.add_child(ShardId{1}, 3, kRightRange);
  const bool is_left_failed =
      kLeftRange.contains(compute_stripe_hash(failed_key, kStripeSizePages));
  ASSERT_TRUE(scrub(is_left_failed ? right : left));
  write_pages(16, 1);
  const MergePlan plan{kDatabaseId,
                       ShardId{4},
                       kStripeSizePages,
                       {kLeftRange, flush(left)},
                       {kRightRange, flush(right)}};
  ManifestPointer& pointer = cluster.shards[plan.shard_id].pointer;
  pointer = cluster.simulator.run_task(left.engine->build_merged_shard(plan)).value();
  pointer.revision = ++cluster.revision;
  TestReplica& merged = cluster.add_primary(4);
  EXPECT_TRUE(scrub(merged));
  EXPECT_TRUE(is_quarantined(merged));
}

TEST_F(VerifiedLsnTest, GapInTheDigestsIsFoundAgainAfterARestart) {
  ASSERT_TRUE(scrub(replica));
  const Lsn gap_lsn = append_clears_with_gap();
  flush(replica);
  restart(replica);
  ASSERT_TRUE(scrub(replica));
  EXPECT_THAT(get_read_error(kVmKey, gap_lsn), HasSubstr("quarantined"));
}

TEST_F(VerifiedLsnTest, ReadChecksItsEvidenceBeforeTheScan) {
  EXPECT_THAT(get_read_error(failed_key, failed_lsn), HasSubstr("evidence=hint_image"));
}

TEST_F(VerifiedLsnTest, RetentionChecksTheEvidenceBeforeItExpires) {
  cluster.set_retention({}, get_last_lsn());
  ASSERT_TRUE(cluster.simulator.run_until([&] { return get_pointer().prepared_lsn != Lsn{}; }));
  EXPECT_TRUE(is_quarantined(replica));
}

// Release 0.2.1 prepared LSNs without their checks, and a lease can keep those readable.
TEST_F(VerifiedLsnTest, EvidenceBetweenRetentionLsnAndPreparedLsnIsChecked) {
  replica.crash();
  cluster.shards[ShardId{1}].pointer.prepared_lsn = get_last_lsn();
  restart(replica);
  EXPECT_TRUE(scrub(replica));
  EXPECT_TRUE(is_quarantined(replica));
  EXPECT_FALSE(try_read(replica, failed_key, failed_lsn));
}

TEST_F(VerifiedLsnTest, ScrubChecksAllEvidence) {
  EXPECT_TRUE(scrub(replica));
  EXPECT_TRUE(is_quarantined(replica));
}

TEST_F(VerifiedLsnTest, RetentionAndScrubWaitForADamagedPreviousVersion) {
  replica.crash();
  std::erase_if(get_objects(), [&](const auto& object) {
    return object.first.ends_with(".layer") && earlier_objects.contains(object.first);
  });
  cluster.first_log_index = UINT64_MAX;
  restart(replica);
  hook.reset();
  cluster.set_retention({}, get_last_lsn());
  run_for(cluster.options.repair_timeout / 4);
  EXPECT_EQ(get_pointer().prepared_lsn, Lsn{});
  const Status status = scrub(replica);
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, HasSubstr("is unchecked"));
  get_objects().insert(earlier_objects.begin(), earlier_objects.end());
  ASSERT_TRUE(cluster.simulator.run_until([&] { return get_pointer().prepared_lsn != Lsn{}; }, 1h));
  EXPECT_TRUE(is_quarantined(replica));
}

}  // namespace
}  // namespace pagestore::storage::testing
