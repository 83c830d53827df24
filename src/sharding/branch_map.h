#pragma once

#include "sharding/shard_map.h"

namespace pagestore {

// In the order of their ranges.
[[nodiscard]] std::vector<ShardInfo> list_active_shards(const ShardMap& map);

// Returns the first map of a branch: those shards of parent_map, numbered from 1.
[[nodiscard]] ShardMap make_branch_map(const ShardMap& parent_map);

}  // namespace pagestore
