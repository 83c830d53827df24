#pragma once

#include "recovery/database_plan.h"

namespace pagestore::recovery {

// Returns kCorruption if log or layers that the pointers of plan need were deleted for a newer
// backup. The collector would then delete the newer layers, which are the only copy.
Task<Status> check_backup_is_current(ObjectStore& object_store, const DatabaseSources& sources,
                                     const DatabasePlan& plan);

// Returns kNotFound or kCorruption if the backup of database, which is etcd's record, is missing,
// damaged or outdated. Needs no log server, and the cluster can be running.
Task<Status> check_backup_is_usable(MetadataStore& store, ObjectStore& object_store,
                                    const DatabaseRecord& database);

}  // namespace pagestore::recovery
