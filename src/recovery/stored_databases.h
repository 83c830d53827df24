// Finds the databases that only their objects show. A copy of a running store can lack a backup,
// because each new one has another name.
#pragma once

#include "recovery/inventory.h"

namespace pagestore::recovery {

// Calls add_backups, and fills the members of inventory that describe the objects under databases/.
Task<Status> add_stored_databases(Runtime& runtime, ObjectStore& object_store,
                                  const RecoveryOptions& options, ClusterInventory& inventory);

// An empty object that exists from before a successor's first object until after its backup.
[[nodiscard]] std::string make_copy_marker_name(DatabaseId database_id);

// For a successor that has its backup. Also stores an object that overrides the marker, which a
// repeated copy of the store can keep although it lacks that backup.
Task<Status> finish_copy(ObjectStore& object_store, DatabaseId database_id);

// Removes the objects of a successor that has no backup, and its marker last.
Task<Status> remove_unfinished_copy(ObjectStore& object_store, DatabaseId database_id);

}  // namespace pagestore::recovery
