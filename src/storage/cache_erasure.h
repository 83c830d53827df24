#pragma once

#include "storage/shard_store.h"
#include "storage/storage_context.h"

namespace pagestore::storage {

// Implements StorageEngine::erase_deleted_databases.
Task<> erase_deleted_databases(StorageContext& context, StorageEngine::DeletionCheck is_deleted);

}  // namespace pagestore::storage
