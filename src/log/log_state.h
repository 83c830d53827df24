// What a replica knows about each entry without reading its payload.
#pragma once

#include <optional>

#include "postgres/pending_backup.h"
#include "postgres/record_identity.h"
#include "protocol/compute_messages.h"
#include "protocol/log_entry.h"

namespace pagestore {

using Voters = std::vector<LogMember>;

// Returns true if both name the same disk of the same worker. The address may have changed.
[[nodiscard]] bool is_same_member(const LogMember& left, const LogMember& right);
// Returns nullptr if members does not contain member.
[[nodiscard]] const LogMember* find_member(const std::vector<LogMember>& members,
                                           const LogMember& member);
// Returns true if member is among the desired or the leaving members.
[[nodiscard]] bool is_listed(const LogPlacement& placement, const LogMember& member);
[[nodiscard]] bool has_same_members(const Voters& left, const Voters& right);
[[nodiscard]] constexpr size_t get_majority(size_t voter_count) { return voter_count / 2 + 1; }

// Returns true if placement allows a leader to start an empty log, whose voters are the members.
[[nodiscard]] inline bool may_be_empty(const LogPlacement& placement) {
  return !placement.is_created && placement.leaving_members.empty();
}

// LogTail::import_lsn between the creation of a database for an import and its first chunk.
constexpr Lsn kUnknownImportLsn = kMaxLsn;

// The fixed-size part of a log's state after one entry.
struct LogTail {
  // decode_replica_record needs these three to be the first fields of a record.
  std::optional<postgres::PendingBackup> pending_backup;  // Until the WAL has reached its end.
  postgres::RecordIdentity last_timed_record;             // As in WalPosition.
  Lsn backup_end_lsn;                                     // The same.
  LogPosition position;
  postgres::WalCursor cursor;
  uint64_t writer_epoch = 0;
  uint64_t sequence = 0;               // Of that writer's last append.
  Lsn import_lsn;                      // Of the import in progress; otherwise 0.
  uint64_t first_index = 1;            // Earlier entries are released.
  Since<6, LogPosition> last_finding;  // Of the last FindingEntry; otherwise all zeros.
  Since<6, Lsn> shared_lsn;            // Other databases can have the versions up to here.
  Since<7, uint64_t> appended_bytes;   // As in LogStatus.
};

// The state after one entry. The pointers are null until an entry sets them.
struct LogState {
  LogTail tail;
  std::shared_ptr<const ShardMap> map;
  std::shared_ptr<const Voters> voters;
  std::shared_ptr<const ComputeFiles> compute_files;
};

// The difference between two states.
struct StateChange {
  LogTail tail;
  std::optional<ShardMap> map;
  std::optional<Voters> voters;
  Since<7, std::optional<ComputeFiles>> compute_files;
};

// With the default previous state, the result is a complete snapshot.
[[nodiscard]] StateChange make_state_change(const LogState& state, const LogState& previous = {});
[[nodiscard]] LogState apply_state_change(const StateChange& change, const LogState& previous = {});

struct EntrySummary {
  StateChange change;
  uint64_t previous_epoch = 0;
  uint32_t payload_crc = 0;

  [[nodiscard]] const LogPosition& get_position() const { return change.tail.position; }
};

// An entry as replicas exchange it. payload is the encoded LogEntry.
struct StoredEntry {
  EntrySummary summary;
  Buffer payload;
};

// Enough of a log to find where another one diverges from it.
struct LogOutline {
  struct EpochEnd {
    uint64_t epoch = 0;
    uint64_t last_index = 0;
  };

  std::vector<EpochEnd> epochs;  // Newest first. The first is the end of the log.
  uint64_t commit_index = 0;
};

// The metadata of journal records.

struct EntryRecord {
  EntrySummary summary;
  // A copy changes only the location of its entry. Any other record ends the log at its entry.
  bool is_copy = false;
  // Lower bounds, at most the entry's index.
  uint64_t commit_index = 0;
  uint64_t archived_index = 0;
};

// Replaces the entries up to base, and drops those after last_position.
struct CheckpointRecord {
  StateChange base;
  LogPosition last_position;
  bool is_incomplete = false;
};

struct DeletionRecord {};

// Reserve the indexes of the records of journal version 1, which lack three fields of LogTail.
struct EntryRecordV1 {};
struct CheckpointRecordV1 {};

// The same for version 2, whose records lack LogTail::backup_end_lsn.
struct EntryRecordV2 {};
struct CheckpointRecordV2 {};

// A change of a record's fields needs new indexes here, and a new FrameHeader::kVersion.
using ReplicaRecord = std::variant<EntryRecordV1, CheckpointRecordV1, DeletionRecord, EntryRecordV2,
                                   CheckpointRecordV2, EntryRecord, CheckpointRecord>;

// Converts a record of version 1 or 2.
Result<ReplicaRecord> decode_replica_record(const Buffer& bytes);

}  // namespace pagestore
