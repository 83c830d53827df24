// The layout of heap tuples, and of the Heap and Heap2 records.
#pragma once

#include "postgres/page.h"

namespace pagestore::postgres::heap {

// Record types of the Heap resource manager.
constexpr uint8_t kInsert = 0x00;
constexpr uint8_t kDelete = 0x10;
constexpr uint8_t kUpdate = 0x20;
constexpr uint8_t kTruncate = 0x30;
constexpr uint8_t kHotUpdate = 0x40;
constexpr uint8_t kConfirm = 0x50;
constexpr uint8_t kLock = 0x60;
constexpr uint8_t kInplace = 0x70;

// Record types of the Heap2 resource manager. With FreezeFormat::kPruneRecords, kPrune to
// kFreezePage have one format and one meaning; see get_compaction in heap_redo.h.
constexpr uint8_t kRewrite = 0x00;
constexpr uint8_t kPrune = 0x10;
constexpr uint8_t kVacuum = 0x20;
constexpr uint8_t kFreezePage = 0x30;
constexpr uint8_t kVisible = 0x40;
constexpr uint8_t kMultiInsert = 0x50;
constexpr uint8_t kLockUpdated = 0x60;
constexpr uint8_t kNewCommandId = 0x70;

constexpr uint8_t kTypeMask = 0x70;
constexpr uint8_t kInitializesPage = 0x80;

// Reference IDs. An update has kOldPageId only if the two versions are on different pages.
constexpr uint8_t kNewPageId = 0;
constexpr uint8_t kOldPageId = 1;
// With VersionLayouts::has_vm_references. The last two are those of an update.
constexpr uint8_t kVmPageId = 1;
constexpr uint8_t kNewVmPageId = 2;
constexpr uint8_t kOldVmPageId = 3;
constexpr uint8_t kVisibleMapPageId = 0;
constexpr uint8_t kVisibleHeapPageId = 1;

// Bits of the flags field of a record.
constexpr uint8_t kClearsVmBits = 0x01;  // Of the old page in an update; all-frozen only in a lock.
constexpr uint8_t kInsertSetsAllFrozen = 0x20;
constexpr uint8_t kUpdateClearsNewVmBits = 0x02;
constexpr uint8_t kUpdateReusesPrefix = 0x20;
constexpr uint8_t kUpdateReusesSuffix = 0x40;
constexpr uint8_t kDeleteAbortsSpeculativeInsert = 0x08;
constexpr uint8_t kDeleteMovesPartition = 0x10;
constexpr uint8_t kFreezeSetsXvacFrozen = 0x02;
constexpr uint8_t kFreezeSetsXvacInvalid = 0x04;
constexpr uint8_t kVisibleIsCatalog = 0x04;

// Bits of PruneAndFreezeData::flags. The last four announce arrays in the block data, in this
// order. The item numbers of the frozen tuples follow those arrays.
constexpr uint8_t kPruneMovesTuples = 0x04;
constexpr uint8_t kPruneHasFreezePlans = 0x10;
constexpr uint8_t kPruneHasRedirections = 0x20;
constexpr uint8_t kPruneHasDeadItems = 0x40;
constexpr uint8_t kPruneHasUnusedItems = 0x80;

// Bits of XmaxData::info_bits.
constexpr uint8_t kInfoIsMulti = 0x01;
constexpr uint8_t kInfoLockOnly = 0x02;
constexpr uint8_t kInfoExclusiveLock = 0x04;
constexpr uint8_t kInfoKeyShareLock = 0x08;
constexpr uint8_t kInfoKeysUpdated = 0x10;

// Bits of TupleHeader::infomask.
constexpr uint16_t kXmaxKeyShareLock = 0x0010;
constexpr uint16_t kHasComboCommandId = 0x0020;
constexpr uint16_t kXmaxExclusiveLock = 0x0040;
constexpr uint16_t kXmaxLockOnly = 0x0080;
constexpr uint16_t kXminFrozen = 0x0300;
constexpr uint16_t kXmaxCommitted = 0x0400;
constexpr uint16_t kXmaxInvalid = 0x0800;
constexpr uint16_t kXmaxIsMulti = 0x1000;
constexpr uint16_t kMovedByVacuum = 0xC000;
constexpr uint16_t kVisibilityBits = 0xFFF0;

// Bits of TupleHeader::infomask2.
constexpr uint16_t kKeysUpdated = 0x2000;
constexpr uint16_t kHotUpdated = 0x4000;

// Special values of TupleId::item_number.
constexpr ItemNumber kMovedPartitionItemNumber = 0xFFFD;
constexpr ItemNumber kSpeculativeItemNumber = 0xFFFE;

#pragma pack(push, 1)

struct TupleId {
  uint16_t block_high;
  uint16_t block_low;
  ItemNumber item_number;
};

// The fields of a tuple header that a record carries.
struct LoggedTupleHeader {
  uint16_t infomask2;
  uint16_t infomask;
  uint8_t data_offset;
};

struct TupleHeader {
  uint32_t xmin;
  uint32_t xmax;
  uint32_t command_id;  // xvac in a tuple with kMovedByVacuum.
  TupleId next_version;
  uint16_t infomask2;
  uint16_t infomask;
  uint8_t data_offset;
};

// Main data by record type.
struct InsertData {
  ItemNumber item_number;
  uint8_t flags;
};

// Of DELETE, LOCK and LOCK_UPDATED.
struct XmaxData {
  uint32_t xmax;
  ItemNumber item_number;
  uint8_t info_bits;
  uint8_t flags;
};

struct UpdateData {
  XmaxData old_version;
  uint32_t new_xmax;
  ItemNumber new_item_number;
};

// Is followed by the item numbers, unless the record initializes the page.
struct MultiInsertData {
  uint8_t flags;
  uint8_t padding;
  uint16_t tuple_count;
};

struct PruneData {
  uint32_t conflict_xid;
  uint16_t redirected_count;
  uint16_t dead_count;
};

struct PruneAndFreezeData {
  uint8_t reason;
  uint8_t flags;
};

struct FreezeData {
  uint32_t cutoff_xid;
  uint16_t element_count;  // Of FrozenTuple or FreezePlan.
};

struct VisibleData {
  uint32_t cutoff_xid;
  uint8_t vm_bits;  // And kVisibleIsCatalog.
};

// An element of the block data of a prune.
struct Redirection {
  ItemNumber item_number;
  ItemNumber target_item_number;
};

// An element of the block data of FREEZE_PAGE with FreezeFormat::kTuples.
struct FrozenTuple {
  uint32_t xmax;
  ItemNumber item_number;
  uint16_t infomask2;
  uint16_t infomask;
  uint8_t flags;
  uint8_t padding;
};

// The new header fields of the next tuple_count item numbers.
struct FreezePlan {
  uint32_t xmax;
  uint16_t infomask2;
  uint16_t infomask;
  uint8_t flags;
  uint8_t padding;
  uint16_t tuple_count;
};

#pragma pack(pop)

[[nodiscard]] constexpr TupleId make_tuple_id(BlockNumber block, ItemNumber item_number) {
  return {static_cast<uint16_t>(block >> 16), static_cast<uint16_t>(block), item_number};
}

}  // namespace pagestore::postgres::heap
