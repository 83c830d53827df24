#pragma once

#include "shard/replica_table.h"

namespace pagestore {

// Periodically removes the cached files of deleted databases. The worker gets no notice of a
// deletion while it is down, or after the database's shards have left it, so this asks etcd about
// every cached database without a replica here. Never returns.
Task<> run_cache_erasure(const WorkerContext& context, StorageEngine& engine,
                         const ShardReplicaTable& replicas);

}  // namespace pagestore
