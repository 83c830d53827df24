// Finds a change to wal_level=minimal in a database of release 0.1.0, which has accepted such WAL.
#pragma once

#include "client/database.h"

namespace pagestore {

// Searches the versions of the control page from lsn down to the retention LSN. Returns the lowest
// LSN at which they show that level, or 0.
Task<Result<Lsn>> find_minimal_wal_in_pages(Database& database, Lsn lsn);

// Searches the log up to the retention LSN. Returns the end of the first such record, 0 if there is
// none, or nullopt if WAL above consistent_lsn has been released.
Task<Result<std::optional<Lsn>>> find_minimal_wal_in_log(Scheduler& scheduler, Database& database,
                                                         Lsn consistent_lsn);

}  // namespace pagestore
