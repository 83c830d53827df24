// The partitions of one logical shard (sharding/shard_map.h) share their servers, and use
// different workers of them.
#pragma once

#include "controller/health/load_tracker.h"

namespace pagestore {

// Returns true if the partition is active, and in no split, merge or move. Returns false for a hot
// stripe, whose reads are spread over its replicas instead.
[[nodiscard]] bool is_movable(const DatabaseRecord& database, const ShardRecord& partition);

// Returns the reads of all replicas and the ingest of the primary, from the workers' last reports.
[[nodiscard]] Load measure_partition_load(const TermContext& context, DatabaseId database_id,
                                          const ShardRecord& partition);

// Where to split a logical shard, so that its children have similar loads.
struct ShardCut {
  const ShardInfo* partition = nullptr;  // Contains the median of the load.
  std::optional<StripeHash> boundary;    // An end of that partition, if one is near the median.
};
// logical_id is active.
[[nodiscard]] ShardCut find_shard_cut(const TermContext& context, const DatabaseRecord& database,
                                      ShardId logical_id);

// Moves the replicas of partition towards the servers of its shard's first partition.
void align_partition(const TermContext& context, const DatabaseRecord& database,
                     ShardRecord& partition);

}  // namespace pagestore
