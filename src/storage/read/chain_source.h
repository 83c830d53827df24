#pragma once

#include "storage/read/layer_reader.h"

namespace pagestore::storage {

// A cache that replaces the reads of several stored layers. VersionReader applies the barriers, the
// in-memory layers, the newer stored layers, the quarantine and all checks of replay.
class ChainSource {
 public:
  virtual ~ChainSource() = default;

  // Returns an LSN up to query.lsn at which the source has the whole chain of the key, or 0.
  [[nodiscard]] virtual Lsn get_covered_lsn(const LayerSet& layers, const KeyQuery& query) = 0;
  // As read_layer. It follows get_covered_lsn without a suspension, and query.lsn is that result.
  // After an error, the layers are read instead.
  virtual Task<Result<LayerVersions>> read_versions(KeyQuery query) = 0;
  // A read that could have used the source has needed this many device reads of stored layers.
  virtual void record_miss(const KeyQuery& query, uint32_t device_read_count) = 0;
};

}  // namespace pagestore::storage
