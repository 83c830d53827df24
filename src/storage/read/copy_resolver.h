// Reads of keys that a copy of their directory has created.
#pragma once

#include "storage/version/layer_set.h"

namespace pagestore::storage {

struct CopyLink {
  std::optional<Barrier> copy;  // Set if a read of the version needs the source of this copy.
  bool needs_replay = false;    // The key has pieces after that copy, to apply or to check against.
};

class CopySourceReader {
 public:
  virtual ~CopySourceReader() = default;
  virtual Task<Result<CopyLink>> find_copy_link(const LayerSet& layers, PageKey key, Lsn lsn) = 0;
  // copy_source, if not null, is what key inherits through its last copy barrier.
  virtual Task<Result<ValuePtr>> read_copied_value(const LayerSet& layers, PageKey key, Lsn lsn,
                                                   ValuePtr copy_source) = 0;
};

// Replaces a copy barrier of chain by the value that key inherits: source, unless that is null.
Task<Status> resolve_copy(Scheduler& scheduler, CopySourceReader& reader, const LayerSet& layers,
                          PageKey key, Chain& chain, ValuePtr source = nullptr);

// A key without an image of a copy's materialization has inherited nothing. layers must be those
// from which chain was gathered, because a deposed primary discards an unpublished materialization.
void convert_materialized_copy_to_drop(const LayerSet& layers, Lsn lsn, Chain& chain);

}  // namespace pagestore::storage
