#pragma once

#include "shard/replica_table.h"

namespace pagestore {

// Flushes the open shards that have no other replica, the longest unflushed log first, until the
// total of the rest is negligible. A second pass flushes the tails that have become long again.
// Returns when all have been tried, when no flush has succeeded for 5 s, or at deadline.
Task<> flush_before_stop(Scheduler& scheduler, const ShardReplicaTable& replicas,
                         TimePoint deadline);

}  // namespace pagestore
