// One device read for the adjacent blocks of many keys.
#pragma once

#include "storage/read/layer_reader.h"

namespace pagestore::storage {

// Reads the blocks that read_layer would read for queries, where at least two are adjacent, and
// keeps them in context.read_ahead_extents until the result is destroyed. It uses cached indexes
// only and ignores failures, so read_layer still reads whatever is missing.
Task<std::shared_ptr<void>> read_blocks_ahead(StorageContext& context, LayerSetPtr layers,
                                              std::vector<KeyQuery> queries);

// Returns the verified bytes of blocks if a read-ahead has them, and otherwise an empty buffer.
[[nodiscard]] Buffer find_read_ahead_blocks(const StorageContext& context, const LayerFile& file,
                                            std::span<const IndexEntry> blocks);

}  // namespace pagestore::storage
