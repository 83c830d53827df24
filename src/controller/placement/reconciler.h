#pragma once

#include <list>

#include "controller/placement/log_balancer.h"
#include "controller/placement/planner.h"
#include "controller/placement/rebalancer.h"

namespace pagestore {

// Periodically compares the routes with the workers' health and load, and runs the moves of
// plan_moves and of Rebalancer. No event calls it, and it remembers only how long each condition
// has lasted. So every kind of fault and recovery has the same effect, also across a takeover.
// RepairQueue replaces the replicas that do not work.
class Reconciler {
 public:
  Reconciler(const TermContext& context, const MoveAdmission& admission, Placer& placer,
             const LoadTracker& loads, const ActivityTracker& activity, ShardMigrator& migrator,
             LogBalancer& log_balancer);

 private:
  struct ServerState {
    std::pair<uint64_t, bool> condition;  // The health version, and whether it accepts replicas.
    TimePoint change_time;
    bool is_rebalanced = false;  // A rebalancing has started since change_time.
    // Of the faults that an unused server may not show. Each further one doubles the delay.
    int impairment_count = 0;
  };

  struct RunningMove {
    PlannedMove move;
    TimePoint expiry_time = kNoDeadline;  // When the workers' reports show the finished move.
  };

  void sample_servers();
  void restart_delay(const std::string& node_name, bool is_impaired);
  [[nodiscard]] bool is_stable(const ServerState& server) const;
  // Returns true if the server has accepted replicas, in the same health, for its whole delay.
  [[nodiscard]] bool is_available(const std::string& node_name) const;

  // Returns the workers that have been overcommitted for their delay, which then starts again.
  std::vector<WorkerId> sample_overcommitted_workers();

  Task<> run_ticks();
  void start_planned_moves();
  Task<> run_move(RunningMove& running);
  void start_rebalancing_if_due();
  Task<> restore_balance();

  const TermContext& context_;
  const MoveAdmission& admission_;
  Placer& placer_;
  const LoadTracker& loads_;
  LogBalancer& log_balancer_;
  Rebalancer rebalancer_;
  std::map<std::string, ServerState> servers_;
  std::map<WorkerId, Duration> overcommitted_durations_;
  std::list<RunningMove> running_moves_;
  Signal empty_plan_signal_{context_.runtime};  // No move is running or due.
  bool is_rebalancing_due_ = false;
  TaskGroup rebalancing_;
  TaskGroup tasks_;
};

}  // namespace pagestore
