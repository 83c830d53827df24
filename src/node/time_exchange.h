// Gives each node the time of the majority of the nodes, for security/token_clock.h. See
// journal/bugs/bug-server-clock-refuses-tokens.md.
#pragma once

#include "metadata/worker_context.h"

namespace pagestore {

// Answers ExchangeTimeRequest for as long as the endpoint exists.
void serve_time_exchange(WorkerContext& context, TaskGroup& tasks);

// Runs on every controller, and never returns.
Task<> distribute_cluster_time(WorkerContext& context);

}  // namespace pagestore
