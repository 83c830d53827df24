#pragma once

#include <sys/types.h>

#include <map>
#include <optional>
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

// Of one named process and its successors after restarts, since the start of each.
struct ServerMemory {
  uint64_t peak_resident_bytes = 0;
  std::optional<uint64_t> budget_mib;  // Its --memory-mib.
};

struct MonitoredProcess {
  std::string role;
  pid_t process_id = 0;
  std::string server_name;  // Empty for a generator.
};

// Accumulates usage from /proc between its first and its last sample. A process that starts in
// between counts from its start, and one that ends counts up to its last sample.
class ResourceMonitor {
 public:
  void add_sample(const std::vector<MonitoredProcess>& processes);
  void add_directory(const std::string& role, const std::string& directory);

  [[nodiscard]] const std::map<std::string, RoleUsage>& get_usage() const { return usage_; }
  [[nodiscard]] const std::map<std::string, ServerMemory>& get_memory_by_server() const {
    return memory_by_server_;
  }
  // Returns the CPU time that the hypervisor withheld from this machine between adjacent samples.
  [[nodiscard]] const std::vector<double>& get_steal_seconds() const { return steal_seconds_; }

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
  std::map<std::string, ServerMemory> memory_by_server_;
  double previous_steal_seconds_ = 0;
  std::vector<double> steal_seconds_;
};

}  // namespace pagestore::bench
