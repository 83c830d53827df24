#include "controller/placement/rebalancer.h"

#include "base/log.h"
#include "base/metrics.h"
#include "controller/placement/placement_repair.h"

namespace pagestore {
namespace {

const CounterFamily kMoves("controller_rebalance_moves_total", "Finished moves of rebalancings",
                           {{"kind", {"shard", "log_replica", "log_leader"}}});

// A rebalancing starts only at this difference between two servers, so that it does not undo an
// operator's migrations in a small cluster. It continues down to a difference of 2.
constexpr int kMinStartDifference = 4;
constexpr double kDensityTolerance = 0.05;
constexpr double kMaxMovedShardLoad = 0.02;
constexpr size_t kDatabasesPerYield = 256;

std::vector<WorkerId> list_member_workers(const LogRecord& log) {
  std::vector<WorkerId> workers;
  workers.reserve(log.members.size());
  for (const LogMemberRecord& member : log.members) workers.push_back(member.worker);
  return workers;
}

// Returns the number of members if node_name is none of them.
size_t find_member_index(const LogRecord& log, const std::string& node_name) {
  return std::ranges::find_if(
             log.members,
             [&](const LogMemberRecord& member) { return member.worker.node_name == node_name; }) -
         log.members.begin();
}

// Returns a worker that can replace replicas[index] and shares its zone with fewer of the others.
template <typename Chooser>
std::optional<WorkerId> find_worker_in_better_zone(const Placer& placer,
                                                   std::vector<WorkerId> replicas, size_t index,
                                                   Chooser choose_worker) {
  const std::string name = replicas[index].node_name;
  const size_t shared_count = placer.count_replicas_in_zone(replicas, name, name);
  if (shared_count == 0) return std::nullopt;
  replicas.erase(replicas.begin() + static_cast<ptrdiff_t>(index));
  std::optional<WorkerId> worker = choose_worker(replicas);
  if (worker && placer.count_replicas_in_zone(replicas, worker->node_name) < shared_count) {
    return worker;
  }
  return std::nullopt;
}

}  // namespace

double Rebalancer::ServerCount::get_density(int change) const {
  return static_cast<double>(count + change) /
         static_cast<double>(server->record.node.worker_addresses.size());
}

Task<> Rebalancer::balance_zones_and_logs() {
  for (size_t pass = 1; pass < kLogMemberCount && co_await spread_over_zones(); ++pass) {
  }
  co_await balance_counts(MoveKind::kLogReplica);
  co_await balance_counts(MoveKind::kLogLeader);
}

bool Rebalancer::is_log_stable(const LogRecord& log) const {
  return log.is_created && log.leaving_members.empty() &&
         std::ranges::all_of(log.members, [&](const LogMemberRecord& member) {
           return !member.is_disk_lost && context_.monitor.is_up(member.worker.node_name);
         });
}

std::optional<Rebalancer::Move> Rebalancer::find_log_zone_move(
    const DatabaseRecord& database) const {
  if (!is_log_stable(database.log)) return std::nullopt;
  const std::vector<WorkerId> members = list_member_workers(database.log);
  for (size_t index = 0; index < members.size(); ++index) {
    if (members[index].node_name == database.log.leader_name) continue;
    const std::optional<WorkerId> worker = find_worker_in_better_zone(
        context_.placer, members, index,
        [&](const auto& others) { return context_.placer.choose_log_worker(others); });
    if (worker) return Move{database.id, members[index].node_name, worker->node_name};
  }
  return std::nullopt;
}

bool Rebalancer::spread_shard_replicas(DatabaseRecord& database) const {
  bool has_changed = false;
  for (ShardRecord& shard : database.shards) {
    // The other partitions of a shard follow the first.
    if (!shard.leaving_node_name.empty() ||
        list_sibling_ids(database.map, shard.shard_id).front() != shard.shard_id) {
      continue;
    }
    for (size_t index = 1; index < shard.replicas.size(); ++index) {
      const std::optional<WorkerId> worker = find_worker_in_better_zone(
          context_.placer, shard.replicas, index, [&](const auto& others) {
            return context_.placer.choose_shard_worker(database, others);
          });
      if (worker) shard.replicas[index] = *worker;
      has_changed |= worker.has_value();
    }
  }
  return has_changed;
}

Task<bool> Rebalancer::spread_over_zones() {
  bool has_moved = false;
  const Catalog::Databases& databases = context_.catalog.get_databases();
  const auto spread_replicas = [this](CatalogWriter::DatabaseEdit& edit) -> Status {
    spread_shard_replicas(edit.record);
    return {};
  };
  for (DatabaseId last_id = DatabaseId::kNone; databases.upper_bound(last_id) != databases.end();) {
    std::vector<Task<Status>> moves;
    std::vector<Future<Status>> edits;
    auto entry = databases.upper_bound(last_id);
    for (size_t count = 0; count < kDatabasesPerYield && entry != databases.end() &&
                           moves.size() + edits.size() < context_.options.max_rebalance_move_count;
         ++count, ++entry) {
      last_id = entry->first;
      DatabaseRecord database = entry->second.record;
      if (database.is_deleted) continue;
      if (std::optional<Move> move = find_log_zone_move(database)) {
        moves.push_back(run_move(MoveKind::kLogReplica, std::move(*move)));
      }
      if (spread_shard_replicas(database)) {
        edits.push_back(context_.writer.update_database(last_id, spread_replicas));
      }
    }
    // The next rebalancing repeats a move that has failed.
    for (Future<Status>& edit : edits) std::ignore = co_await edit;
    for (const Status& status : co_await wait_for_all(context_.runtime, std::move(moves))) {
      has_moved |= status.has_value();
    }
    co_await yield_to_io(context_.runtime);
  }
  co_return has_moved;
}

std::vector<Rebalancer::ServerCount> Rebalancer::count_by_server(MoveKind kind) const {
  std::vector<ServerCount> counts;
  for (const CatalogServer* server : context_.catalog.get_servers(
           kind == MoveKind::kShardPrimary ? NodeRole::kShardServer : NodeRole::kLogServer)) {
    if (!is_available_(server->record.node.name)) continue;
    const WorkerUsage usage = server->get_total_usage();
    counts.push_back(
        {server, kind == MoveKind::kLogReplica ? usage.replica_count : usage.leader_count});
  }
  return counts;
}

// Ends because nothing is moved twice, even after a failure.
Task<> Rebalancer::balance_counts(MoveKind kind) {
  Plan plan{kind};
  while (true) {
    plan.counts = count_by_server(kind);
    std::vector<Task<Status>> moves;
    while (moves.size() < context_.options.max_rebalance_move_count) {
      std::optional<Move> move = co_await plan_move(plan);
      if (!move) break;
      moves.push_back(run_move(kind, std::move(*move)));
    }
    if (moves.empty()) co_return;
    std::ignore = co_await wait_for_all(context_.runtime, std::move(moves));
  }
}

Task<std::optional<Rebalancer::Move>> Rebalancer::plan_move(Plan& plan) const {
  const int min_difference = plan.moved_keys.empty() ? kMinStartDifference : 2;
  std::ranges::sort(plan.counts, {}, [](const ServerCount& entry) {
    return std::pair(entry.get_density(), std::string_view(entry.server->record.node.name));
  });
  for (ServerCount& target : plan.counts) {
    if (!admission_.admits_server(target.server->record.node.name)) continue;
    for (auto source = plan.counts.rbegin(); source != plan.counts.rend(); ++source) {
      if (source->get_density(1 - min_difference) < target.get_density(1) ||
          source->get_density() < (1 + kDensityTolerance) * target.get_density()) {
        break;
      }
      const std::pair names(source->server->record.node.name, target.server->record.node.name);
      if (plan.exhausted_pairs.contains(names)) continue;
      co_await yield_to_io(context_.runtime);
      std::optional<Move> move =
          find_move(plan.kind, *source->server, names.second, plan.moved_keys);
      if (!move) {
        plan.exhausted_pairs.insert(names);
        continue;
      }
      --source->count;
      ++target.count;
      plan.moved_keys.insert({move->database_id, move->shard_id});
      co_return move;
    }
  }
  co_return std::nullopt;
}

std::optional<Rebalancer::Move> Rebalancer::find_move(MoveKind kind, const CatalogServer& source,
                                                      const std::string& target_name,
                                                      const MovedKeys& moved_keys) const {
  std::optional<Move> active_move;
  Move move{.source_name = source.record.node.name, .target_name = target_name};
  for (const DatabaseId id : source.database_ids) {
    const DatabaseRecord& database = *context_.catalog.find_database(id);
    move.database_id = id;
    if (kind == MoveKind::kShardPrimary) {
      move.shard_id = find_movable_shard(database, move, moved_keys).value_or(ShardId::kNone);
      if (move.shard_id == ShardId::kNone) continue;
    } else if (moved_keys.contains({id, ShardId::kNone}) ||
               !can_move_log(kind, database.log, move)) {
      continue;
    }
    // An idle database that has had no move yet is preferred.
    const auto moved = moved_keys.lower_bound({id, ShardId::kNone});
    if (!activity_.is_active(id) && (moved == moved_keys.end() || moved->first != id)) return move;
    if (!active_move) active_move = move;
  }
  return active_move;
}

// Moves only towards an even spread of the database's own shards.
std::optional<ShardId> Rebalancer::find_movable_shard(const DatabaseRecord& database,
                                                      const Move& move,
                                                      const MovedKeys& moved_keys) const {
  if (database.split) return std::nullopt;
  const auto count_primaries = [&](const std::string& name) {
    const auto count = std::ranges::count_if(database.shards, [&](const ShardRecord& shard) {
      return shard.replicas.front().node_name == name;
    });
    return ServerCount{context_.catalog.find_server(name), count};
  };
  if (count_primaries(move.source_name).get_density() <=
      count_primaries(move.target_name).get_density()) {
    return std::nullopt;
  }
  for (const ShardRecord& shard : database.shards) {
    const ShardKey key{database.id, shard.shard_id};
    if (shard.replicas.front().node_name == move.source_name && shard.leaving_node_name.empty() &&
        !moved_keys.contains(key) && list_sibling_ids(database.map, shard.shard_id).size() == 1 &&
        loads_.get_shard_load(key).load.get_total() <= kMaxMovedShardLoad &&
        context_.placer.keeps_zone_spread(shard.replicas, move.source_name, move.target_name)) {
      return shard.shard_id;
    }
  }
  return std::nullopt;
}

bool Rebalancer::can_move_log(MoveKind kind, const LogRecord& log, const Move& move) const {
  const bool is_target_member = find_member_index(log, move.target_name) < log.members.size();
  const bool is_source_leader = log.leader_name == move.source_name;
  if (kind == MoveKind::kLogLeader) {
    return is_source_leader && is_target_member && is_log_stable(log) &&
           !context_.placer.is_in_writer_zone(log, move.source_name);
  }
  return !is_source_leader && !is_target_member &&
         find_member_index(log, move.source_name) < log.members.size() && is_log_stable(log) &&
         context_.placer.keeps_zone_spread(list_member_workers(log), move.source_name,
                                           move.target_name);
}

Task<Status> Rebalancer::run_move(MoveKind kind, Move move) {
  constexpr std::array kKindNames{"shard", "log_replica", "log_leader"};
  const char* kind_name = kKindNames.at(static_cast<size_t>(kind));
  Status status;
  if (kind == MoveKind::kShardPrimary) {
    status = co_await migrator_.run_migration(
        {move.database_id, move.shard_id, move.source_name, move.target_name});
  } else {
    status = co_await run_log_move(kind, move);
  }
  if (status) {
    kMoves.get_counter({{"kind", kind_name}}).Increment();
  } else {
    log_info("rebalance_move_failed", {{"database_id", move.database_id},
                                       {"kind", kind_name},
                                       {"source", move.source_name},
                                       {"target", move.target_name},
                                       {"error", status.error()}});
  }
  co_return status;
}

Task<Status> Rebalancer::run_log_move(MoveKind kind, Move move) {
  const DatabaseRecord* moved = context_.catalog.find_database(move.database_id);
  if (kind == MoveKind::kLogLeader && moved != nullptr && can_move_log(kind, moved->log, move)) {
    const WorkerId target =
        moved->log.members[find_member_index(moved->log, move.target_name)].worker;
    CO_RETURN_IF_ERROR(co_await context_.check_candidate(move.database_id, target));
  }
  const auto record_move = [this, kind, move](CatalogWriter::DatabaseEdit& edit) -> Status {
    LogRecord& log = edit.record.log;
    if (!can_move_log(kind, log, move) || !context_.placer.accepts_replicas(move.target_name)) {
      return make_error(ErrorCode::kConflict, "the log or its servers have changed");
    }
    if (kind == MoveKind::kLogLeader) {
      appoint_leader(context_, log, log.members[find_member_index(log, move.target_name)]);
    } else {
      move_member(context_, log, find_member_index(log, move.source_name),
                  Placer::choose_log_worker_on(*context_.catalog.find_server(move.target_name)));
    }
    return {};
  };
  CO_RETURN_IF_ERROR(co_await context_.writer.update_database(move.database_id, record_move));
  const TimePoint deadline = context_.runtime.get_time() + context_.options.catch_up_timeout;
  CO_RETURN_IF_ERROR(
      co_await context_.call_log_leader(GetLogStatusRequest{move.database_id}, deadline));
  do {
    const DatabaseRecord* database = context_.catalog.find_database(move.database_id);
    if (database == nullptr || database->log.leaving_members.empty()) co_return {};
  } while (co_await context_.writer.wait_for_change(deadline));
  co_return make_error(ErrorCode::kTimeout, "the new member has not caught up in {} s",
                       context_.options.catch_up_timeout / 1s);
}

}  // namespace pagestore
