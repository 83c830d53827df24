#include "controller/placement/placer.h"

#include <algorithm>
#include <cmath>

namespace pagestore {
namespace {

constexpr size_t kSampleCount = 16;
// Relative to one more shard of the same database.
constexpr double kSaturatedWorkerCost = 12;
constexpr int kSiblingPartitionCost = 10'000;
constexpr double kIdleShardCost = 0.02;
constexpr double kRecentShardCost = 0.5;
constexpr std::chrono::duration<double> kRecentChoiceHalfLife = 2s;

uint32_t get_worker_count(const CatalogServer& server) {
  return static_cast<uint32_t>(server.record.node.worker_addresses.size());
}

double get_log_cost(const CatalogServer& server, uint32_t worker_index) {
  return static_cast<double>(server.usage[worker_index].replica_count);
}

}  // namespace

std::vector<ShardId> list_sibling_ids(const ShardMap& map, ShardId partition_id) {
  const ShardInfo& partition = map.get_shard(partition_id);
  std::vector<ShardId> ids;
  if (!map.logical_shards->empty() && partition.state != ShardState::kSealed) {
    for (const ShardInfo* sibling : map.list_partitions(partition.get_logical_id())) {
      ids.push_back(sibling->id);
    }
  }
  if (ids.empty()) ids.push_back(partition_id);
  return ids;
}

bool Placer::accepts_replicas(const std::string& node_name) const {
  return is_in_service(node_name) && !monitor_.is_degraded(node_name);
}

bool Placer::can_serve_log(const std::string& node_name, const LogRecord& log) const {
  return accepts_replicas(node_name) && !is_partitioned(*catalog_.find_server(node_name), log);
}

bool Placer::is_partitioned(const CatalogServer& server, const LogRecord& log) const {
  for (uint32_t index = 0; index < get_worker_count(server); ++index) {
    if (monitor_.is_partitioned({server.record.node.name, index}, log)) return true;
  }
  return false;
}

bool Placer::is_in_service(const std::string& node_name) const {
  const CatalogServer* server = catalog_.find_server(node_name);
  return server != nullptr && !server->record.is_draining && !server->record.is_lost &&
         monitor_.is_up(node_name);
}

double Placer::get_committed_load(const WorkerId& worker) const {
  const auto reserved = reserved_loads_.find(worker);
  return monitor_.get_load(worker) + (reserved != reserved_loads_.end() ? reserved->second : 0);
}

std::vector<WorkerId> Placer::list_overcommitted_workers() const {
  std::vector<WorkerId> workers;
  for (const auto& [worker, load] : reserved_loads_) {
    if (monitor_.get_load(worker) + load > 1) workers.push_back(worker);
  }
  return workers;
}

size_t Placer::count_replicas_in_zone(const std::vector<WorkerId>& replicas,
                                      const std::string& node_name,
                                      const std::string& excluded_name) const {
  const std::string& zone = catalog_.find_server(node_name)->record.node.zone;
  return std::ranges::count_if(replicas, [&](const WorkerId& replica) {
    return replica.node_name != excluded_name &&
           catalog_.find_server(replica.node_name)->record.node.zone == zone;
  });
}

bool Placer::keeps_zone_spread(const std::vector<WorkerId>& replicas,
                               const std::string& source_name,
                               const std::string& target_name) const {
  // A replica that is already on the target does not move.
  return std::ranges::count(replicas, target_name, &WorkerId::node_name) != 0 ||
         count_replicas_in_zone(replicas, target_name, source_name) <=
             count_replicas_in_zone(replicas, source_name, source_name);
}

std::vector<const CatalogServer*> Placer::sample_candidates(
    NodeRole role, const std::vector<WorkerId>& other_replicas) const {
  std::vector<const CatalogServer*> servers = catalog_.get_servers(role);
  std::vector<const CatalogServer*> candidates;
  std::vector<const CatalogServer*> degraded_candidates;
  // A partial Fisher-Yates shuffle.
  for (size_t index = 0; index < servers.size() && candidates.size() < kSampleCount; ++index) {
    if (servers.size() > kSampleCount) {
      std::swap(servers[index], servers[index + runtime_.get_random() % (servers.size() - index)]);
    }
    const std::string& name = servers[index]->record.node.name;
    if (std::ranges::count(other_replicas, name, &WorkerId::node_name) == 0 &&
        is_in_service(name)) {
      (monitor_.is_degraded(name) ? degraded_candidates : candidates).push_back(servers[index]);
    }
  }
  degraded_candidates.resize(std::min(degraded_candidates.size(), kSampleCount));
  return candidates.empty() ? degraded_candidates : candidates;
}

std::optional<WorkerId> Placer::choose_worker(const std::vector<const CatalogServer*>& candidates,
                                              const std::vector<WorkerId>& other_replicas,
                                              const CostFunction& get_cost) const {
  const CatalogServer* best_server = nullptr;
  std::pair<size_t, double> best_rank;
  for (const CatalogServer* server : candidates) {
    double cost = 0;
    for (uint32_t index = 0; index < get_worker_count(*server); ++index) {
      cost += get_cost(*server, index);
    }
    const std::pair rank(count_replicas_in_zone(other_replicas, server->record.node.name),
                         cost / get_worker_count(*server));
    if (best_server == nullptr || rank < best_rank) {
      best_server = server;
      best_rank = rank;
    }
  }
  if (best_server == nullptr) return std::nullopt;
  WorkerId worker = choose_worker_on(*best_server, get_cost);
  recent_choices_[worker] = {count_recent_choices(worker) + 1, runtime_.get_time()};
  return worker;
}

double Placer::count_recent_choices(const WorkerId& worker) const {
  const auto entry = recent_choices_.find(worker);
  if (entry == recent_choices_.end()) return 0;
  const auto& [count, time] = entry->second;
  return count * std::exp2((time - runtime_.get_time()) / kRecentChoiceHalfLife);
}

Placer::CostFunction Placer::make_log_cost() const {
  return [this](const CatalogServer& server, uint32_t worker_index) {
    return get_log_cost(server, worker_index) +
           count_recent_choices({server.record.node.name, worker_index});
  };
}

WorkerId Placer::choose_worker_on(const CatalogServer& server, const CostFunction& get_cost) {
  uint32_t best_index = 0;
  for (uint32_t index = 1; index < get_worker_count(server); ++index) {
    if (get_cost(server, index) < get_cost(server, best_index)) best_index = index;
  }
  return {server.record.node.name, best_index};
}

Placer::CostFunction Placer::make_shard_cost(const DatabaseRecord& database,
                                             ShardId partition_id) const {
  std::map<WorkerId, int> sibling_counts;
  for (const ShardRecord& shard : database.shards) {
    if (database.map.find_shard(shard.shard_id)->state == ShardState::kSealed) continue;
    for (const WorkerId& replica : shard.replicas) ++sibling_counts[replica];
  }
  for (const ShardId id : list_sibling_ids(database.map, partition_id)) {
    const ShardRecord* sibling = database.find_shard(id);
    if (sibling == nullptr) continue;
    for (const WorkerId& worker : sibling->list_workers()) {
      sibling_counts[worker] += kSiblingPartitionCost;
    }
  }
  return [this, sibling_counts = std::move(sibling_counts)](const CatalogServer& server,
                                                            uint32_t worker_index) {
    const WorkerId worker{server.record.node.name, worker_index};
    const auto siblings = sibling_counts.find(worker);
    return (siblings != sibling_counts.end() ? siblings->second : 0) +
           kSaturatedWorkerCost * get_committed_load(worker) +
           kRecentShardCost * count_recent_choices(worker) +
           kIdleShardCost * static_cast<double>(server.usage[worker_index].replica_count);
  };
}

std::optional<WorkerId> Placer::choose_log_worker(
    const std::vector<WorkerId>& other_replicas) const {
  return choose_worker(sample_candidates(NodeRole::kLogServer, other_replicas), other_replicas,
                       make_log_cost());
}

WorkerId Placer::choose_log_worker_on(const CatalogServer& server) {
  return choose_worker_on(server, get_log_cost);
}

std::optional<WorkerId> Placer::choose_shard_worker(
    const DatabaseRecord& database, const std::vector<WorkerId>& other_replicas) const {
  std::vector<const CatalogServer*> candidates =
      sample_candidates(NodeRole::kShardServer, other_replicas);
  std::erase_if(candidates,
                [&](const CatalogServer* server) { return is_partitioned(*server, database.log); });
  return choose_worker(candidates, other_replicas, make_shard_cost(database));
}

WorkerId Placer::choose_shard_worker_on(const DatabaseRecord& database, const CatalogServer& server,
                                        ShardId partition_id) const {
  return choose_worker_on(server, make_shard_cost(database, partition_id));
}

std::optional<WorkerId> Placer::choose_partition_worker(
    const DatabaseRecord& database, const ShardRecord& partition,
    const std::vector<WorkerId>& other_replicas) const {
  for (const ShardId id : list_sibling_ids(database.map, partition.shard_id)) {
    if (id == partition.shard_id) continue;
    const ShardRecord& sibling = *database.find_shard(id);
    for (const WorkerId& replica : sibling.replicas) {
      const std::string& name = replica.node_name;
      if (name != sibling.leaving_node_name && can_serve_log(name, database.log) &&
          std::ranges::count(other_replicas, name, &WorkerId::node_name) == 0) {
        return choose_shard_worker_on(database, *catalog_.find_server(name), partition.shard_id);
      }
    }
  }
  return choose_shard_worker(database, other_replicas);
}

WorkerId Placer::choose_partition_worker_on(const DatabaseRecord& database,
                                            const ShardRecord& partition,
                                            const std::string& node_name) const {
  if (const WorkerId* replica = partition.find_replica(node_name)) return *replica;
  return choose_shard_worker_on(database, *catalog_.find_server(node_name), partition.shard_id);
}

}  // namespace pagestore
