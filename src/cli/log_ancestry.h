#pragma once

#include "client/database.h"
#include "postgres/wal_files.h"

namespace pagestore {

// Fails unless the log is on history up to end_lsn, which is at or below its end. The log stores no
// history, so this reads the entry with end_lsn, and fails if that is released or may not be read.
Task<Status> check_log_ancestry(Database& database, postgres::TimelineHistory history, Lsn end_lsn);

}  // namespace pagestore
