// Reads the FSM entries of a slot group from all layers of a store, and stores their resolutions.
#pragma once

#include "storage/store_state.h"

namespace pagestore::storage {

struct EntryWindow {
  GroupRange range;
  // If false, the layers can lack entries of range: they were written without, or retention has
  // dropped them, or they are lost.
  bool is_listed = true;
  bool is_background = false;
  // All those of range, newest first. The entries of a page that has failed a check are unresolved
  // from the failure onwards, so that replay decides whether they may be used.
  std::vector<FsmEntry> entries;
  // The stored layers that entries reflect. They may have been destroyed, and a new layer can then
  // have the same address, so a raw pointer would not identify them.
  std::vector<std::weak_ptr<const Layer>> read_layers;
};

// Returns a window that ends at range.lsn. It starts above range.after_lsn if the range has many
// entries or is only partly listed. With is_background, it works in turns of the background_slicer.
Task<Result<EntryWindow>> read_entry_window(StoreState& state, GroupRange range,
                                            bool is_background);

// Adds to window the outcomes that have been resolved since it was read. Reads only new layers.
Task<Status> refresh_entry_window(StoreState& state, EntryWindow& window);

// Returns true if a version of key up to lsn has failed a check, even if a later one is readable.
[[nodiscard]] bool has_failed_by(const LayerSet& layers, const PageKey& key, Lsn lsn);

// Returns false if no in-memory layer has the entry.
bool resolve_in_memory(const LayerSet& layers, const PageKey& group, const FsmEntry& entry);

// An entry that is no longer in memory is added to the active layer, and replaces the unresolved
// one when their layers are merged.
void store_resolved_entries(StoreState& state, const PageKey& group,
                            std::span<const FsmEntry> entries);

}  // namespace pagestore::storage
