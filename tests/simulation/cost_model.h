#pragma once

#include "simulation/event_loop.h"

namespace pagestore::simulation {

// Returns the costs of a shard server's work on a core that is slowdown times slower than a real
// one. They are computed from the server's metrics, so its code has no part in them.
[[nodiscard]] CostModel make_shard_cost_model(double slowdown);

}  // namespace pagestore::simulation
