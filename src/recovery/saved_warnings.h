// Keeps the warnings whose causes a run hides by storing a backup, until a run has finished.
#pragma once

#include "recovery/database_plan.h"

namespace pagestore::recovery {

constexpr const char* kNoBackupWarning =
    "it had no readable backup; check its name, limits and retention";

// Precedes the write of the database's backup.
Task<Status> save_warning(ObjectStore& object_store, DatabaseId database_id, std::string text);

// Adds the warnings of interrupted runs to plans.
Task<Status> add_saved_warnings(ObjectStore& object_store, std::vector<DatabasePlan>& plans);

// Follows the write of the report's warnings to etcd.
Task<Status> remove_saved_warnings(ObjectStore& object_store);

}  // namespace pagestore::recovery
