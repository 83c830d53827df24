// The check that precedes every deletion of log entries.
#pragma once

#include <map>
#include <set>

#include "controller/backup_writer.h"
#include "controller/databases/branch_families.h"
#include "protocol/log_release_messages.h"

namespace pagestore {

// Returns the databases whose logs `metadata recover --from-archive` has continued in others,
// except those that a rename has put back in use.
[[nodiscard]] std::set<DatabaseId> list_replaced_ids(const Catalog& catalog);

// Has the primaries of a database and of its descendants read back, and repair, every layer that
// the entries could rebuild. Then saves the metadata backups, which name those layers. Repeats both
// if failures and the backups can have outlasted the reads, so the age of the oldest read is at
// most twice the duration of all reads, plus a tolerance.
class LayerReadBack {
 public:
  LayerReadBack(const TermContext& context, BackupWriter& backups, BranchFamilies& families,
                DatabaseId database_id)
      : context_(context), backups_(backups), families_(families), database_id_(database_id) {}

  // For the entries from first_index up to before request.first_index.
  Task<Status> check_release(uint64_t first_index, ReleaseLogRequest request);
  // Follows check_release and the release, so it finds all damage from before that.
  Task<Status> confirm_release();
  // For the archive of a deleted database.
  Task<Status> check_erasure();
  // For a database that is about to be deleted, although its archive may be incomplete. Makes one
  // attempt, which ends at the first failure.
  Task<Status> check_loss_of_journals();

 private:
  using Releases = std::map<DatabaseId, LogRelease>;

  // Returns null once the record of a deleted database is gone.
  [[nodiscard]] const DatabaseRecord* find_record() const;
  // Returns a lower bound of the LSN at which the entry starts.
  Task<Lsn> find_start_lsn(uint64_t index) const;
  // Returns the request for each database that reads back.
  [[nodiscard]] Result<Releases> list_releases(uint64_t attempt_id) const;
  // Polls the unfinished shards once. Returns true if there is none.
  Task<Result<bool>> poll_shards(Releases releases, std::set<ShardKey>& finished_keys) const;
  // Call it when all of read_ids have finished, and then no creation is running. Adds each new
  // descendant to read_ids, unless it can have inherited only layers that have been read back.
  // Those are of checked_ids, which is updated. Returns true if it has added one.
  bool add_new_readers(const Releases& releases, std::set<DatabaseId>& read_ids,
                       std::set<DatabaseId>& checked_ids) const;
  // Polls the shards until all have finished. Returns the time that failed reads can have taken.
  Task<Result<Duration>> run_attempt();
  Task<Status> save_backup(DatabaseId database_id);
  Task<Status> save_backups();
  Task<Status> run_attempts();

  const TermContext& context_;
  BackupWriter& backups_;
  BranchFamilies& families_;
  const DatabaseId database_id_;
  std::optional<LogRelease> own_release_;  // Absent if the database's layers are deleted too.
  // The entries are within these bounds.
  Lsn first_lsn_;
  Lsn last_lsn_ = kMaxLsn;
  bool retries_failures_ = true;
};

}  // namespace pagestore
