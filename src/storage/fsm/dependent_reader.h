// Reads of FSM keys, whose replay needs the pages of other shards.
#pragma once

#include "storage/store_state.h"

namespace pagestore::storage {

// As StoreState::read_version, for a key that is_dependent.
Task<Result<ValuePtr>> read_dependent_value(StoreState& state, const LayerSet& layers, PageKey key,
                                            Lsn lsn, bool is_entry_end, ReadOptions options,
                                            ValuePtr copy_source = nullptr);

}  // namespace pagestore::storage
