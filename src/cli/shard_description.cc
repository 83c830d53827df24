#include "cli/shard_description.h"

#include <nlohmann/json.hpp>

#include "cli/text_table.h"

namespace pagestore {

Json describe_shard(const DatabaseRoute& route, const ShardInfo& shard) {
  Json servers = Json::array();
  Json hot_stripe;
  if (const ShardPlacement* placement = route.find_placement(shard.id)) {
    if (placement->hot_stripe_hash) hot_stripe = fmt::format("{:08x}", *placement->hot_stripe_hash);
    for (const WorkerLocation& replica : placement->replicas) servers.push_back(replica.node_name);
  }
  const bool has_started = shard.state != ShardState::kStaged;
  return {{"id", shard.id},
          {"state", to_string(shard.state)},
          {"hash_range", to_string(shard.range)},
          {"start_lsn", has_started ? Json(to_string(shard.start_lsn)) : Json()},
          {"end_lsn", shard.end_lsn != kMaxLsn ? Json(to_string(shard.end_lsn)) : Json()},
          {"server", servers.empty() ? Json() : servers.front()},
          {"replicas", servers},
          {"hot_stripe", hot_stripe},
          {"parent_id", shard.parent_id != ShardId::kNone ? Json(shard.parent_id) : Json()}};
}

std::string format_shard_table(const Json& shards) {
  return format_table(
      shards, {"id", "state", "hash_range", "start_lsn", "end_lsn", "replicas", "hot_stripe"});
}

}  // namespace pagestore
