#pragma once

#include <algorithm>

#include "sharding/shard_map.h"

namespace pagestore {

// Returns the partitions that serve the last LSN of a logical shard, in ascending order of hash.
[[nodiscard]] inline std::vector<const ShardInfo*> list_last_partitions(const ShardMap& map,
                                                                        const ShardInfo& shard) {
  if (map.logical_shards->empty()) return {&map.get_shard(shard.id)};
  std::vector<const ShardInfo*> partitions;
  for (const ShardInfo& partition : map.shards) {
    if (partition.owns_lsn(shard.end_lsn) && partition.range.first <= shard.range.last &&
        shard.range.first <= partition.range.last) {
      partitions.push_back(&partition);
    }
  }
  std::ranges::sort(partitions, {}, [](const ShardInfo* info) { return info->range.first; });
  return partitions;
}

}  // namespace pagestore
