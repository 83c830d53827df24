#pragma once

#include "recovery/database_plan.h"

namespace pagestore::recovery {

// Returns kCorruption if log or layers that the pointers of plan need were deleted for a newer
// backup. The collector would then delete the newer layers, which are the only copy. A gap in the
// entries that the shards need is such an error too, or with uses_archives sets plan.missing_index.
// A shard without layers whose log is released likewise sets plan.has_shard_without_layers.
Task<Status> check_backup_is_current(Scheduler& scheduler, ObjectStore& object_store,
                                     const DatabaseSources& sources, bool uses_archives,
                                     DatabasePlan& plan);

}  // namespace pagestore::recovery
