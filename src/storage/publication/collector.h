#pragma once

#include <absl/container/flat_hash_set.h>

#include "storage/shard_store.h"

namespace pagestore {

// Returns the manifests of roots.pointers, and every object that they name.
Task<Result<absl::flat_hash_set<std::string>>> load_referenced_names(Scheduler& scheduler,
                                                                     ObjectStore& object_store,
                                                                     const CollectionRoots& roots);

}  // namespace pagestore
