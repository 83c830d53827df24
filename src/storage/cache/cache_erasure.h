#pragma once

#include "storage/cache/cache_context.h"
#include "storage/shard_store.h"

namespace pagestore::storage {

// Implements StorageEngine::erase_deleted_databases.
Task<> erase_deleted_databases(CacheContext& context, StorageEngine::DeletionCheck is_deleted);

}  // namespace pagestore::storage
