#pragma once

#include "integrity/scrub_pacer.h"
#include "storage/store_state.h"

namespace pagestore::storage {

// Implements ShardStore::scrub.
Task<Status> scrub_store(StoreState& state, ScrubPacer& pacer);
// Implements ShardStore::load_quarantine_findings.
Task<Result<std::vector<Finding>>> load_quarantine_findings(StoreState& state);
// Scrubs only the manifest, and the layers of which a file is missing.
Task<Status> find_missing_objects(StoreState& state);

}  // namespace pagestore::storage
