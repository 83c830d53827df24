// The content of the control page: the counters, limits and parameters of pg_control at an LSN.
#pragma once

#include "postgres/control_file.h"
#include "postgres/pending_backup.h"
#include "postgres/wal_record.h"

namespace pagestore::postgres {

// Record types of the CLOG and CommitTs resource managers.
constexpr uint8_t kSlruZeroPage = 0x00;
constexpr uint8_t kSlruTruncate = 0x10;
// Record types of the MultiXact resource manager.
constexpr uint8_t kMultiXactZeroOffsetPage = 0x00;
constexpr uint8_t kMultiXactZeroMemberPage = 0x10;
constexpr uint8_t kMultiXactCreate = 0x20;
constexpr uint8_t kMultiXactTruncate = 0x30;

// The start of a kMultiXactCreate record.
struct MultiXactHeader {
  uint32_t id = 0;
  uint32_t first_offset = 0;
  uint32_t member_count = 0;
};

struct ControlState {
  static constexpr uint64_t kFormatVersion = 1;

  uint64_t format_version = 0;  // 0 unless a base backup has been imported.
  Lsn backup_start_lsn;
  Lsn consistent_lsn;  // kMaxLsn until it is known.
  // The last checkpoint, advanced by later records. Commits do not advance next_transaction_id; it
  // is exact only in that every assigned ID is below it, or on the pg_xact page of its predecessor.
  Checkpoint checkpoint;
  ServerParameters parameters;
  uint32_t padding = 0;
  std::array<uint8_t, 288> backup_control_file{};  // The start of its ControlFileContent.
  // The fields below are 0 in a page that version 0.1.0 has stored.
  uint64_t has_checked_wal = 0;  // 1 if every record has passed check_recoverable.
  Lsn minimal_wal_lsn;           // The end of the first record that set wal_level to minimal, or 0.
  // As of the import, for the log. All 0 in a page that version 0.2.0 or earlier has imported.
  PendingBackup imported_backup;
  std::array<uint8_t, 8> backup_control_file_end{};

  [[nodiscard]] ControlFileContent get_backup_control_content() const;
  void set_backup_control_content(const ControlFileContent& content);
};
static_assert(std::has_unique_object_representations_v<ControlState>);

// Returns the size of the data that update_control_state needs, or 0 if the
// record type does not change the control state.
[[nodiscard]] size_t get_control_data_size(uint8_t resource_manager, uint8_t info);

// Appends that data: the start of the main data, with a 32-bit SLRU page number in every version.
// Returns false if the main data is too short.
[[nodiscard]] bool append_control_data(Bytes& output, const WalRecord& record);

// Applies one record. data has get_control_data_size bytes.
void update_control_state(ControlState& state, uint8_t resource_manager, uint8_t info,
                          ByteSpan data, Lsn end_lsn);

// Discards the commit timestamps if state.parameters do not track them, and otherwise starts to
// track them unless it already does.
void apply_tracking_state(ControlState& state);

// Returns the 64-bit ID with which a restored server continues: the first of a new pg_xact page.
// PostgreSQL logs the zeroing of a page before it assigns any ID of that page, so no stored page
// contains this ID or a later one, even of a transaction or subtransaction in progress.
[[nodiscard]] uint64_t get_unused_transaction_id(const ControlState& state);

// Returns 0 if commit timestamps are not tracked. Otherwise the result is between the oldest and
// the next transaction ID, which the checkpoint's own value need not be after pg_resetwal.
[[nodiscard]] uint32_t get_oldest_commit_timestamp_id(const ControlState& state);

}  // namespace pagestore::postgres
