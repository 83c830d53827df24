// The storage counters of a local cluster's shard servers during the measurement.
#pragma once

#include <map>
#include <string>

#include "node/local_cluster.h"

namespace pagestore::bench {

// By name with labels, without the prefix "pagestore_storage_".
using StorageCounters = std::map<std::string, double>;

// Accumulates the increases between its first and its last sample. A process that starts in between
// counts from its start, and one that does not answer the last sample is omitted.
class StorageMonitor {
 public:
  void sample_nodes(const std::vector<LocalNodeStatus>& nodes);
  // Each text is the response of /metrics.
  void add_sample(const std::map<pid_t, std::string>& texts);

  [[nodiscard]] const StorageCounters& get_increases() const { return increases_; }

 private:
  bool has_sample_ = false;
  std::map<pid_t, StorageCounters> previous_counters_;
  StorageCounters increases_;
};

}  // namespace pagestore::bench
