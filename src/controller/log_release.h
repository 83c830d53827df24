// The release of log, directly after a read-back of the layers that replace it.
#pragma once

#include "controller/backup_writer.h"
#include "protocol/log_release_messages.h"

namespace pagestore {

// Returns when the primary of every shard has answered ReadBackLayersRequest for the entries from
// first_index up to before end_index. Starts again if failures can have outlasted the reads,
// so the age of the oldest read is at most twice the duration of all reads, and one second. Fails
// only if the database is deleted.
Task<Status> read_back_shards(const TermContext& context, DatabaseId database_id,
                              uint64_t first_index, uint64_t end_index);

// Has the log's leader execute request, or else removes the archive objects here.
Task<Status> remove_log_entries(const TermContext& context, BackupWriter& backups,
                                ReleaseLogRequest request);

}  // namespace pagestore
