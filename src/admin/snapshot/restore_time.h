// Finds the LSN of a commit timestamp.
#pragma once

#include "admin/snapshot/snapshot_reader.h"
#include "postgres/timestamp.h"

namespace pagestore {

// Returns the LSN at which recovery with recovery_target_time = time stops: the start of the first
// commit or abort record whose timestamp is above time. Timestamps need not increase with the LSN.
// Returns kLsnTooOld if that record ends at or below first_lsn, and kInvalidArgument if there is
// none up to last_lsn. The caller holds a lease of first_lsn.
Task<Result<Lsn>> find_lsn_of_time(AdminSession& session, Database& database,
                                   postgres::Timestamp time, Lsn first_lsn, Lsn last_lsn);

// Returns the timestamp of the first commit or abort record after first_lsn, up to which there must
// be none, or nullopt if there is none up to last_lsn. The caller holds a lease of first_lsn.
Task<Result<std::optional<postgres::Timestamp>>> find_first_time(AdminSession& session,
                                                                 Database& database, Lsn first_lsn,
                                                                 Lsn last_lsn);

// Returns the highest timestamp of the commit and abort records up to lsn, or Timestamp{} if there
// is none. The caller holds a lease at or below lsn.
Task<Result<postgres::Timestamp>> find_latest_time(AdminSession& session, Database& database,
                                                   Lsn lsn);

// The same for the 16 status pages, of 16,384 transactions each, that precede end_transaction_id.
// Its high half is the epoch.
Task<Result<postgres::Timestamp>> find_latest_recent_time(SnapshotReader& reader,
                                                          uint64_t end_transaction_id);

}  // namespace pagestore
