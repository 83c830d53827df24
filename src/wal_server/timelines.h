// The timelines of a log. A replication client tells two histories apart only by their timeline.
#pragma once

#include "client/database.h"
#include "postgres/wal_files.h"
#include "postgres/wal_writer.h"
#include "protocol/own_timeline.h"

namespace pagestore::wal_server {

// Returns true for a branch, and for a database that `metadata recover --from-archive` has created.
[[nodiscard]] inline bool is_copy(const DatabaseRoute& route) { return route.branch_lsn != Lsn{}; }

// Returns a writer that has appended the END_OF_RECOVERY record of a promotion to timeline.
[[nodiscard]] postgres::WalWriter write_timeline_switch(postgres::WalCursor cursor,
                                                        uint32_t timeline);

// Returns the timelines of the retained log. The ancestors of the first are unknown, unless it
// is 1.
Task<Result<postgres::TimelineHistory>> read_timeline_history(Database& database);

}  // namespace pagestore::wal_server
