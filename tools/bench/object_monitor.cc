#include "tools/bench/object_monitor.h"

#include <filesystem>

namespace pagestore::bench {

void ObjectMonitor::add_sample(const std::string& directory) {
  ObjectSample sample;
  std::set<std::string> paths;
  // Servers delete files meanwhile, so every call tolerates failure.
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator entry(directory, error), end;
       !error && entry != end; entry.increment(error)) {
    std::error_code file_error;
    const uint64_t byte_count = entry->file_size(file_error);
    const std::filesystem::path& path = entry->path();
    if (file_error || path.filename().string().starts_with('.')) continue;
    ObjectUsage& usage = path.parent_path().filename() == "shards" ? sample.layers : sample.archive;
    usage.stored_bytes += byte_count;
    if (previous_paths_ && !previous_paths_->contains(path)) usage.written_bytes += byte_count;
    paths.insert(path);
  }
  if (previous_paths_) samples_.push_back(sample);
  previous_paths_ = std::move(paths);
}

std::vector<double> compute_retained_bytes(
    const Workload& workload, const std::vector<TrafficStatistics>& traffic_by_second) {
  double byte_count = 0;
  size_t window_seconds = 0;
  for (const DatabaseSpec& spec : list_databases(workload)) {
    byte_count += (spec.compute.page_count + spec.compute.static_page_count) * kPageSize;
    window_seconds = std::max<size_t>(window_seconds, spec.retention_seconds);
  }
  std::vector<double> retained_bytes;
  for (size_t index = 0; index < traffic_by_second.size(); ++index) {
    byte_count += traffic_by_second[index].log_bytes;
    if (index >= window_seconds) byte_count -= traffic_by_second[index - window_seconds].log_bytes;
    retained_bytes.push_back(byte_count);
  }
  return retained_bytes;
}

}  // namespace pagestore::bench
