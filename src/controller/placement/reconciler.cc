#include "controller/placement/reconciler.h"

#include "base/log.h"

namespace pagestore {
namespace {

constexpr Duration kHealthInterval = 250ms;
constexpr Duration kPlacementInterval = 1s;
constexpr int kMaxDoublingCount = 5;

}  // namespace

Reconciler::Reconciler(const TermContext& context, const MoveAdmission& admission, Placer& placer,
                       const LoadTracker& loads, const ActivityTracker& activity,
                       ShardMigrator& migrator, LogBalancer& log_balancer)
    : context_(context),
      admission_(admission),
      placer_(placer),
      loads_(loads),
      log_balancer_(log_balancer),
      rebalancer_(context, admission, loads, activity, migrator,
                  std::bind_front(&Reconciler::is_available, this)) {
  tasks_.spawn(run_ticks());
}

Task<> Reconciler::run_ticks() {
  for (int64_t tick_count = 1;; ++tick_count) {
    co_await sleep_for(context_.runtime, kHealthInterval);
    sample_servers();
    for (const std::string& name : log_balancer_.replace_lagging_leaders()) {
      restart_delay(name, /*is_impaired=*/true);
    }
    if (tick_count % (kPlacementInterval / kHealthInterval) != 0) continue;
    start_planned_moves();
    if (context_.options.max_rebalance_move_count != 0) start_rebalancing_if_due();
  }
}

void Reconciler::sample_servers() {
  for (const auto& [name, server] : context_.catalog.get_servers()) {
    const std::pair condition(context_.monitor.get_health_version(name),
                              context_.placer.accepts_replicas(name));
    const auto [entry, is_new] = servers_.try_emplace(name);
    ServerState& state = entry->second;
    // A lag starts no rebalancing by itself, because all disks may have it.
    if (std::exchange(state.condition, condition) != condition || is_new ||
        (!state.is_rebalanced && context_.monitor.has_lagging_journal(name))) {
      restart_delay(name, context_.monitor.is_degraded(name));
    }
  }
}

void Reconciler::restart_delay(const std::string& node_name, bool is_impaired) {
  ServerState& server = servers_.at(node_name);
  const TimePoint now = context_.runtime.get_time();
  if (now - std::exchange(server.change_time, now) >
      context_.options.rebalance_delay * (2 << kMaxDoublingCount)) {
    server.impairment_count = 0;
  }
  if (std::exchange(server.is_rebalanced, false) && is_impaired) ++server.impairment_count;
}

bool Reconciler::is_stable(const ServerState& server) const {
  const int factor = 1 << std::clamp(server.impairment_count - 1, 0, kMaxDoublingCount);
  return context_.runtime.get_time() - server.change_time >=
         factor * context_.options.rebalance_delay;
}

bool Reconciler::is_available(const std::string& node_name) const {
  const auto entry = servers_.find(node_name);
  return entry != servers_.end() && is_stable(entry->second) &&
         context_.placer.accepts_replicas(node_name) &&
         !context_.monitor.has_lagging_journal(node_name);
}

std::vector<WorkerId> Reconciler::sample_overcommitted_workers() {
  placer_.set_reserved_loads(compute_reserved_loads(context_, loads_));
  std::map<WorkerId, Duration> previous_durations = std::exchange(overcommitted_durations_, {});
  std::vector<WorkerId> workers;
  for (const WorkerId& worker : placer_.list_overcommitted_workers()) {
    const Duration duration = previous_durations[worker] + kPlacementInterval;
    // Each search for a replica visits all active shards.
    if (duration >= context_.options.get_overloaded_worker_delay() &&
        workers.size() < context_.options.max_load_operation_count) {
      workers.push_back(worker);
    } else {
      overcommitted_durations_[worker] = duration;
    }
  }
  return workers;
}

void Reconciler::start_planned_moves() {
  const TimePoint now = context_.runtime.get_time();
  running_moves_.remove_if(
      [now](const RunningMove& running) { return running.expiry_time <= now; });
  PlanInput input{context_, loads_, admission_, {}, sample_overcommitted_workers()};
  for (const auto& [name, server] : servers_) {
    if (context_.options.max_rebalance_move_count != 0 && is_available(name)) {
      input.available_names.insert(name);
    }
  }
  for (const RunningMove& running : running_moves_) input.running_moves.push_back(running.move);
  for (PlannedMove& move : plan_moves(input)) {
    running_moves_.push_back({std::move(move)});
    tasks_.spawn(run_move(running_moves_.back()));
  }
  if (running_moves_.empty()) empty_plan_signal_.notify_all();
}

// A failed move is planned again after its delay.
Task<> Reconciler::run_move(RunningMove& running) {
  const PlannedMove& move = running.move;
  const auto [database_id, shard_id] = move.key;
  if (move.kind == PlannedMoveKind::kWarmReplica) {
    log_info("warm_replica_moving", {{"database_id", database_id},
                                     {"shard_id", shard_id},
                                     {"source", move.source.node_name},
                                     {"committed_load", placer_.get_committed_load(move.source)},
                                     {"target", move.target.node_name}});
    std::ignore = co_await context_.writer.update_database(
        database_id, [move](auto& edit) { return record_warm_replica_move(edit.record, move); });
  } else if (!co_await rebalancer_.move_primary(
                 {database_id, shard_id, move.source.node_name, move.target.node_name})) {
    restart_delay(move.target.node_name, /*is_impaired=*/true);
  }
  running.expiry_time = context_.runtime.get_time() + kReportDelay;
}

// Counts are evened out only after a server's change, so an operator's migrations stay otherwise.
void Reconciler::start_rebalancing_if_due() {
  for (auto& [name, server] : servers_) {
    is_rebalancing_due_ |= is_stable(server) && admission_.admits_server(name) &&
                           !std::exchange(server.is_rebalanced, true);
  }
  if (rebalancing_.get_task_count() == 0 && std::exchange(is_rebalancing_due_, false)) {
    rebalancing_.spawn(restore_balance());
  }
}

// The returns of primaries change the counts of shards, so they come first.
Task<> Reconciler::restore_balance() {
  co_await rebalancer_.balance_zones_and_logs();
  if (!running_moves_.empty()) co_await empty_plan_signal_.wait();
  co_await rebalancer_.balance_shard_counts();
}

}  // namespace pagestore
