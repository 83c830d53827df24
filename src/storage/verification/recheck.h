// Ends the quarantines that a release with incomplete masks has stored for valid WAL.
#pragma once

#include "storage/store_state.h"

namespace pagestore::storage {

// Returns true if the store is a primary that has not yet compared its quarantined keys with the
// images that they have failed.
[[nodiscard]] bool needs_quarantine_recheck(const StoreState& state);

// Removes each such entry whose versions match all their evidence or have expired.
Task<Status> recheck_quarantine(StoreState& state, uint64_t term);

}  // namespace pagestore::storage
