#pragma once

#include <sys/types.h>

#include <map>
#include <string>
#include <vector>

namespace pagestore::bench {

// Sums over the processes of one role.
struct RoleUsage {
  size_t process_count = 0;
  double cpu_seconds = 0;
  uint64_t disk_read_bytes = 0;
  uint64_t disk_written_bytes = 0;
  uint64_t stored_bytes = 0;                   // In its data directories, after the run.
  std::vector<uint64_t> resident_bytes;        // One element for each sample but the first.
  std::vector<double> cumulative_cpu_seconds;  // Likewise.
};

struct MonitoredProcess {
  std::string role;
  pid_t process_id = 0;
};

// Accumulates usage from /proc between its first and its last sample. A process that starts in
// between counts from its start, and one that ends counts up to its last sample.
class ResourceMonitor {
 public:
  void add_sample(const std::vector<MonitoredProcess>& processes);
  void add_directory(const std::string& role, const std::string& directory);

  [[nodiscard]] const std::map<std::string, RoleUsage>& get_usage() const { return usage_; }

  struct ProcessCounters {
    double cpu_seconds = 0;
    uint64_t disk_read_bytes = 0;
    uint64_t disk_written_bytes = 0;
    uint64_t resident_bytes = 0;
  };

 private:
  size_t sample_count_ = 0;
  std::map<pid_t, ProcessCounters> previous_counters_;
  std::map<std::string, RoleUsage> usage_;
};

}  // namespace pagestore::bench
