// Finds the FSM updates of heap pages that have no outline, by replay of the whole pages.
#pragma once

#include "storage/store_state.h"

namespace pagestore::storage {

// Every update of a page above after_lsn, which is below the LSN of the version, in ascending
// order.
struct ReplayedUpdates {
  Lsn after_lsn;
  std::vector<FsmUpdate> updates;
  bool is_quarantined = false;  // Such updates are not stored, because a repair can change them.

  [[nodiscard]] FsmOutcome find_outcome(Lsn lsn) const;
};

// Returns one result for each of versions, with the error that a read of it would have. Resolves
// the pages' entries in memory, gives their outlines to the FsmResolver, and leaves the page cache
// unchanged.
Task<std::vector<Result<ReplayedUpdates>>> replay_heap_pages(StoreState& state,
                                                             std::span<const PageVersion> versions);

// Returns true if a lookup at lookup_lsn uses replay_quarantined_version for version, whose read
// has failed with kCorruption. A slot's last update can precede any number of images of its page,
// so a refusal that outlasted the page's quarantine would be permanent.
Task<bool> has_quarantine_ended(StoreState& state, PageVersion version, Lsn lookup_lsn);

// Returns the updates that redo computes without any check of evidence. Returns kCorruption if
// a piece is lost or cannot be redone, or if the page's free space is wrong or unknown.
Task<Result<ReplayedUpdates>> replay_quarantined_version(StoreState& state, PageVersion version);

}  // namespace pagestore::storage
