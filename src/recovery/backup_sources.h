// Reads the backups for a recovery, and replaces a cluster backup that cannot be read.
#pragma once

#include "recovery/inventory.h"

namespace pagestore::recovery {

struct ClusterBackupSource {
  ClusterBackup backup;
  // If set, backup is not stored yet. It was derived from object names and the databases' backups.
  std::optional<Error> damage;
};

Task<Result<ClusterBackupSource>> load_or_rebuild_cluster_backup(Runtime& runtime,
                                                                 ObjectStore& object_store);

// Moves the cluster's backup to the generation of term, the record that the recovery has put in
// etcd. From then on every earlier etcd is refused, and no former controller deletes anything.
Task<Status> advance_backup_generation(Runtime& runtime, ObjectStore& object_store,
                                       TermRecord term);

// Returns true if the list of servers was derived, and can therefore lack log servers.
[[nodiscard]] bool is_rebuilt(const ClusterBackup& backup);

// Adds what the object store has of each database, without the manifests.
Task<Status> add_backups(Runtime& runtime, ObjectStore& object_store, ClusterInventory& inventory);

// Returns the name of a database whose own name another one has, before any numeric suffix.
[[nodiscard]] std::string make_fallback_name(DatabaseId database_id);

// Stores the backup of a database that is not deleted under a name of the generation of recovered.
// A former controller's delayed backup, such as that of an unacknowledged deletion, then neither
// supersedes nor removes it. If has_backup, only the leases, the window and a replaced or fallback
// name come from recovered.
Task<Status> store_recovered_backup(ObjectStore& object_store, const DatabaseRecord& recovered,
                                    bool has_backup);

// Stores the first backup of a database that replaces one whose log is lost.
Task<Status> store_successor_backup(ObjectStore& object_store, const DatabasePlan& plan);

}  // namespace pagestore::recovery
