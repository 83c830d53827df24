// The first step of retention: the images after which no read needs another key's older history.
#pragma once

#include "storage/store_state.h"

namespace pagestore::storage {

// Images, at target_lsn, the dependent keys that have pieces above
// state.versions.get_prepared_lsn() and the keys that inherit through a copy barrier, flushes the
// images, reads back their duplicates, and advances state.versions.get_prepared_lsn().
// The shard has reached target_lsn. Returns kNotLeader once it is not the writer of writer_term.
//
// A key whose replay fails keeps its chain. If it inherits, the source's history is kept too.
Task<Status> prepare_retention(StoreState& state, uint64_t writer_term, Lsn target_lsn,
                               bool skips_corrupt_keys);

// Images, at prepared_lsn, the dependent keys that a preparation has skipped.
Task<Status> restore_dependent_images(StoreState& state, uint64_t writer_term);

}  // namespace pagestore::storage
