// Ends the quarantines that have expired, and those that a release with incomplete masks has stored
// for valid WAL.
#pragma once

#include "storage/store_state.h"

namespace pagestore::storage {

// Returns true if the manifest has keys that this store has not yet compared with the images that
// they have failed.
[[nodiscard]] bool has_unconfirmed_failures(const StoreState& state);

// Makes that comparison without a writer term. If no entry is a false alarm, ends
// has_unconfirmed_failures.
Task<Status> confirm_failures(StoreState& state);

// Returns true if the store is a primary with failed keys that has not run recheck_quarantine since
// retention last advanced.
[[nodiscard]] bool needs_quarantine_recheck(const StoreState& state);

// Removes each entry whose versions match all their images or have expired.
Task<Status> recheck_quarantine(StoreState& state, uint64_t term);

}  // namespace pagestore::storage
