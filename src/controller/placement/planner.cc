#include "controller/placement/planner.h"

#include "controller/placement/shard_migrator.h"
#include "controller/resharding/partitions.h"

namespace pagestore {
namespace {

// The source of a return must exceed the target by this multiple of the shard's load. At 1, they
// would only exchange their loads.
constexpr double kMinLoadDifferenceFactor = 1.5;
// Keeps small shards from following the noise of two similar loads.
constexpr double kLoadTolerance = 0.05;

const ShardRecord* find_shard(const Catalog& catalog, ShardKey key) {
  const DatabaseRecord* database = catalog.find_database(key.first);
  return database != nullptr ? database->find_shard(key.second) : nullptr;
}

bool is_movable_secondary(const DatabaseRecord* database, ShardId id, const WorkerId& worker) {
  const ShardRecord* shard = database != nullptr ? database->find_shard(id) : nullptr;
  return shard != nullptr && shard->replicas.size() == 2 && shard->replicas[1] == worker &&
         is_movable(*database, *shard);
}

ShardKey get_logical_key(const DatabaseRecord& database, ShardId partition_id) {
  const ShardInfo* partition = database.map.find_shard(partition_id);
  return {database.id, partition != nullptr ? partition->get_logical_id() : partition_id};
}

class Planner {
 public:
  explicit Planner(const PlanInput& input) : input_(input), context_(input.context) {
    for (const CatalogServer* server : context_.catalog.get_servers(NodeRole::kShardServer)) {
      const NodeRecord& node = server->record.node;
      Server& entry = servers_[node.name];
      entry.worker_count = static_cast<uint32_t>(node.worker_addresses.size());
      entry.is_admitted = input.admission.admits_server(node.name);
      for (uint32_t index = 0; index < entry.worker_count; ++index) {
        entry.reported_load += context_.monitor.get_load({node.name, index});
      }
    }
    for (const PlannedMove& move : input.running_moves) count_move(move);
  }

  std::vector<PlannedMove> plan_moves() && {
    if (input_.admission.admits_role(NodeRole::kShardServer)) {
      for (const WorkerId& worker : input_.overcommitted_workers) plan_warm_replica_move(worker);
    }
    plan_primary_returns();
    return std::move(moves_);
  }

 private:
  struct Server {
    uint32_t worker_count = 1;
    bool is_admitted = false;
    size_t move_count = 0;
    double reported_load = 0;
    double returned_load = 0;  // The change by returns.

    [[nodiscard]] double get_worker_load(double change = 0) const {
      return (reported_load + returned_load + change) / worker_count;
    }
  };

  void count_move(const PlannedMove& move) {
    Server& source = servers_[move.source.node_name];
    Server& target = servers_[move.target.node_name];
    ++source.move_count;
    if (&target != &source) ++target.move_count;
    if (move.kind == PlannedMoveKind::kPrimaryReturn) {
      source.returned_load -= move.load;
      target.returned_load += move.load;
    } else {
      added_reserves_[move.target] += move.load;
    }
    if (const DatabaseRecord* database = context_.catalog.find_database(move.key.first)) {
      moved_keys_.insert(get_logical_key(*database, move.key.second));
    }
  }

  void add_move(PlannedMove move) { count_move(moves_.emplace_back(std::move(move))); }

  [[nodiscard]] bool has_free_slot(const std::string& node_name) const {
    return servers_.at(node_name).move_count < context_.options.max_load_operation_count;
  }
  [[nodiscard]] bool accepts_move(const std::string& target_name) const {
    return has_free_slot(target_name) && servers_.at(target_name).is_admitted;
  }
  [[nodiscard]] bool is_moving(ShardKey key) const {
    return moved_keys_.contains(
        get_logical_key(*context_.catalog.find_database(key.first), key.second));
  }

  // A load that is about to leave does not count as free yet.
  [[nodiscard]] double get_committed_load(const WorkerId& worker) const {
    const Server& server = servers_.at(worker.node_name);
    const auto reserve = added_reserves_.find(worker);
    return context_.placer.get_committed_load(worker) +
           std::max(server.returned_load, 0.0) / server.worker_count +
           (reserve != added_reserves_.end() ? reserve->second : 0);
  }

  [[nodiscard]] bool can_move_replica(const DatabaseRecord& database, const ShardRecord& shard,
                                      const std::string& source_name,
                                      const std::string& target_name) const {
    return accepts_move(target_name) && context_.placer.can_serve_log(target_name, database.log) &&
           context_.placer.keeps_zone_spread(shard.replicas, source_name, target_name);
  }

