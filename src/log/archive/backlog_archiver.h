#pragma once

#include "log/replica.h"

namespace pagestore {

// Uploads the replica's committed entries for as long as they fill whole objects, and retries
// failures. Ends with the epoch, or when another replica is to archive. Does nothing if it is
// already running.
void start_archiving_backlog(const ReplicaPtr& replica);

// Slows appends that take so much of a disk from the archive on it that the archiver is about to
// fall behind the cache. Its reads of the journal would then slow that disk further.
class ArchivePacer {
 public:
  // Each advance of the archive admits half an object, so no append waits for a whole backlog.
  [[nodiscard]] bool should_wait(const Replica& replica);

 private:
  uint64_t archived_index_ = 0;
  uint64_t max_backlog_bytes_ = 0;  // Until the archive passes archived_index_.
};

}  // namespace pagestore
