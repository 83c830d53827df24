// The counters of a local cluster's servers during the measurement.
#pragma once

#include <map>
#include <string>

#include "node/local_cluster.h"

namespace pagestore::bench {

// By name with labels, without the prefix.
using StorageCounters = std::map<std::string, double>;

// Accumulates the increases between its first and its last sample. A process that starts in between
// counts from its start, and one that does not answer the last sample is omitted.
class StorageMonitor {
 public:
  // Selects the counters of the nodes of role whose names start with prefix.
  explicit StorageMonitor(std::string role = "shard-server",
                          std::string prefix = "pagestore_storage_")
      : role_(std::move(role)), prefix_(std::move(prefix)) {}

  void sample_nodes(const std::vector<LocalNodeStatus>& nodes);
  // Each text is the response of /metrics.
  void add_sample(const std::map<pid_t, std::string>& texts);

  [[nodiscard]] const StorageCounters& get_increases() const { return increases_; }

 private:
  std::string role_;
  std::string prefix_;
  bool has_sample_ = false;
  std::map<pid_t, StorageCounters> previous_counters_;
  StorageCounters increases_;
};

}  // namespace pagestore::bench
