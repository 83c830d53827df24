#pragma once

#include "integrity/scrub_pacer.h"
#include "log/replica_table.h"

namespace pagestore {

// One pass of a log worker: the archives of the logs that it leads, or only that of database_id,
// and then the journal, which all of its logs share.
Task<Status> scrub_logs(LogEnvironment& environment, const ReplicaTable& table,
                        DatabaseId database_id, ScrubPacer& pacer);

}  // namespace pagestore
