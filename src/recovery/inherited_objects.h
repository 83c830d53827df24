// Keeps the controller from removing what an abandoned or omitted branch has inherited.
#pragma once

#include "recovery/metadata_recovery.h"

namespace pagestore::recovery {

// Returns the records of metadata/kept_objects.h, with the objects of other databases that any
// intact manifest of `databases` names, in the store or in their backups.
Task<Result<std::vector<Transaction::Write>>> make_kept_object_writes(
    Scheduler& scheduler, ObjectStore& object_store, std::vector<OmittedDatabase> databases);

}  // namespace pagestore::recovery
