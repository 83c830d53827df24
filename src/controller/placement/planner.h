// Plans the moves of working shard replicas that restore the room for the next fault. It does no
// I/O, and has no state or timer. Reconciler runs the moves. See journal/placement-planner.md.
#pragma once

#include <set>

#include "controller/health/load_tracker.h"
#include "controller/placement/move_admission.h"

namespace pagestore {

enum class PlannedMoveKind : uint8_t {
  // A primary with reads returns to the server that a fault or a drain has made it leave. The
  // migration chooses the worker, so target.worker_index is unused.
  kPrimaryReturn,
  // A warm replica leaves a worker that could not serve its reads after a failover.
  kWarmReplica,
};

struct PlannedMove {
  PlannedMoveKind kind = PlannedMoveKind::kPrimaryReturn;
  ShardKey key;
  WorkerId source;
  WorkerId target;
  double load = 0;
};

struct PlanInput {
  const TermContext& context;
  const LoadTracker& loads;
  const MoveAdmission& admission;
  // The servers that have been healthy for long enough to get their primaries back.
  std::set<std::string> available_names;
  // The workers that have been overcommitted for long enough to give up a warm replica.
  std::vector<WorkerId> overcommitted_workers;
  // The moves whose effect the workers' reports may not show yet.
  std::vector<PlannedMove> running_moves;
};

// Each move counts the load of the running ones and of those before it. A server takes part in at
// most max_load_operation_count of all these, and every target passes the admission.
[[nodiscard]] std::vector<PlannedMove> plan_moves(const PlanInput& input);

// Returns the read load that each worker gains if all of its first secondaries are promoted.
[[nodiscard]] std::map<WorkerId, double> compute_reserved_loads(const TermContext& context,
                                                                const LoadTracker& loads);

// Records a move of the kind kWarmReplica. Returns kConflict if the shard has changed since.
Status record_warm_replica_move(DatabaseRecord& database, const PlannedMove& move);

}  // namespace pagestore
