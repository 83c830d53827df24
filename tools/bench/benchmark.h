// Coordinates a run: the cluster, the floors, the generator processes and the timeline.
#pragma once

#include "tools/bench/benchmark_part.h"
#include "tools/bench/local_floors.h"
#include "tools/bench/log_traffic_monitor.h"
#include "tools/bench/object_monitor.h"
#include "tools/bench/resource_monitor.h"
#include "tools/bench/storage_monitor.h"
#include "tools/bench/timeline.h"
#include "tools/s3_model/s3_model.h"

namespace pagestore::bench {

// If both are empty, the run starts and removes a cluster in the temporary directory.
struct BenchmarkTarget {
  std::vector<Address> seed_addresses;
  std::string cluster_directory;  // Of a local cluster; enables faults and resource figures.
  ClientCredentialSources credential_sources;
  BenchmarkPart part;
};

struct BenchmarkResult {
  Statistics statistics;
  // These include the warm-up.
  uint64_t checked_reads = 0;
  uint64_t wrong_reads = 0;
  uint64_t failed_reads = 0;
  uint64_t preloaded_bytes = 0;
  uint64_t preload_start_unix_ms = 0;  // 0 in a merged result.
  double preload_seconds = 0;
  uint32_t part_count = 1;
  uint64_t start_unix_ms = 0;    // Of the measurement, in the earliest part.
  uint64_t start_spread_ms = 0;  // Until it started in the last part.
  FloorLatencies floors;
  FloorLatencies concurrent_floors;
  std::vector<double> steal_seconds_by_second;
  std::map<std::string, ServerMemory> memory_by_server;
  std::vector<EventOutcome> events;
  std::map<std::string, RoleUsage> usage_by_role;
  std::vector<ObjectSample> objects_by_second;  // Empty unless a local directory was monitored.
  LogTrafficByServer log_traffic;               // Empty unless the workload has one database.
  StorageCounters storage_counters;             // Empty unless the cluster is local.
  StorageCounters log_counters;                 // Likewise, of the log servers.
  s3_model::CountsByCause store_counts;         // Empty without Workload::s3_latency_factor.
};

// Prints progress on standard error. SIGINT, SIGTERM and SIGHUP make it clean up and fail. The
// caller must not have started a thread. Wrong and failed reads are part of the result.
Result<BenchmarkResult> run_benchmark(const Workload& workload, const BenchmarkTarget& target);

// The disk is that of cluster_directory, or of the temporary directory if that is empty.
Result<MachineResources> measure_machine(const std::string& cluster_directory);

// Returns a failure that names the first cause unless every request and event has succeeded.
Status check_result(const BenchmarkResult& result);

}  // namespace pagestore::bench
