// The bytes between the roles, and the requests to the object store, by cause.
#pragma once

#include "base/json.h"
#include "tools/bench/benchmark.h"

namespace pagestore::bench {

// Returns the member `network` of the report. It needs the counters of a local cluster.
[[nodiscard]] Json describe_network(const BenchmarkResult& result, double log_bytes);

// Returns the member `store_requests` of the report.
[[nodiscard]] Json describe_store_requests(const s3_model::CountsByCause& counts, double seconds);

// Returns the counts since those of start.
[[nodiscard]] s3_model::CountsByCause subtract_counts(s3_model::CountsByCause end,
                                                      s3_model::CountsByCause start);

}  // namespace pagestore::bench
