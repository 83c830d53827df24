#pragma once

#include "shard/hosted_database.h"
#include "storage/shard_store.h"

namespace pagestore {

// Reads into store's caches the pages that the primary of shard_id has cached. The number
// of pages and the duration are bounded. Ignores failures.
Task<> load_hot_pages(const WorkerContext& context, HostedDatabase& database, ShardId shard_id,
                      ShardStore& store);

}  // namespace pagestore
