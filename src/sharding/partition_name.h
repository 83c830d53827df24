#pragma once

#include "sharding/shard_map.h"

namespace pagestore {

// For errors that reach users: names the logical shard, and partition_id if that differs.
[[nodiscard]] inline std::string describe_partition(const ShardMap& map, ShardId partition_id) {
  const ShardInfo* partition = map.find_shard(partition_id);
  if (partition == nullptr && !map.logical_shards->empty()) {
    return fmt::format("partition_id={}", partition_id);
  }
  if (partition == nullptr || partition->get_logical_id() == partition_id) {
    return fmt::format("shard_id={}", partition_id);
  }
  return fmt::format("shard_id={} (partition_id={})", partition->get_logical_id(), partition_id);
}

}  // namespace pagestore
