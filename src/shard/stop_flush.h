#pragma once

#include "shard/replica_table.h"

namespace pagestore {

// Flushes the shards that have a long unflushed log and no other replica, the longest first.
// Returns when all have been tried, or at deadline.
Task<> flush_before_stop(Scheduler& scheduler, const ShardReplicaTable& replicas,
                         TimePoint deadline);

}  // namespace pagestore
