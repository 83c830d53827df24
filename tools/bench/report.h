#pragma once

#include <nlohmann/json.hpp>

#include "tools/bench/benchmark.h"

namespace pagestore::bench {

using Json = nlohmann::ordered_json;

// Returns the document that bench/README.md describes. A latency without samples is null.
[[nodiscard]] Json make_report(const Workload& workload, const BenchmarkResult& result);

// Returns the main figures of report as text.
[[nodiscard]] std::string format_summary(const Json& report);

// Rounds to three decimal places.
[[nodiscard]] double round_figure(double value);
[[nodiscard]] Json describe_latencies(const Histogram& histogram);
[[nodiscard]] Json describe_storage(StorageCounters counters, double log_bytes);

}  // namespace pagestore::bench
