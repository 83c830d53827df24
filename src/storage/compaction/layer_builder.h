// The I/O of a flush or compaction.
#pragma once

#include "storage/compaction/merge_input.h"
#include "storage/store_state.h"

namespace pagestore::storage {

class LayerSalvager;

struct MergeJob {
  // Either adjacent stored layers of the shard, or its oldest in-memory layer, which is frozen.
  std::vector<StoredLayerEntry> stored_inputs;
  std::optional<MemoryLayerEntry> memory_input;
  // History below it is dropped, so the summaries up to it are read in place of their layers.
  Lsn cutoff_lsn;
  bool is_summary = false;  // The output is a summary layer of stored_inputs.
  // Uploads each file as soon as it is complete, and unpins it. Ends with read_back_output.
  bool is_compaction = false;
  bool is_provisional = false;  // Of those uploads. Only Publisher may then publish the layer.
  // The job fails with kNotLeader once StoreState::defers_compaction. It evicts no file from the
  // disk cache during an outage of the object store.
  bool is_deferrable = false;
  // The job fails with kNotLeader once the shard is no longer the writer of this term.
  uint64_t writer_term = 0;
  bool needs_term = true;  // Otherwise it goes on while the shard is a primary.
  // Returns a new object name with the given extension.
  absl::AnyInvocable<std::string(std::string_view)> allocate_name;
  bool creates_images = true;
  IoClass io_class = IoClass::kFlush;  // Of its device reads and writes.

  // For the merge of two shards: the part of each stored input that is read, and the last LSN of
  // all.
  std::vector<HashRange> input_ranges;
  Lsn last_lsn = kMaxLsn;
  // Returns the layers of the parent from which to read the base of a key's image.
  absl::AnyInvocable<const LayerSet&(StripeHash)> get_base_layers;

  // For the repair of the only stored input. Reads its blocks in place of a scanner.
  LayerSalvager* salvager = nullptr;
  LayerSalvager* duplicate_salvager = nullptr;  // Optional; reads its duplicate_files.
  std::vector<OmittedKey> omitted_keys;         // Of that input; sorted.
  // Further inputs with every piece of the same entries. Their barriers replace the input's.
  std::optional<std::vector<LayerPtr>> replayed_layers;
  bool is_replay_partial = false;  // They lack the pieces up to the input's gc_cutoff_lsn.
};

// Writes the merged layer to the disk cache, and returns it, or null if it is empty. The shard's
// layers are loaded if job.creates_images, and are not changed.
Task<Result<LayerPtr>> build_layer(StoreState& state, MergeJob job);

}  // namespace pagestore::storage
