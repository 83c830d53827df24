// The checkpoint at which a replica starts.
#pragma once

#include <map>
#include <set>

#include "client/database.h"
#include "postgres/control_file.h"

namespace pagestore::compute {

struct RecoveryStart {
  postgres::Checkpoint checkpoint;
  Lsn checkpoint_lsn;
  Lsn base_lsn;  // Of the state to which recovery applies the records from checkpoint.redo_lsn.
  postgres::WalCursor log_end;
  bool is_last_checkpoint = true;

  // These describe the records from checkpoint.redo_lsn to log_end.
  std::set<DirectoryId> mapped_directories;  // Of the databases whose relation map is written.
  // The bytes with which recovery creates each tablespace in place. Its location is a directory of
  // the primary's machine.
  std::map<Lsn, uint8_t> patches;
};

// Reads the log backward to the redo LSN of the last checkpoint from which a standby accepts
// connections at log_end. Returns kLsnTooOld unless it can replay the WAL from there.
Task<Result<RecoveryStart>> find_recovery_start(Scheduler& scheduler, Database& database,
                                                postgres::WalCursor log_end);

// Adds to the error about a checkpoint why the last one is not used.
[[nodiscard]] Failure explain_earlier_checkpoint(const Error& error);

}  // namespace pagestore::compute
