#pragma once

#include "recovery/database_plan.h"

namespace pagestore::recovery {

// Returns kCorruption if log or layers that the pointers of plan need were deleted for a newer
// backup. The collector would then delete the newer layers, which are the only copy.
Task<Status> check_backup_is_current(Scheduler& scheduler, ObjectStore& object_store,
                                     const DatabaseSources& sources, const DatabasePlan& plan);

}  // namespace pagestore::recovery
