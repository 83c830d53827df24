#include "controller/displaced_shards.h"

namespace pagestore {
namespace {

// The source must exceed the target by this multiple of the shard's load. At 1, they would only
// exchange their loads.
constexpr double kMinLoadDifferenceFactor = 1.5;

struct ServerLoad {
  double load = 0;
  size_t worker_count = 1;

  [[nodiscard]] double get_worker_load(double change = 0) const {
    return (load + change) / static_cast<double>(worker_count);
  }
};

struct Candidate {
  ShardKey key;
  std::string source_name;
  double load = 0;
};

// The reads of a hot stripe are spread over its replicas instead.
bool is_movable_primary(const Catalog& catalog, ShardKey key, const WorkerId& worker) {
  const DatabaseRecord* database = catalog.find_database(key.first);
  const ShardRecord* shard = database != nullptr ? database->find_shard(key.second) : nullptr;
  return shard != nullptr && !database->is_deleted && !database->split && !database->merge &&
         shard->replicas.front() == worker && shard->leaving_node_name.empty() &&
         !shard->hot_stripe_hash;
}

}  // namespace

void DisplacedShards::record_primaries(const std::string& node_name) {
  const CatalogServer* server = context_.catalog.find_server(node_name);
  if (server == nullptr || server->record.node.role != NodeRole::kShardServer) return;
  for (const DatabaseId id : server->database_ids) {
    for (const ShardRecord& shard : context_.catalog.find_database(id)->shards) {
      if (shard.replicas.front().node_name != node_name) continue;
      keys_by_server_[node_name].insert({id, shard.shard_id});
    }
  }
}

void DisplacedShards::forget_shard(ShardKey key) {
  for (auto& [name, keys] : keys_by_server_) keys.erase(key);
}

std::vector<MigrateShardRequest> DisplacedShards::take_migrations(const std::string& node_name,
                                                                  size_t max_count) {
  const auto keys = keys_by_server_.find(node_name);
  if (keys == keys_by_server_.end()) return {};
  std::map<std::string, ServerLoad> loads;
  std::vector<Candidate> candidates;
  for (const CatalogServer* server : context_.catalog.get_servers(NodeRole::kShardServer)) {
    const NodeRecord& node = server->record.node;
    ServerLoad& total = loads[node.name] = {.worker_count = node.worker_addresses.size()};
    for (uint32_t index = 0; index < total.worker_count; ++index) {
      const WorkerId worker{node.name, index};
      total.load += context_.monitor.get_load(worker);
      for (const ShardActivity& activity : context_.monitor.get_activity(worker)) {
        const ShardKey key{activity.database_id, activity.shard_id};
        if (activity.reads_per_second > 0 && keys->second.contains(key) &&
            is_movable_primary(context_.catalog, key, worker)) {
          const double load = context_.options.compute_load(activity.reads_per_second,
                                                            activity.ingested_bytes_per_second);
          candidates.push_back({key, node.name, load});
        }
      }
    }
  }
  std::ranges::sort(candidates, std::greater(), &Candidate::load);
  ServerLoad& target = loads.at(node_name);
  std::vector<MigrateShardRequest> migrations;
  for (const auto& [key, source_name, load] : candidates) {
    if (migrations.size() == max_count) break;
    ServerLoad& source = loads.at(source_name);
    const ShardRecord& shard = *context_.catalog.find_database(key.first)->find_shard(key.second);
    if (target.get_worker_load(kMinLoadDifferenceFactor * load) >= source.get_worker_load() ||
        !context_.placer.keeps_zone_spread(shard.replicas, source_name, node_name)) {
      continue;
    }
    source.load -= load;
    target.load += load;
    forget_shard(key);
    migrations.push_back({key.first, key.second, source_name, node_name});
  }
  return migrations;
}

}  // namespace pagestore
