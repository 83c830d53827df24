#include "controller/placement/primary_return.h"

#include "controller/resharding/partitions.h"

namespace pagestore {
namespace {

// The source must exceed the target by this multiple of the shard's load. At 1, they would only
// exchange their loads.
constexpr double kMinLoadDifferenceFactor = 1.5;
// Keeps small shards from following the noise of two similar loads.
constexpr double kLoadTolerance = 0.05;

struct ServerLoad {
  double load = 0;
  size_t worker_count = 1;

  [[nodiscard]] double get_worker_load(double change = 0) const {
    return (load + change) / static_cast<double>(worker_count);
  }
};

struct Candidate {
  MigrateShardRequest request;
  double load = 0;
};

std::map<std::string, ServerLoad> sum_server_loads(const TermContext& context) {
  std::map<std::string, ServerLoad> loads;
  for (const CatalogServer* server : context.catalog.get_servers(NodeRole::kShardServer)) {
    const NodeRecord& node = server->record.node;
    ServerLoad& total = loads[node.name] = {.worker_count = node.worker_addresses.size()};
    for (uint32_t index = 0; index < total.worker_count; ++index) {
      total.load += context.monitor.get_load({node.name, index});
    }
  }
  return loads;
}

// Returns the load that a migration of the partition's shard moves to target_name, or nullopt if
// one of the shard's partitions cannot move now.
std::optional<double> compute_moved_load(const LoadTracker& loads, const DatabaseRecord& database,
                                         ShardId partition_id, const std::string& target_name) {
  double total = 0;
  for (const ShardId id : list_sibling_ids(database.map, partition_id)) {
    const ShardRecord& partition = *database.find_shard(id);
    if (!is_movable(database, partition)) return std::nullopt;
    const ShardLoad load = loads.get_shard_load({database.id, id});
    total += load.primary_load - (partition.find_replica(target_name) ? load.load.ingest : 0);
  }
  return total;
}

std::vector<Candidate> list_candidates(const TermContext& context, const LoadTracker& loads,
                                       absl::FunctionRef<bool(const std::string&)> is_available) {
  std::vector<Candidate> candidates;
  absl::btree_set<ShardKey> logical_keys;
  for (const auto& [key, load] : loads.get_shards()) {
    if (load.get_sustained_reads() == 0) continue;
    const DatabaseRecord* database = context.catalog.find_database(key.first);
    const ShardRecord* shard = database != nullptr ? database->find_shard(key.second) : nullptr;
    if (shard == nullptr || shard->former_primary_name->empty()) continue;
    const std::string& source_name = shard->replicas.front().node_name;
    const std::string& target_name = *shard->former_primary_name;
    if (source_name == target_name || !is_available(target_name) ||
        !is_movable(*database, *shard) ||
        !context.placer.can_serve_log(target_name, database->log) ||
        !context.placer.keeps_zone_spread(shard->replicas, source_name, target_name)) {
      continue;
    }
    const auto moved_load = compute_moved_load(loads, *database, key.second, target_name);
    const ShardId logical_id = database->map.get_shard(key.second).get_logical_id();
    if (moved_load && logical_keys.emplace(key.first, logical_id).second) {
      candidates.push_back({{key.first, key.second, source_name, target_name}, *moved_load});
    }
  }
  return candidates;
}

bool awaits_primaries(const TermContext& context, const LogRecord& log, const std::string& name) {
  const CatalogServer* server = context.catalog.find_server(name);
  return server != nullptr && !server->record.is_lost &&
         context.monitor.get_health(name) != ServerHealth::kLost &&
         (!context.placer.can_serve_log(name, log) ||
          context.monitor.get_uptime(name) < 2 * context.options.rebalance_delay);
}

}  // namespace

void record_former_primary(const TermContext& context, const LogRecord& log, ShardRecord& shard,
                           const std::string& source_name) {
  // After two overlapping faults, each server gets its own shards back.
  if (!context.placer.can_serve_log(source_name, log) &&
      !awaits_primaries(context, log, *shard.former_primary_name)) {
    *shard.former_primary_name = source_name;
  }
}

void update_former_primaries(const TermContext& context, DatabaseRecord& database) {
  const DatabaseRecord& committed = *context.catalog.find_database(database.id);
  for (size_t index = 0; ShardRecord & shard : database.shards) {
    const ShardRecord& previous = committed.shards.at(index++);
    const std::string& source_name = previous.replicas.front().node_name;
    if (previous.leaving_node_name == source_name) continue;  // The migration has recorded it.
    if (shard.replicas.front().node_name != source_name || shard.leaving_node_name == source_name) {
      record_former_primary(context, database.log, shard, source_name);
    } else if (*shard.former_primary_name == source_name) {
      shard.former_primary_name->clear();
    }
  }
}

std::vector<MigrateShardRequest> plan_primary_returns(
    const TermContext& context, const LoadTracker& loads,
    absl::FunctionRef<bool(const std::string&)> is_available) {
  std::vector<Candidate> candidates = list_candidates(context, loads, is_available);
  if (candidates.empty()) return {};
  std::ranges::sort(candidates, std::greater(), &Candidate::load);
  std::map<std::string, ServerLoad> server_loads = sum_server_loads(context);
  std::vector<MigrateShardRequest> requests;
  for (auto& [request, load] : candidates) {
    if (requests.size() == context.options.max_load_operation_count) break;
    ServerLoad& source = server_loads.at(request.source_node_name);
    ServerLoad& target = server_loads.at(request.target_node_name);
    if (target.get_worker_load(kMinLoadDifferenceFactor * load) >=
        (1 - kLoadTolerance) * source.get_worker_load()) {
      continue;
    }
    source.load -= load;
    target.load += load;
    requests.push_back(std::move(request));
  }
  return requests;
}

}  // namespace pagestore
