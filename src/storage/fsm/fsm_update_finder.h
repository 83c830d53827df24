// Reads the FSM entries of a slot group from a store's layers, and resolves those that need it.
#pragma once

#include "storage/store_state.h"

namespace pagestore::storage {

// Implements ShardStore::find_fsm_updates. What it resolves is stored, so a call that is cancelled
// has still made progress.
Task<Result<std::vector<FsmSlotUpdate>>> find_fsm_updates(StoreState& state, PageKey heap_key,
                                                          FsmUpdateFilter filter, Lsn lsn);

// Resolves the entries of range at the background rate, except those of unreadable pages. Returns
// only errors that a retry can avoid.
Task<Status> resolve_fsm_entries(StoreState& state, GroupRange range);

}  // namespace pagestore::storage
