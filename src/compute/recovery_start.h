// The checkpoint at which a replica starts.
#pragma once

#include "client/database.h"
#include "postgres/control_file.h"

namespace pagestore::compute {

struct RecoveryStart {
  postgres::Checkpoint checkpoint;
  Lsn checkpoint_lsn;
  Lsn base_lsn;  // Of the state to which recovery applies the records from checkpoint.redo_lsn.
  postgres::WalCursor log_end;
};

// Reads the log backward to the redo LSN of its last checkpoint. Returns kLsnTooOld unless a
// standby can replay the WAL from there.
Task<Result<RecoveryStart>> find_recovery_start(Database& database, postgres::WalCursor log_end);

}  // namespace pagestore::compute
