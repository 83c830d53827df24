// The capacity that the worker of a warm replica needs in order to take over.
#pragma once

#include "controller/health/load_tracker.h"

namespace pagestore {

// Returns the read load that each worker gains if all of its first secondaries are promoted.
[[nodiscard]] std::map<WorkerId, double> compute_reserved_loads(const TermContext& context,
                                                                const LoadTracker& loads);

// Starts to move the busiest warm replica of source for which another worker has the capacity.
// Returns kConflict if there is none.
Task<Status> move_warm_replica(const TermContext& context, const LoadTracker& loads,
                               WorkerId source);

}  // namespace pagestore
