#pragma once

#include "controller/placement/log_balancer.h"
#include "controller/placement/move_admission.h"
#include "controller/placement/rebalancer.h"

namespace pagestore {

// Periodically compares the routes with the workers' health and load, and moves working replicas
// and leaderships. No event calls it, and it remembers only how long each condition has lasted. So
// every kind of fault and recovery has the same effect, also across a takeover. RepairQueue
// replaces the replicas that do not work.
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

  void sample_servers();
  void restart_delay(const std::string& node_name, bool is_impaired);
  [[nodiscard]] bool is_stable(const ServerState& server) const;
  // Returns true if the server has accepted replicas, in the same health, for its whole delay.
  [[nodiscard]] bool is_available(const std::string& node_name) const;

  Task<> watch_servers();
  Task<> restore_balance();
  Task<> return_primaries();
  Task<> maintain_reserves(Placer& placer);

  const TermContext& context_;
  const MoveAdmission& admission_;
  const LoadTracker& loads_;
  LogBalancer& log_balancer_;
  Rebalancer rebalancer_;
  std::map<std::string, ServerState> servers_;
  TaskGroup tasks_;
};

}  // namespace pagestore
