#pragma once

#include "shard/hosted_database.h"
#include "storage/shard_store.h"

namespace pagestore {

// Reads into store's caches the pages of range that the primary of source_id has cached. The number
// of pages and the duration are bounded. Ignores failures.
Task<> load_hot_pages(const WorkerContext& context, HostedDatabase& database, ShardId source_id,
                      HashRange range, ShardStore& store);

}  // namespace pagestore
