// The table entry through which the decoder and redo_block use one resource manager.
#pragma once

#include <string_view>

#include "postgres/block_change.h"
#include "postgres/page.h"
#include "postgres/record_effects.h"
#include "postgres/wal_record.h"

namespace pagestore::postgres {

// The numbers are PostgreSQL's.
enum ResourceManagerId : uint8_t {
  kXlogId = 0,
  kTransactionId = 1,
  kStorageId = 2,
  kClogId = 3,
  kDatabaseId = 4,
  kTablespaceId = 5,
  kMultiXactId = 6,
  kRelMapId = 7,
  kStandbyId = 8,
  kHeap2Id = 9,
  kHeapId = 10,
  kBtreeId = 11,
  kHashId = 12,
  kGinId = 13,
  kGistId = 14,
  kSequenceId = 15,
  kSpgistId = 16,
  kBrinId = 17,
  kCommitTsId = 18,
  kReplicationOriginId = 19,
  kGenericId = 20,
  kLogicalMessageId = 21,
};
constexpr size_t kResourceManagerCount = 22;

// The bits of a record's info byte that belong to its resource manager. WalRecord::info and
// BlockChange::info have no others.
constexpr uint8_t kRecordTypeMask = 0xF0;

// What redo does with a referenced block when the reference has no applied image.
enum class ReferenceKind : uint8_t {
  kUnchanged,    // Nothing; the block is only locked.
  kOrdinary,     // Changes the previous page.
  kInitialized,  // Builds the page from the record alone.
  kExtending,    // Changes the previous page, or creates the page if it is missing.
};

// redo_block restores applied images and sets their pd_lsn, refuses an all-zero page and skips a
// page with pd_lsn >= end_lsn for an ordinary reference, and zeroes the page for an initialized
// one.
struct ResourceManager {
  std::string_view name;  // As pg_waldump prints it: "Btree".

  // Returns the name that pg_waldump prints ("INSERT_LEAF"), or an empty string if info is unknown.
  std::string_view (*get_type_name)(uint8_t info) = nullptr;

  // Checks the shape of a record of a known type before it is appended: main data size and required
  // references. Returns the cause as a string literal, or nullptr if the record is valid. A
  // reference with an applied image usually has no data. Optional.
  const char* (*find_record_defect)(const WalRecord& record) = nullptr;

  // Optional; the default is kInitialized if block.will_initialize, kExtending for a VM page, and
  // otherwise kOrdinary. main_data may not have passed find_record_defect.
  ReferenceKind (*classify_reference)(uint8_t info, ByteSpan main_data,
                                      const BlockReference& block) = nullptr;

  // Changes the page, pd_lsn included, and reports an impossible change with page.set_failure.
  // change may not have passed find_record_defect. nullptr if no record type has references.
  void (*redo)(const BlockChange& change, PageView& page) = nullptr;

  // Runs after an applied image is restored. Optional.
  void (*redo_after_image)(const BlockChange& change, PageView& page) = nullptr;

  // Adds the effects that have no block reference, for a record that passed find_record_defect.
  // Returns the cause if main_data is malformed, or nullptr. Optional.
  const char* (*collect_effects)(const WalRecord& record, RecordEffects& effects) = nullptr;

  // Returns true if a record of this type can set the FSM slot of its reference block_id. Optional.
  bool (*can_update_fsm)(uint8_t info, uint8_t block_id) = nullptr;

  // Returns RedoResult::fsm_value for the page after a change that can_update_fsm. has_run_redo is
  // false if an image was restored or the page was newer.
  std::optional<uint8_t> (*find_fsm_value)(const BlockChange& change, PageView& page,
                                           bool has_run_redo) = nullptr;
};

[[nodiscard]] inline ReferenceKind classify_reference(const ResourceManager& manager, uint8_t info,
                                                      ByteSpan main_data,
                                                      const BlockReference& block) {
  if (manager.classify_reference != nullptr) {
    return manager.classify_reference(info, main_data, block);
  }
  if (block.will_initialize) return ReferenceKind::kInitialized;
  return block.key.fork == Fork::kVm ? ReferenceKind::kExtending : ReferenceKind::kOrdinary;
}

}  // namespace pagestore::postgres
