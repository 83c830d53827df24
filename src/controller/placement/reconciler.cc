#include "controller/placement/reconciler.h"

#include "controller/placement/failover_reserve.h"
#include "controller/placement/primary_return.h"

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
      loads_(loads),
      log_balancer_(log_balancer),
      rebalancer_(context, admission, loads, activity, migrator,
                  std::bind_front(&Reconciler::is_available, this)) {
  tasks_.spawn(watch_servers());
  tasks_.spawn(maintain_reserves(placer));
  if (context.options.max_rebalance_move_count != 0) tasks_.spawn(restore_balance());
}

Task<> Reconciler::watch_servers() {
  while (true) {
    co_await sleep_for(context_.runtime, kHealthInterval);
    sample_servers();
    admission_.update_gauges();
    for (const std::string& name : log_balancer_.replace_lagging_leaders()) {
      restart_delay(name, /*is_impaired=*/true);
    }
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

// Counts are evened out only after a server's change, so an operator's migrations stay otherwise.
Task<> Reconciler::restore_balance() {
  while (true) {
    co_await sleep_for(context_.runtime, kPlacementInterval);
    bool is_due = false;
    for (auto& [name, server] : servers_) {
      is_due |= is_stable(server) && admission_.admits_server(name) &&
                !std::exchange(server.is_rebalanced, true);
    }
    if (is_due) co_await rebalancer_.balance_zones_and_logs();
    co_await return_primaries();
    if (is_due) co_await rebalancer_.balance_shard_counts();
  }
}

// The other servers' links or disks can be saturated at a load that LoadBalancer ignores.
Task<> Reconciler::return_primaries() {
  while (true) {
    const std::vector<MigrateShardRequest> requests =
        plan_primary_returns(context_, loads_, [this](const std::string& target_name) {
          return is_available(target_name) && admission_.admits_server(target_name);
        });
    if (requests.empty()) co_return;
    std::vector<Task<Status>> moves;
    moves.reserve(requests.size());
    for (const MigrateShardRequest& request : requests) {
      moves.push_back(rebalancer_.move_primary(request));
    }
    const std::vector<Status> statuses = co_await wait_for_all(context_.runtime, std::move(moves));
    for (size_t index = 0; index < requests.size(); ++index) {
      if (!statuses[index]) restart_delay(requests[index].target_node_name, /*is_impaired=*/true);
    }
    co_await sleep_for(context_.runtime, kReportDelay);
  }
}

Task<> Reconciler::maintain_reserves(Placer& placer) {
  std::map<WorkerId, Duration> durations;  // For which each worker has been overcommitted.
  while (true) {
    co_await sleep_for(context_.runtime, kPlacementInterval);
    placer.set_reserved_loads(compute_reserved_loads(context_, loads_));
    std::map<WorkerId, Duration> previous_durations = std::exchange(durations, {});
    size_t attempt_count = 0;
    for (const WorkerId& worker : placer.list_overcommitted_workers()) {
      Duration& duration = durations[worker] = previous_durations[worker] + kPlacementInterval;
      if (duration < context_.options.get_overloaded_worker_delay() ||
          attempt_count == context_.options.max_load_operation_count ||
          !admission_.admits_role(NodeRole::kShardServer)) {
        continue;
      }
      ++attempt_count;
      duration = {};
      // A failed move is repeated after the next delay.
      std::ignore = co_await move_warm_replica(context_, loads_, worker);
      placer.set_reserved_loads(compute_reserved_loads(context_, loads_));
    }
  }
}

}  // namespace pagestore
