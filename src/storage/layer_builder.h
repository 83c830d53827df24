// The I/O of a flush or compaction.
#pragma once

#include "storage/store_state.h"

namespace pagestore::storage {

struct MergeJob {
  // Either adjacent stored layers of the shard, or its oldest in-memory layer, which is frozen.
  std::vector<StoredLayerEntry> stored_inputs;
  std::optional<MemoryLayerEntry> memory_input;
  Lsn cutoff_lsn;  // History below it is dropped.
  // Uploads each file as soon as it is complete, and unpins it.
  bool is_compaction = false;
  // The job fails with kNotLeader once the shard is no longer the writer of this term.
  uint64_t writer_term = 0;
  // Returns a new object name with the given extension.
  absl::AnyInvocable<std::string(std::string_view)> allocate_name;
};

// Writes the merged layer to the disk cache, and returns it, or null if it is empty. The shard's
// layers are loaded, and are not changed.
Task<Result<LayerPtr>> build_layer(StoreState& state, MergeJob job);

}  // namespace pagestore::storage
