#pragma once

#include "integrity/scrub_pacer.h"
#include "storage/store_state.h"

namespace pagestore::storage {

// Implements ShardStore::scrub.
Task<Status> scrub_store(StoreState& state, ScrubPacer& pacer);

}  // namespace pagestore::storage
