#include "node/local_etcd.h"

#include <algorithm>
#include <chrono>
#include <filesystem>

#include "node/local_cluster.h"

namespace pagestore {
namespace {

// An error counts as existence, so that no data is taken for lost.
bool may_exist(const std::string& path) {
  std::error_code error;
  return std::filesystem::exists(path, error) || error;
}

Status rename_directory(const std::string& path, const std::string& new_path) {
  std::error_code error;
  std::filesystem::rename(path, new_path, error);
  if (!error) return {};
  return make_error(ErrorCode::kIoError, "cannot rename {} to {}: {}", path, new_path,
                    error.message());
}

}  // namespace

LocalEtcd::LocalEtcd(const ClusterLayout& layout) : cluster_directory_(layout.directory) {
  for (const LocalNode& node : layout.nodes) {
    if (node.role == kEtcdRole) paths_.push_back(layout.get_data_directory(node));
  }
}

bool LocalEtcd::has_lost_quorum() const {
  const size_t member_count = std::ranges::count_if(
      paths_, [](const std::string& path) { return may_exist(path + "/member/wal"); });
  return member_count > 0 && 2 * member_count <= paths_.size();
}

Status LocalEtcd::retire_directories() {
  CHECK(retired_paths_.empty());
  RETURN_IF_ERROR(LocalCluster(cluster_directory_).stop());
  const auto unix_time_ms =
      std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
  emptied_paths_.clear();
  for (const std::string& path : paths_) {
    if (may_exist(path)) {
      const std::string retired_path = fmt::format("{}.retired-{}", path, unix_time_ms);
      RETURN_IF_ERROR(rename_directory(path, retired_path));
      retired_paths_.emplace(path, retired_path);
    }
    emptied_paths_.push_back(path);
  }
  return {};
}

Status LocalEtcd::restore_directories() {
  RETURN_IF_ERROR(LocalCluster(cluster_directory_).stop());
  for (const std::string& path : std::exchange(emptied_paths_, {})) {
    std::error_code error;
    std::filesystem::remove_all(path, error);
    if (error)
      return make_error(ErrorCode::kIoError, "cannot remove {}: {}", path, error.message());
  }
  for (const auto& [path, retired_path] : std::exchange(retired_paths_, {})) {
    RETURN_IF_ERROR(rename_directory(retired_path, path));
  }
  return {};
}

}  // namespace pagestore
