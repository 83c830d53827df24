// Compares stored versions with their evidence, and quarantines the keys that fail.
#pragma once

#include "storage/store_state.h"
#include "storage/verification/evidence_index.h"

namespace pagestore::storage {

// Owns everything that it uses, so it runs on the thread pool.
struct VersionCheck {
  PageKey key;
  Chain chain;
  Chain next_chain;  // Empty, or the one base piece that follows chain.
  std::vector<MemoryLayerEntry> payload_owners;
};

Task<Result<VersionCheck>> load_version_check(StoreState& state, const LayerSet& layers,
                                              PageKey key, Lsn lsn);
// The same for `layers` that have all pieces of key up to lsn, which the store need not have.
Task<Result<VersionCheck>> gather_version_check(StoreState& state, const LayerSet& layers,
                                                PageKey key, Lsn lsn);
// As load_version_check for each of versions, with most of the work on the thread pool. Leaves to
// that function the versions that VersionReader::load_chains omits.
Task<std::vector<std::optional<VersionCheck>>> load_version_checks(
    StoreState& state, std::span<const PendingVersion> versions);
// layers supplies the database copies. If it is null, those of the store do. Without is_ingested,
// the failed keys are not rebuilt, as in StoreState::add_failures.
Task<> run_version_checks(StoreState& state, std::vector<VersionCheck> checks,
                          const LayerSet* layers = nullptr, bool is_ingested = true);

// Checks all evidence in `layer`. `layers` include it, and need not be those of the store.
Task<Status> verify_layer(StoreState& state, const LayerSet& layers, LayerPtr layer);

}  // namespace pagestore::storage
