#include "sharding/branch_map.h"

#include <algorithm>

namespace pagestore {
namespace {

std::vector<ShardInfo> renumber_active_shards(const ShardMap& parent_map) {
  ShardMap map;
  for (const ShardInfo& shard : list_active_shards(parent_map)) {
    map.shards.push_back({.id = map.get_next_shard_id(), .range = shard.range});
  }
  return map.shards;
}

}  // namespace

std::vector<ShardInfo> list_active_shards(const ShardMap& map) {
  std::vector<ShardInfo> shards = map.shards;
  std::erase_if(shards, [](const ShardInfo& shard) { return shard.state != ShardState::kActive; });
  std::ranges::sort(shards, {}, [](const ShardInfo& shard) { return shard.range.first; });
  return shards;
}

ShardMap make_branch_map(const ShardMap& parent_map) {
  ShardMap map{1, parent_map.stripe_size_pages, renumber_active_shards(parent_map)};
  std::vector<ShardInfo> logical_shards = renumber_active_shards(parent_map.get_logical_map());
  if (logical_shards.size() < map.shards.size()) map.logical_shards = std::move(logical_shards);
  assign_logical_ids(map);
  return map;
}

}  // namespace pagestore
