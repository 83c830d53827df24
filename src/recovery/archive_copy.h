// Reads the archive of a lost log, and copies its end to the archive of a new database.
#pragma once

#include "log/archive/archive.h"
#include "log/archive/epoch_starts.h"
#include "log/log_state.h"
#include "postgres/timestamp.h"
#include "storage/format/branch_manifest.h"

namespace pagestore::recovery {

// The entries of the lost log up to index are replaced by layers.
struct ArchiveStart {
  uint64_t index = 0;
  postgres::WalCursor cursor;
};

struct CopiedArchive {
  LogTail tail;  // Of the new log.
  uint64_t last_source_index = 0;
  std::string gap_cause;  // Empty if no entry after last_source_index is archived.
};

class ArchiveCopier {
 public:
  ArchiveCopier(Scheduler& scheduler, ObjectStore& object_store, DatabaseId source_id)
      : scheduler_(scheduler),
        object_store_(object_store),
        archive_(scheduler, object_store, options_),
        source_id_(source_id) {}

  // Returns the first map of the log. Returns kNotFound or kCorruption unless the archive starts
  // with an empty log, which that of a branch does not.
  Task<Result<ShardMap>> read_initial_map();
  // Returns true if an intact entry continues the WAL that ends at lsn.
  Task<Result<bool>> has_wal_after(Lsn lsn);
  // Precedes the following calls.
  Task<Status> list_source_objects();
  // Returns the highest LSN in the names of the objects.
  [[nodiscard]] Lsn find_last_lsn() const;
  // Returns kCorruption if the archive has an entry of another epoch at the index of the last of
  // positions that it reaches.
  Task<Status> check_history(std::vector<LogPosition> positions);
  // Returns the highest start up to max_index whose cursor the archive has, or kNotFound.
  Task<Result<ArchiveStart>> find_start(uint64_t max_index);
  // Stores an entry with map after `tail`, and then the appends and findings that follow
  // start_index without a gap.
  Task<Result<CopiedArchive>> copy_entries(uint64_t start_index, DatabaseId target_id, LogTail tail,
                                           ShardMap map);
  // Stores findings with the failures up to the LSN of `tail` after it, and advances tail.
  Task<Status> append_findings(DatabaseId target_id, storage::Quarantine failures, bool is_shared,
                               LogTail& tail);
  // Returns nothing if the last few objects up to last_index have no commit.
  Task<Result<std::optional<postgres::Timestamp>>> find_last_commit_time(uint64_t last_index);

 private:
  Task<Result<std::vector<LogEntryPtr>>> read_entries(uint64_t first_index, size_t max_bytes);
  // Like read_entries, but the entries of an abandoned history count as damaged.
  Task<Result<std::vector<LogEntryPtr>>> read_valid_entries(uint64_t first_index, size_t max_bytes);
  // Returns 0 if no index up to max_index is archived.
  [[nodiscard]] uint64_t find_last_index(uint64_t max_index) const;

  Scheduler& scheduler_;
  ObjectStore& object_store_;
  const LogOptions options_;
  Archive archive_;
  const DatabaseId source_id_;
  std::vector<Archive::ObjectRange> ranges_;
  EpochStarts epoch_starts_;
};

}  // namespace pagestore::recovery
