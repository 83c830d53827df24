#pragma once

#include "log/replica.h"

namespace pagestore {

// Uploads the replica's committed entries for as long as they fill whole objects, and retries
// failures. Ends with the epoch, or when another replica is to archive. Does nothing if it is
// already running.
void start_archiving_backlog(const ReplicaPtr& replica);

// Returns true if appends take so much of a disk from the archive on it that the archiver is about
// to fall behind the cache. Its reads of the journal would then slow that disk further.
[[nodiscard]] bool should_wait_for_archive(const Replica& replica);

}  // namespace pagestore
