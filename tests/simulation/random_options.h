// Settings that differ from seed to seed. Budgets are so small that a few hundred kilobytes of log
// cause flushes, compactions, evictions, archiving, trimming, retention and collection.
#pragma once

#include "tests/simulation/simulated_server.h"
#include "tools/checker/workload.h"

namespace pagestore::simulation {

[[nodiscard]] ServerOptions draw_server_options(RandomSource& random);

// Leaves the name and the addresses unset. The rates are divided by database_count.
[[nodiscard]] checker::WorkloadOptions draw_workload_options(RandomSource& random,
                                                             size_t database_count);

}  // namespace pagestore::simulation
