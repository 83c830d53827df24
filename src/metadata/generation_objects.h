// Empty objects named metadata/generations/<number>, which keep a recovery from reusing a
// generation that the cluster's backup does not show.
#pragma once

#include "object_store/object_store.h"

namespace pagestore {

// Records the generation of term, unless it is 0.
Task<Status> store_generation(ObjectStore& object_store, uint64_t term);
// Returns 0 if none is recorded.
Task<Result<uint64_t>> load_last_generation(ObjectStore& object_store);

}  // namespace pagestore
