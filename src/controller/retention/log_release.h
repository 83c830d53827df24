// The release of log, directly after a read-back of the layers that replace it.
#pragma once

#include "controller/backup_writer.h"
#include "controller/databases/branch_families.h"
#include "protocol/log_release_messages.h"

namespace pagestore {

// Releases the entries from first_index up to before request.first_index, and removes their
// objects. A LayerReadBack precedes each of the two steps.
Task<Status> read_back_and_release(const TermContext& context, BackupWriter& backups,
                                   BranchFamilies& families, ReleaseLogRequest request,
                                   uint64_t first_index);

// Has the log's leader execute request, or else removes the archive objects here.
Task<Status> remove_log_entries(const TermContext& context, ReleaseLogRequest request);

}  // namespace pagestore
