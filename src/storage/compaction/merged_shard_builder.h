// Writes the layer and the manifest from which a merged shard starts.
#pragma once

#include "protocol/merge_messages.h"
#include "storage/storage_context.h"

namespace pagestore::storage {

// Implements StorageEngine::build_merged_shard. No other store of context has store_id.
Task<Result<ManifestPointer>> build_merged_shard(StorageContext& context, uint64_t store_id,
                                                 MergePlan plan);

}  // namespace pagestore::storage
