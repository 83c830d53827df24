// The timelines of a log. A replication client tells two histories apart only by their timeline.
#pragma once

#include "client/database.h"
#include "postgres/wal_files.h"
#include "postgres/wal_writer.h"

namespace pagestore::wal_server {

// Returns true for a branch, and for a database that `metadata recover --from-archive` has created.
[[nodiscard]] inline bool is_copy(const DatabaseRoute& route) { return route.branch_lsn != Lsn{}; }

// Returns the timeline on which a copy writes: current_timeline if that is a result for the same
// database, and otherwise a higher one. Two databases of a cluster get the same result only if
// their IDs differ by a multiple of 1,048,573.
Result<uint32_t> select_own_timeline(std::string_view cluster_uuid, DatabaseId database_id,
                                     uint32_t current_timeline);

// Returns true for each result of select_own_timeline. No server uses the timeline before it.
[[nodiscard]] bool follows_unused_timeline(uint32_t timeline);

// Returns a writer that has appended the END_OF_RECOVERY record of a promotion to timeline.
[[nodiscard]] postgres::WalWriter write_timeline_switch(postgres::WalCursor cursor,
                                                        uint32_t timeline);

// Returns the timelines of the retained log. The ancestors of the first are unknown, unless it
// is 1.
Task<Result<postgres::TimelineHistory>> read_timeline_history(Database& database);

}  // namespace pagestore::wal_server
