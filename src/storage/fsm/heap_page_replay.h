// Finds the FSM updates of heap pages that have no outline, by replay of the whole pages.
#pragma once

#include "storage/store_state.h"

namespace pagestore::storage {

struct PageVersion {
  PageKey key;
  Lsn lsn;
};

// Every update of a page above after_lsn, which is below the LSN of the version, in ascending
// order.
struct ReplayedUpdates {
  Lsn after_lsn;
  std::vector<FsmUpdate> updates;

  [[nodiscard]] FsmOutcome find_outcome(Lsn lsn) const;
};

// Returns one result for each of versions, with the error that a read of it would have. Resolves
// the pages' entries in memory, gives their outlines to the FsmResolver, and leaves the page cache
// unchanged.
Task<std::vector<Result<ReplayedUpdates>>> replay_heap_pages(StoreState& state,
                                                             std::span<const PageVersion> versions);

}  // namespace pagestore::storage
