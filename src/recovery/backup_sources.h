// Reads the backups for a recovery, and replaces a cluster backup that cannot be read.
#pragma once

#include "recovery/inventory.h"

namespace pagestore::recovery {

struct ClusterBackupSource {
  ClusterBackup backup;
  // If set, backup is not stored yet. It was derived from object names and the databases' backups.
  std::optional<Error> damage;
};

// Also makes object_store require an identity object that it has, which confirms its listings.
Task<Result<ClusterBackupSource>> load_or_rebuild_cluster_backup(Runtime& runtime,
                                                                 ObjectStore& object_store);

// Returns true if the list of servers was derived, and can therefore lack log servers.
[[nodiscard]] bool is_rebuilt(const ClusterBackup& backup);

// Adds what the object store has of each database, without the manifests.
Task<Status> add_backups(Runtime& runtime, ObjectStore& object_store, ClusterInventory& inventory);

// Stores the backup of a database that is not deleted again, under a name of generation_base and
// with the leases and window of recovered. A former controller's delayed backup, such as that of an
// unacknowledged deletion, then neither supersedes nor removes it.
Task<Status> move_backup_to_generation(ObjectStore& object_store, const DatabaseRecord& recovered,
                                       uint64_t generation_base);

}  // namespace pagestore::recovery
