// Rolls cached pages forward at each flush, so that their next reads need no block of the new
// layer.
#pragma once

#include <absl/container/btree_map.h>

#include "storage/read/read_context.h"
#include "storage/version/layer_set.h"

namespace pagestore::storage {

class VersionReader;

// Covers only the pages for which being out of date has already cost a device read, so it does
// nothing while the layers fit in the kernel's cache.
class CacheRoller {
 public:
  void add_key(const PageKey& key, const StorageOptions& options);
  // Brings the cached pages of the keys to the end of the oldest in-memory layer of layers, which
  // is frozen. Can be cancelled at any time.
  Task<> roll_pages(ReadContext& context, VersionReader& reader, const LayerSet& layers);

 private:
  // For each key, the consecutive flushes that have not changed it.
  absl::btree_map<PageKey, uint32_t> unchanged_counts_;
};

}  // namespace pagestore::storage
