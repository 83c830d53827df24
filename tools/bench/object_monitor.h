// The size of a directory object store over time, and the amplification that follows from it.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "tools/bench/statistics.h"
#include "tools/bench/workload.h"

namespace pagestore::bench {

struct ObjectUsage {
  uint64_t stored_bytes = 0;
  uint64_t written_bytes = 0;  // Of the objects that the previous sample did not have.
};

struct ObjectSample {
  ObjectUsage layers;  // With their manifests.
  ObjectUsage archive;
};

// Objects are immutable, so the new names of a listing give the bytes that were written.
class ObjectMonitor {
 public:
  void add_sample(const std::string& directory);
  // Returns one element for each sample but the first.
  [[nodiscard]] const std::vector<ObjectSample>& get_samples() const { return samples_; }

 private:
  std::optional<std::set<std::string>> previous_paths_;
  std::vector<ObjectSample> samples_;
};

// Returns, for each of traffic_by_second, the bytes of the databases' pages and of the log of the
// measurement that is within the longest retention window.
[[nodiscard]] std::vector<double> compute_retained_bytes(
    const Workload& workload, const std::vector<TrafficStatistics>& traffic_by_second);

}  // namespace pagestore::bench
