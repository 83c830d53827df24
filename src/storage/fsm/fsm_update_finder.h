// Finds the FSM updates of a store's heap pages, in the worker's FsmTracker or else by replay.
#pragma once

#include "storage/store_state.h"

namespace pagestore::storage {

// Implements ShardStore::find_fsm_update. A page that had to be replayed is tracked from then on.
Task<Result<FsmUpdateReply>> find_fsm_update(StoreState& state, PageKey key, Lsn after_lsn,
                                             Lsn lsn);

// Implements ShardStore::find_indexed_fsm_updates.
Task<std::vector<std::optional<FsmUpdateReply>>> find_indexed_fsm_updates(
    StoreState& state, std::span<const PageKey> keys, Lsn after_lsn, Lsn lsn);

}  // namespace pagestore::storage
