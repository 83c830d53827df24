#include "postgres/record_effects.h"

#include <gmock/gmock.h>

#include "postgres/wal_decoder.h"
#include "postgres/wal_test_support.h"
#include "postgres/wal_version.h"

namespace pagestore::postgres::test_support {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;

RecordEffects decode_effects(const TestRecord& record) {
  WalWriter writer;
  // The preceding record's effects must not remain.
  append_record(writer, make_dropping_commit(kRelation));
  append_record(writer, make_insert(99, 2, "a", heap::kClearsVmBits));
  append_record(writer, record);
  const Bytes chunk = writer.take_chunk();
  WalDecoder decoder;
  decoder.start_chunk({}, chunk);
  CHECK(decoder.read_record() && decoder.read_record());
  return decoder.read_record().value()->effects;
}

PageKey make_heap_key(BlockNumber block) { return {kRelation, Fork::kMain, block}; }

TEST(RecordEffectsTest, UpdateAcrossPagesClearsBitsOfBothPages) {
  const RecordEffects effects =
      decode_effects({kHeapId,
                      heap::kUpdate,
                      pack_values(heap::UpdateData{{.flags = 3}}),
                      {make_block(0, 40000, make_tuple_data("a")), make_block(1, 5)}});
  EXPECT_THAT(effects.vm_clears,
              ElementsAre(FieldsAre(kRelation, 5, 3), FieldsAre(kRelation, 40000, 3)));
  EXPECT_THAT(effects.blocks, ElementsAre(FieldsAre(0, false, false), FieldsAre(1, false, false)));
  EXPECT_EQ(effects.fsm_candidate, make_heap_key(40000));
  EXPECT_THAT(effects.dropped_relations, IsEmpty());
}

TEST(RecordEffectsTest, LocksClearOnlyAllFrozenBit) {
  for (const uint8_t resource_manager : {kHeapId, kHeap2Id}) {
    const RecordEffects effects = decode_effects({resource_manager,
                                                  heap::kLock,
                                                  pack_values(heap::XmaxData{.flags = 1}),
                                                  {make_block(0, 5)}});
    EXPECT_THAT(effects.vm_clears, ElementsAre(FieldsAre(kRelation, 5, kVmAllFrozen)));
    EXPECT_EQ(effects.fsm_candidate, std::nullopt);
  }
}

TEST(RecordEffectsTest, InsertIsFsmCandidateOnlyIfUpdateCanFire) {
  EXPECT_EQ(decode_effects(make_insert(5, 2, "a")).fsm_candidate, make_heap_key(5));
  EXPECT_EQ(decode_effects(make_insert(5, 1, "a")).fsm_candidate, std::nullopt);
  EXPECT_EQ(decode_effects(make_insert(5, 1, std::string(7000, 'a'))).fsm_candidate,
            make_heap_key(5));
  TestRecord record = make_insert(5, 2, "a", heap::kClearsVmBits);
  attach_image(record.blocks[0], Page{}, true);
  const RecordEffects effects = decode_effects(record);
  EXPECT_EQ(effects.fsm_candidate, std::nullopt);
  EXPECT_THAT(effects.blocks, ElementsAre(FieldsAre(0, true, true)));
  EXPECT_EQ(effects.vm_clears.size(), 1);
}

TEST(RecordEffectsTest, VisibleExtendsMapForkWithoutBeingBase) {
  const RecordEffects effects = decode_effects(make_visible(5, 1));
  EXPECT_THAT(effects.blocks, ElementsAre(FieldsAre(0, false, true), FieldsAre(1, false, false)));
  EXPECT_EQ(effects.fsm_candidate, make_heap_key(5));
}

TEST(RecordEffectsTest, HintRecordWithoutImageChangesNothing) {
  EXPECT_THAT(decode_effects({kXlogId, kXlogImageForHint, {}, {make_block(0, 5)}}).blocks,
              IsEmpty());
}

TEST(RecordEffectsTest, StorageRecordsCreateAndTruncate) {
  EXPECT_EQ(decode_effects({kStorageId, 0x10, pack_values(kRelation, 3U)}).created_fork,
            (ForkId{kRelation, Fork::kInit}));
  EXPECT_THAT(decode_effects(make_truncation(9, 2)).truncation,
              testing::Optional(FieldsAre(kRelation, 9, false, true, false)));
}

TEST(RecordEffectsTest, CommitAndAbortDropRelationsButPrepareDoesNot) {
  TestRecord record = make_dropping_commit(kRelation);
  for (const uint8_t info : {0x80, 0xA0, 0xB0, 0xC0}) {
    record.info = info;
    EXPECT_THAT(decode_effects(record).dropped_relations, ElementsAre(kRelation));
  }
  record.info = 0x10;
  record.main_data.append(std::array<uint8_t, 64>{});
  EXPECT_THAT(decode_effects(record).dropped_relations, IsEmpty());
}

TEST(RecordEffectsTest, DatabaseRecordsCopyAndDropDirectories) {
  EXPECT_THAT(decode_effects(make_directory_copy({1, 2}, {3, 4})).directory_copy,
              testing::Optional(FieldsAre(DirectoryId{1, 2}, DirectoryId{3, 4})));
  EXPECT_THAT(
      decode_effects({kDatabaseId, 0x20, pack_values(9U, 2U, 1663U, 77U)}).dropped_directories,
      ElementsAre(DirectoryId{1663, 9}, DirectoryId{77, 9}));
}

TEST(RecordEffectsTest, PageChangingTypesExcludeRecordsWithoutEffects) {
  const std::set<std::string> names = list_page_changing_types(*find_wal_version(15));
  EXPECT_THAT(names, testing::IsSupersetOf({"Heap/INSERT+INIT", "Btree/DEDUP", "XLOG/FPI"}));
  for (const char* name : {"XLOG/SWITCH", "Heap2/NEW_CID", "Btree/REUSE_PAGE", "Standby/LOCK"}) {
    EXPECT_FALSE(names.contains(name)) << name;
  }
}

}  // namespace
}  // namespace pagestore::postgres::test_support
