// A copy of a database's record, stored before a lease or a change of retention is acknowledged:
//
//   databases/<id>/record/<name of the backup that has the change>
//
// It preserves these changes if that backup is lost or replaced by an older one. The controller
// also stores a missing copy by itself, because release 0.2.0 and earlier ones wrote none.
#pragma once

#include "metadata/backup.h"

namespace pagestore {

// A lease can end this much later than in the backup and in the copy, so that the repeated attempts
// of one request need one backup. A recovery adds it to each lease.
constexpr uint64_t kMaxUnsavedLeaseExtensionMs = 60'000;

// Stores database for the backup at backup_position, and removes the older copies.
Task<Status> store_record_copy(ObjectStore& object_store, DatabaseRecord database,
                               HistoryPosition backup_position);

// Returns the newest copy, unless a backup with the same or a higher name exists and
// has_readable_backup is set. Returns kCorruption if that copy is damaged.
Task<Result<std::optional<DatabaseRecord>>> load_newer_record_copy(ObjectStore& object_store,
                                                                   DatabaseId database_id,
                                                                   bool has_readable_backup);

}  // namespace pagestore
