#pragma once

#include "recovery/database_plan.h"
#include "storage/format/manifest.h"

namespace pagestore::recovery {

// Returns nothing if the object is missing or damaged, and the backup does not have it either.
Task<Result<std::optional<storage::Manifest>>> read_saved_manifest(ObjectStore& object_store,
                                                                   DatabaseId database_id,
                                                                   std::string name);

// A shard that starts from its backup computes again the pages that it has found to be wrong since.
// This adds the failed keys of its newer manifests to a copy of the backup's manifest, and makes
// the pointer in plan name that copy. The copy also lists the damaged files of replaced_files.h.
Task<Status> recover_quarantine(ObjectStore& object_store, const DatabaseBackup& backup,
                                DatabasePlan& plan);

}  // namespace pagestore::recovery
