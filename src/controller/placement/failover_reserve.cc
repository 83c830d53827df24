#include "controller/placement/failover_reserve.h"

#include "base/log.h"
#include "controller/placement/shard_migrator.h"
#include "controller/resharding/partitions.h"

namespace pagestore {
namespace {

const ShardRecord* find_shard(const Catalog& catalog, ShardKey key) {
  const DatabaseRecord* database = catalog.find_database(key.first);
  return database != nullptr ? database->find_shard(key.second) : nullptr;
}

bool is_movable_secondary(const DatabaseRecord* database, ShardId id, const WorkerId& worker) {
  const ShardRecord* shard = database != nullptr ? database->find_shard(id) : nullptr;
  return shard != nullptr && shard->replicas.size() == 2 && shard->replicas[1] == worker &&
         is_movable(*database, *shard);
}

// The target stays below kOverloadedWorkerLoad, so no rule moves the replica again.
std::optional<WorkerId> choose_target(const TermContext& context, ShardKey key, double load) {
  const DatabaseRecord& database = *context.catalog.find_database(key.first);
  const std::vector<WorkerId>& replicas = database.find_shard(key.second)->replicas;
  const std::vector<ShardId> sibling_ids = list_sibling_ids(database.map, key.second);
  std::optional<WorkerId> target;
  double max_load = kOverloadedWorkerLoad - load;
  for (const CatalogServer* server : context.catalog.get_servers(NodeRole::kShardServer)) {
    const NodeRecord& node = server->record.node;
    // The partitions of a shard stay on common servers.
    if (node.name == replicas[0].node_name ||
        (sibling_ids.size() > 1 && node.name != replicas[1].node_name) ||
        !context.placer.can_serve_log(node.name, database.log) ||
        !context.placer.keeps_zone_spread(replicas, replicas[1].node_name, node.name)) {
      continue;
    }
    for (uint32_t index = 0; index < node.worker_addresses.size(); ++index) {
      const WorkerId worker{node.name, index};
      const double committed_load = context.placer.get_committed_load(worker);
      if (committed_load < max_load &&
          std::ranges::none_of(
              sibling_ids,
              [&](ShardId id) {
                return std::ranges::count(database.find_shard(id)->list_workers(), worker) != 0;
              })) {
        target = worker;
        max_load = committed_load;
      }
    }
  }
  return target;
}

Future<Status> record_move(const TermContext& context, ShardKey key, const WorkerId& source,
                           const WorkerId& target) {
  log_info("warm_replica_moving", {{"database_id", key.first},
                                   {"shard_id", key.second},
                                   {"source", source.node_name},
                                   {"committed_load", context.placer.get_committed_load(source)},
                                   {"target", target.node_name}});
  return context.writer.update_database(key.first, [key, source, target](auto& edit) -> Status {
    if (!is_movable_secondary(&edit.record, key.second, source)) {
      return make_error(ErrorCode::kConflict, "shard_id={} has changed", key.second);
    }
    ShardRecord& shard = *edit.record.find_shard(key.second);
    if (target.node_name == source.node_name) {
      shard.joining_workers->push_back(target);
    } else {
      begin_migration(shard, source.node_name, target);
    }
    return {};
  });
}

}  // namespace

std::map<WorkerId, double> compute_reserved_loads(const TermContext& context,
                                                  const LoadTracker& loads) {
  std::map<WorkerId, double> reserved_loads;
  for (const auto& [key, load] : loads.get_shards()) {
    const ShardRecord* shard = find_shard(context.catalog, key);
    if (shard == nullptr || shard->replicas.size() < 2) continue;
    const WorkerId& secondary = shard->replicas[1];
    const auto joining =
        std::ranges::find(*shard->joining_workers, secondary.node_name, &WorkerId::node_name);
    reserved_loads[joining != shard->joining_workers->end() ? *joining : secondary] +=
        load.primary_load - load.load.ingest;
  }
  return reserved_loads;
}

Task<Status> move_warm_replica(const TermContext& context, const LoadTracker& loads,
                               WorkerId source) {
  std::vector<std::pair<double, ShardKey>> candidates;
  for (const auto& [key, load] : loads.get_shards()) {
    if (load.get_sustained_reads() > 0 &&
        is_movable_secondary(context.catalog.find_database(key.first), key.second, source)) {
      candidates.emplace_back(load.load.get_total(), key);
    }
  }
  std::ranges::sort(candidates, std::greater());
  // Each search visits every worker, so only a much smaller replica follows a failed one.
  double max_load = kOverloadedWorkerLoad;
  for (const auto& [load, key] : candidates) {
    if (load > max_load) continue;
    if (const std::optional<WorkerId> target = choose_target(context, key, load)) {
      co_return co_await record_move(context, key, source, *target);
    }
    max_load = 0.75 * load;
  }
  co_return make_error(ErrorCode::kConflict, "no worker has the capacity for a replica of {}",
                       source.node_name);
}

}  // namespace pagestore
