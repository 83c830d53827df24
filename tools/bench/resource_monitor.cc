#include "tools/bench/resource_monitor.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <optional>
#include <utility>

#include "base/parse_number.h"

namespace pagestore::bench {
namespace {

// Returns nullopt if the process has ended.
std::optional<ResourceMonitor::ProcessCounters> read_counters(pid_t process_id) {
  ResourceMonitor::ProcessCounters counters;
  clockid_t clock_id{};
  timespec cpu_time{};
  if (process_id == 0 || clock_getcpuclockid(process_id, &clock_id) != 0 ||
      clock_gettime(clock_id, &cpu_time) != 0) {
    return std::nullopt;
  }
  counters.cpu_seconds = static_cast<double>(cpu_time.tv_sec) + cpu_time.tv_nsec / 1e9;

  uint64_t virtual_pages = 0;
  uint64_t resident_pages = 0;
  std::ifstream(fmt::format("/proc/{}/statm", process_id)) >> virtual_pages >> resident_pages;
  counters.resident_bytes = resident_pages * sysconf(_SC_PAGESIZE);

  std::ifstream io_file(fmt::format("/proc/{}/io", process_id));
  std::string name;
  for (uint64_t value = 0; io_file >> name >> value;) {
    if (name == "read_bytes:") counters.disk_read_bytes = value;
    if (name == "write_bytes:") counters.disk_written_bytes = value;
  }
  return counters;
}

// The eighth number of the first line of /proc/stat is the steal time of all CPUs, in clock ticks.
double read_steal_seconds() {
  std::ifstream file("/proc/stat");
  std::string label;
  uint64_t tick_count = 0;
  file >> label;
  for (int index = 0; index < 8; ++index) file >> tick_count;
  return static_cast<double>(tick_count) / static_cast<double>(sysconf(_SC_CLK_TCK));
}

// The kernel's high-water mark includes peaks between samples.
void update_server_memory(pid_t process_id, ServerMemory& memory) {
  std::ifstream status_file(fmt::format("/proc/{}/status", process_id));
  for (std::string word; status_file >> word;) {
    if (uint64_t kib = 0; word == "VmHWM:" && status_file >> kib) {
      memory.peak_resident_bytes = std::max(memory.peak_resident_bytes, kib * 1024);
    }
  }
  constexpr std::string_view kOption = "--memory-mib=";
  std::ifstream arguments_file(fmt::format("/proc/{}/cmdline", process_id));
  for (std::string argument; std::getline(arguments_file, argument, '\0');) {
    if (!argument.starts_with(kOption)) continue;
    memory.budget_mib = parse_number<uint64_t>(argument.substr(kOption.size()));
  }
}

uint64_t compute_increase(uint64_t previous_value, uint64_t value) {
  return value > previous_value ? value - previous_value : 0;
}

}  // namespace

void ResourceMonitor::add_sample(const std::vector<MonitoredProcess>& processes) {
  const double steal_seconds = read_steal_seconds();
  if (sample_count_ > 0) steal_seconds_.push_back(steal_seconds - previous_steal_seconds_);
  previous_steal_seconds_ = steal_seconds;
  for (const MonitoredProcess& process : processes) {
    RoleUsage& usage = usage_[process.role];
    usage.resident_bytes.resize(sample_count_);
    usage.cumulative_cpu_seconds.resize(sample_count_, usage.cpu_seconds);
    const std::optional<ProcessCounters> counters = read_counters(process.process_id);
    if (!counters) continue;
    if (!process.server_name.empty()) {
      update_server_memory(process.process_id, memory_by_server_[process.server_name]);
    }
    const ProcessCounters previous =
        std::exchange(previous_counters_[process.process_id], *counters);
    if (sample_count_ == 0) {
      ++usage.process_count;
      continue;
    }
    usage.cpu_seconds += counters->cpu_seconds - previous.cpu_seconds;
    usage.disk_read_bytes += compute_increase(previous.disk_read_bytes, counters->disk_read_bytes);
    usage.disk_written_bytes +=
        compute_increase(previous.disk_written_bytes, counters->disk_written_bytes);
    usage.resident_bytes.back() += counters->resident_bytes;
    usage.cumulative_cpu_seconds.back() = usage.cpu_seconds;
  }
  ++sample_count_;
}

void ResourceMonitor::add_directory(const std::string& role, const std::string& directory) {
  // Servers delete files meanwhile, so every call tolerates failure.
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    struct stat status{};
    if (lstat(entry->path().c_str(), &status) != 0) continue;
    usage_[role].stored_bytes += status.st_blocks * 512;
    if (S_ISDIR(status.st_mode)) add_directory(role, entry->path());
  }
}

}  // namespace pagestore::bench
