// Checks the evidence in entries that a store cannot ingest, as on a full object store.
#pragma once

#include "storage/store_state.h"

namespace pagestore::storage {

// Implements ShardStore::verify_log_evidence.
Task<Status> verify_log_evidence(StoreState& state, uint64_t last_index, Lsn last_lsn);

}  // namespace pagestore::storage
