// What nodes and `metadata recover` exchange through etcd while the metadata is being rebuilt.
#pragma once

#include "metadata/records.h"
#include "metadata/worker_context.h"

namespace pagestore {

// Exists during a recovery. Its value is unused; each write requests new inventories.
constexpr const char* kRecoveryKey = "pagestore/recovery";
constexpr const char* kInventoryPrefix = "pagestore/inventories/";

// The end of one log in one journal.
struct StoredLog {
  DatabaseId database_id = DatabaseId::kNone;
  LogPosition last_position;
  uint64_t first_index = 1;   // Earlier entries are released.
  uint64_t writer_epoch = 0;  // 0 if no writer has been opened.
  std::vector<LogMember> voters;
  ShardMap map;  // After the last entry; it may be uncommitted.
  uint64_t committed_map_version = 0;
  Since<8, bool> is_incomplete;   // An election counts it as a lost disk.
  Since<8, uint64_t> base_index;  // The journal has only the later entries.
  // The last position of each epoch from base_index on, in ascending order.
  Since<8, std::vector<LogPosition>> epoch_ends;
};

// What one worker reports.
struct WorkerInventory {
  std::vector<StoredLog> logs;
  bool is_journal_intact = false;
  std::vector<DatabaseId> empty_incomplete_ids;  // Sorted. Not in `logs`, and lost in an election.
};

// A part of a WorkerInventory.
struct InventoryRecord {
  static constexpr Format kFormat{"PSIV", 8, /*first_version=*/1, /*previous_version=*/6};

  WorkerId worker;
  std::string disk_uuid;
  uint32_t part_count = 0;
  std::vector<StoredLog> logs;
  // Only the first part has these.
  Since<8, bool> is_journal_intact;
  Since<8, std::vector<DatabaseId>> empty_incomplete_ids;
};

// Returns once etcd has answered that no recovery is running. During one it stores the result of
// make_inventory as this worker's inventory.
Task<> report_logs_during_recovery(const WorkerContext& context,
                                   absl::AnyInvocable<WorkerInventory()> make_inventory);

// Returns once etcd has answered that no recovery is running.
Task<> wait_until_recovered(Runtime& runtime, MetadataStore& store);

}  // namespace pagestore
