// One workload that several machines drive together, each with a share of the databases.
#pragma once

#include <functional>

#include "runtime/network.h"
#include "tools/bench/workload.h"

namespace pagestore::bench {

struct BenchmarkResult;
struct ClusterAccess;

struct BenchmarkPart {
  uint32_t number = 1;  // From 1 to count.
  uint32_t count = 1;
};

// Parses "NUMBER/COUNT".
Result<BenchmarkPart> parse_part(std::string_view text);

// Returns every part.count-th database. Returns kInvalidArgument if the workload cannot be divided.
Result<std::vector<DatabaseSpec>> list_part_databases(const Workload& workload, BenchmarkPart part);

// Returns when all parts have called it with run_name. Each part announces itself by creating the
// empty database RUN_NAME-ready-NUMBER, so the machines need no connection or clock in common.
// Returns the first failure of on_poll.
Status wait_for_all_parts(const ClusterAccess& cluster, const std::string& run_name,
                          BenchmarkPart part, const std::function<Status()>& on_poll);

Status save_part_result(const std::string& path, BenchmarkPart part, const BenchmarkResult& result);
// Returns the sum of the saved results. Returns kInvalidArgument unless they are all parts of one
// run of workload.
Result<BenchmarkResult> merge_part_results(const Workload& workload,
                                           const std::vector<std::string>& paths);

}  // namespace pagestore::bench
