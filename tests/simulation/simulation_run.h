#pragma once

#include "tools/checker/history.h"

namespace pagestore::simulation {

// Counts that show how much a run has exercised.
struct RunStatistics {
  uint64_t fault_count = 0;
  uint64_t metadata_recovery_count = 0;
  uint64_t writer_count = 0;
  uint64_t acknowledged_append_count = 0;
  uint64_t answered_read_count = 0;
  uint64_t expired_read_count = 0;
  uint64_t committed_split_count = 0;
  uint64_t aborted_split_count = 0;
  uint64_t committed_merge_count = 0;
  uint64_t division_count = 0;
  uint64_t rejoin_count = 0;
  uint64_t branch_count = 0;
  uint64_t deletion_count = 0;  // Of branches and of their parents.
  uint64_t event_count = 0;
  uint64_t virtual_time_ms = 0;

  RunStatistics& operator+=(const RunStatistics& other);
};

[[nodiscard]] std::string to_string(const RunStatistics& statistics);

struct RunResult {
  std::vector<checker::Violation> violations;
  RunStatistics statistics;
  uint64_t trace_hash = 0;
};

// Runs a cluster whose shape, budgets, workload and faults derive from seed, and checks it.
// log_level is a name of spdlog's; messages go to stderr with the virtual time and the node.
[[nodiscard]] RunResult run_simulation(uint64_t seed, const std::string& log_level = "off");

}  // namespace pagestore::simulation
