#pragma once

#include "shard/replica_table.h"

namespace pagestore {

// Completes the spool. Then flushes the open shards that have no other replica, the longest
// unflushed log first, until the total of the rest is negligible; short tails in the spool do not
// count. A second pass flushes the tails that have become long again. Returns when all have been
// tried, when no flush has succeeded for 5 s, or at deadline.
Task<> flush_before_stop(Scheduler& scheduler, const ShardReplicaTable& replicas, TailSpool& spool,
                         TimePoint deadline);

// Returns when each open primary with secondaries has one that has caught up, or has had no status
// from any for 5 s; at the latest 3 s before deadline. A new secondary can wait for its primary's
// flush for longer than the controller delays its promotion.
Task<> wait_for_secondaries(Scheduler& scheduler, RpcEndpoint& endpoint,
                            const ShardReplicaTable& replicas, TimePoint deadline);

}  // namespace pagestore
