#pragma once

#include "integrity/scrub_pacer.h"
#include "storage/store_state.h"

namespace pagestore::storage {

// Implements ShardStore::scrub.
Task<Status> scrub_store(StoreState& state, ScrubPacer& pacer);
// Implements ShardStore::report_quarantine.
void report_quarantine(StoreState& state);
// Scrubs only the manifest, and the layers of which a file is missing.
Task<Status> find_missing_objects(StoreState& state);

}  // namespace pagestore::storage
