// Derives the records of one database from its backup and from the journals. Performs no I/O.
#pragma once

#include <map>

#include "metadata/backup.h"
#include "metadata/recovery_records.h"
#include "recovery/metadata_recovery.h"

namespace pagestore::recovery {

struct LogCopy {
  LogMemberRecord holder;
  StoredLog log;

  // Orders copies as an election does.
  [[nodiscard]] std::pair<uint64_t, uint64_t> get_end() const {
    return {log.last_position.epoch, log.last_position.index};
  }
};

struct DatabaseSources {
  std::optional<DatabaseBackup> backup;
  std::vector<LogCopy> copies;
  // Without a readable backup: the store has objects that a deletion would have removed.
  bool has_objects = false;
  // Present if it is newer than the backup; kCorruption if it is also damaged.
  Result<std::optional<DatabaseRecord>> record_copy;
  // Without a backup and without copies: the first map, if the archive starts with an empty log.
  std::optional<ShardMap> archived_map;
  // The voters without a copy that an election counts as complete, because their disks are intact.
  std::vector<LogMemberRecord> empty_voters;
};

struct DatabasePlan {
  DatabaseRecord record;
  std::vector<PointerRecord> pointers;
  // Set if the database cannot serve until lost disks return, or if it needs another action.
  std::string warning;
  ArchiveOutcome archive_outcome;
  // The first entry that a shard needs, and that neither the archive nor a journal has; or 0.
  uint64_t missing_index = 0;
  // The log has lost a disk, and the others end before its archive, so it elects no leader.
  bool is_log_behind_archive = false;
  // The store lacks every publication of a shard, and the log cannot replace them.
  bool has_shard_without_layers = false;
  // What only an interrupted run could see. `warning` includes it.
  std::string saved_warning;

  void add_warning(std::string_view text) {
    warning += fmt::format("{}{}", warning.empty() ? "" : "; ", text);
  }
};

// By name. A server that is not lost has reported its logs, if it is a log server.
using ServerTable = std::map<std::string, ServerRecord>;

// Adds the server of member as lost.
void add_server_if_unknown(ServerTable& servers, const LogMemberRecord& member, NodeRole role);

// Returns pointer in the first writer term of the generation.
[[nodiscard]] ManifestPointer make_recovered_pointer(ManifestPointer pointer,
                                                     uint64_t generation_base);

// Returns the voters of the longest of copies, which is not empty, that have none.
[[nodiscard]] std::vector<LogMemberRecord> list_voters_without_copy(
    const std::vector<LogCopy>& copies, bool accepts_incomplete = true);

// Returns true if the disk of a voter without a copy is lost or replaced. copies is not empty.
[[nodiscard]] bool has_absent_voter(const std::vector<LogCopy>& copies, const ServerTable& servers);

// Returns true if at most one voter of the longest copy has none.
[[nodiscard]] bool has_enough_copies(const std::vector<LogCopy>& copies);

// Counts as an election does: an incomplete copy is a lost disk, and a voter that has not received
// the first entry is not. sources.copies is not empty.
[[nodiscard]] size_t count_lost_voters(const DatabaseSources& sources);

// Returns true if at most one voter is lost, and the others are a majority, without which a leader
// commits nothing.
[[nodiscard]] bool can_elect_leader(const DatabaseSources& sources);

// Returns false if the log may be on a disk that no copy names, which would erase it when it
// returns. The members in a backup can be of any age.
[[nodiscard]] bool has_known_members(const std::vector<LogCopy>& copies,
                                     const std::vector<LogMemberRecord>& absent_disks);

// Returns nothing for a log that remains of a deleted database. Every
// counter of the result is at generation_base. Adds a lost server to servers for each unknown one
// that the record names. A database without a backup or a copy of its record has an empty name.
Result<std::optional<DatabasePlan>> plan_database(DatabaseId database_id, DatabaseSources sources,
                                                  uint64_t generation_base, ServerTable& servers);

}  // namespace pagestore::recovery
