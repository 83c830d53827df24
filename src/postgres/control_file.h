// The file global/pg_control.
#pragma once

#include <array>
#include <string_view>

#include "base/bytes.h"
#include "base/lsn.h"
#include "base/result.h"

namespace pagestore::postgres {

constexpr std::string_view kControlFilePath = "global/pg_control";
// Has at least the bytes that the CRC covers in any version.
using ControlFileContent = std::array<uint8_t, 296>;

constexpr uint32_t kMinimalWalLevel = 0;
constexpr uint32_t kFirstNormalTransactionId = 3;

// The oldest ID that pages can contain, and a database that has it.
struct OldestId {
  uint32_t id = 0;
  uint32_t database_oid = 0;
};

// The main data of a checkpoint record, of which pg_control has a copy.
struct Checkpoint {
  Lsn redo_lsn;
  uint32_t timeline = 0;
  uint32_t previous_timeline = 0;
  uint8_t has_full_page_writes = 0;
  std::array<uint8_t, 3> first_padding{};
  uint32_t wal_level = 0;            // Padding without VersionLayouts::has_wal_level_in_checkpoint.
  uint64_t next_transaction_id = 0;  // The high half is the epoch.
  uint32_t next_oid = 0;
  uint32_t next_multixact_id = 0;
  uint32_t next_member_offset = 0;
  OldestId oldest_transaction;
  OldestId oldest_multixact;
  uint32_t second_padding = 0;
  int64_t unix_time = 0;
  uint32_t oldest_commit_timestamp_id = 0;  // 0 unless commit timestamps are tracked.
  uint32_t newest_commit_timestamp_id = 0;
  uint32_t oldest_active_transaction_id = 0;
  uint32_t third_padding = 0;
};

// The settings that pg_control records, laid out as in a PARAMETER_CHANGE record.
struct ServerParameters {
  // max_connections, max_worker_processes, max_wal_senders, max_prepared_transactions and
  // max_locks_per_transaction.
  std::array<uint32_t, 5> limits{};
  uint32_t wal_level = 0;
  uint8_t has_wal_log_hints = 0;
  uint8_t tracks_commit_timestamps = 0;
  uint16_t padding = 0;
};

static_assert(sizeof(Checkpoint) == 88 && sizeof(ServerParameters) == 28);

struct ControlFile {
  uint64_t system_identifier = 0;
  uint16_t major_version = 0;
  uint32_t wal_segment_size = 0;
  bool has_data_checksums = false;
  bool has_wal_log_hints = false;
  bool is_shut_down = false;            // Cleanly, as a primary.
  bool is_in_production = false;        // Also if it has crashed in that state.
  bool is_in_archive_recovery = false;  // Also if it has shut down in that state.
  Lsn min_recovery_lsn;                 // 0 unless the server is in recovery.
  uint32_t min_recovery_timeline = 0;
  Lsn checkpoint_lsn;
  Checkpoint checkpoint;
  ServerParameters parameters;
  int64_t unix_time = 0;  // Of the file's last update, which follows the end of its checkpoint.
};

// Returns kCorruption for a damaged file, and kInvalidArgument for a cluster of an unsupported
// version or compile-time configuration.
Result<ControlFile> parse_control_file(ByteSpan bytes);
// The same without the check of the CRC.
Result<ControlFile> parse_control_content(const ControlFileContent& content);

// Returns the file of a server that has shut down with checkpoint, which starts at its redo_lsn.
// The cluster's identity and build options are those of the earlier file's content.
[[nodiscard]] Bytes make_shutdown_control_file(const ControlFileContent& earlier_content,
                                               const Checkpoint& checkpoint,
                                               const ServerParameters& parameters);
// Returns the file of a standby that has shut down at min_recovery_lsn, and whose last restartpoint
// is the record at checkpoint_lsn.
[[nodiscard]] Bytes make_standby_control_file(const ControlFileContent& earlier_content,
                                              const Checkpoint& checkpoint,
                                              const ServerParameters& parameters,
                                              Lsn checkpoint_lsn, Lsn min_recovery_lsn);

}  // namespace pagestore::postgres
