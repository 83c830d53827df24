#pragma once

#include "log/replica.h"

namespace pagestore {

// Uploads the replica's committed entries for as long as they fill whole objects, and retries
// failures. Ends with the epoch, or when another replica is to archive. Does nothing if it is
// already running.
void start_archiving_backlog(const ReplicaPtr& replica);

}  // namespace pagestore