  // The target stays below kOverloadedWorkerLoad, so no rule moves the replica again.
  [[nodiscard]] std::optional<WorkerId> choose_warm_replica_target(ShardKey key,
                                                                   double load) const {
    const DatabaseRecord& database = *context_.catalog.find_database(key.first);
    const ShardRecord& shard = *database.find_shard(key.second);
    const std::string& source_name = shard.replicas[1].node_name;
    const std::vector<ShardId> sibling_ids = list_sibling_ids(database.map, key.second);
    std::optional<WorkerId> target;
    double max_load = kOverloadedWorkerLoad - load;
    for (const auto& [name, server] : servers_) {
      // The partitions of a shard stay on common servers.
      if (name == shard.replicas[0].node_name || (sibling_ids.size() > 1 && name != source_name) ||
          !can_move_replica(database, shard, source_name, name)) {
        continue;
      }
      for (WorkerId worker{name, 0}; worker.worker_index < server.worker_count;
           ++worker.worker_index) {
        const auto is_on_worker = [&](ShardId id) {
          return std::ranges::count(database.find_shard(id)->list_workers(), worker) != 0;
        };
        const double committed_load = get_committed_load(worker);
        if (committed_load < max_load && std::ranges::none_of(sibling_ids, is_on_worker)) {
          target = worker;
          max_load = committed_load;
        }
      }
    }
    return target;
  }

  // Moves the busiest warm replica of source for which another worker has the capacity.
  void plan_warm_replica_move(const WorkerId& source) {
    if (!has_free_slot(source.node_name)) return;
    std::vector<std::pair<double, ShardKey>> candidates;
    for (const auto& [key, load] : input_.loads.get_shards()) {
      if (load.get_sustained_reads() > 0 &&
          is_movable_secondary(context_.catalog.find_database(key.first), key.second, source) &&
          !is_moving(key)) {
        candidates.emplace_back(load.load.get_total(), key);
      }
    }
    std::ranges::sort(candidates, std::greater());
    // Each search visits every worker, so only a much smaller replica follows a failed one.
    double max_load = kOverloadedWorkerLoad;
    for (const auto& [load, key] : candidates) {
      if (load > max_load) continue;
      if (const std::optional<WorkerId> target = choose_warm_replica_target(key, load)) {
        return add_move({PlannedMoveKind::kWarmReplica, key, source, *target, load});
      }
      max_load = 0.75 * load;
    }
  }

  // A migration moves all partitions of the shard, and each of them must be movable.
  [[nodiscard]] std::optional<PlannedMove> find_primary_return(ShardKey key) const {
    const ShardRecord* shard = find_shard(context_.catalog, key);
    if (shard == nullptr || !input_.available_names.contains(*shard->former_primary_name)) {
      return std::nullopt;
    }
    const DatabaseRecord& database = *context_.catalog.find_database(key.first);
    PlannedMove move{PlannedMoveKind::kPrimaryReturn, key, shard->replicas.front(),
                     WorkerId{*shard->former_primary_name}};
    const std::string& target_name = move.target.node_name;
    if (move.source.node_name == target_name || !servers_.contains(target_name) ||
        !can_move_replica(database, *shard, move.source.node_name, target_name)) {
      return std::nullopt;
    }
    for (const ShardId id : list_sibling_ids(database.map, key.second)) {
      const ShardRecord& partition = *database.find_shard(id);
      if (!is_movable(database, partition)) return std::nullopt;
      const ShardLoad load = input_.loads.get_shard_load({database.id, id});
      move.load += load.primary_load - (partition.find_replica(target_name) ? load.load.ingest : 0);
    }
    return move;
  }

  // The busiest shards return first, each only if that makes its two servers' loads more even.
  void plan_primary_returns() {
    std::vector<PlannedMove> candidates;
    for (const auto& [key, load] : input_.loads.get_shards()) {
      if (load.get_sustained_reads() == 0) continue;
      if (auto move = find_primary_return(key)) candidates.push_back(std::move(*move));
    }
    std::ranges::sort(candidates, std::greater(), &PlannedMove::load);
    for (PlannedMove& move : candidates) {
      const Server& source = servers_.at(move.source.node_name);
      const Server& target = servers_.at(move.target.node_name);
      if (has_free_slot(move.source.node_name) && accepts_move(move.target.node_name) &&
          !is_moving(move.key) &&
          target.get_worker_load(kMinLoadDifferenceFactor * move.load) <
              (1 - kLoadTolerance) * source.get_worker_load()) {
        add_move(std::move(move));
      }
    }
  }

  const PlanInput& input_;
  const TermContext& context_;
  std::map<std::string, Server> servers_;
  std::map<WorkerId, double> added_reserves_;
  absl::btree_set<ShardKey> moved_keys_;  // Of logical shards.
  std::vector<PlannedMove> moves_;
};

}  // namespace

std::vector<PlannedMove> plan_moves(const PlanInput& input) { return Planner(input).plan_moves(); }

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

Status record_warm_replica_move(DatabaseRecord& database, const PlannedMove& move) {
  if (!is_movable_secondary(&database, move.key.second, move.source)) {
    return make_error(ErrorCode::kConflict, "shard_id={} has changed", move.key.second);
  }
  ShardRecord& shard = *database.find_shard(move.key.second);
  if (move.target.node_name == move.source.node_name) {
    shard.joining_workers->push_back(move.target);
  } else {
    begin_migration(shard, move.source.node_name, move.target);
  }
  return {};
}

}  // namespace pagestore
