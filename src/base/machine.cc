#include "base/machine.h"

#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>

namespace pagestore {
namespace {

namespace fs = std::filesystem;

// Without a cgroup namespace, a container has its own cgroup at mount_directory, and cgroup_path
// does not exist below that. A missing file and the value "max" are no limit.
uint64_t read_lowest_limit(const fs::path& mount_directory, fs::path cgroup_path,
                           const char* file_name) {
  uint64_t lowest_bytes = UINT64_MAX;
  for (cgroup_path = cgroup_path.relative_path();; cgroup_path = cgroup_path.parent_path()) {
    uint64_t limit_bytes = 0;
    if (std::ifstream(mount_directory / cgroup_path / file_name) >> limit_bytes) {
      lowest_bytes = std::min(lowest_bytes, limit_bytes);
    }
    if (cgroup_path.empty()) return lowest_bytes;
  }
}

}  // namespace

uint64_t get_memory_bytes(const fs::path& root_directory) {
  uint64_t byte_count = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE);
  const fs::path mount_directory = root_directory / "sys/fs/cgroup";
  std::ifstream lines(root_directory / "proc/self/cgroup");
  std::string hierarchy_id;
  std::string controllers;
  std::string path;
  while (std::getline(lines, hierarchy_id, ':') && std::getline(lines, controllers, ':') &&
         std::getline(lines, path)) {
    if (controllers.empty()) {
      byte_count = std::min({byte_count, read_lowest_limit(mount_directory, path, "memory.max"),
                             read_lowest_limit(mount_directory, path, "memory.high")});
    } else if (controllers == "memory") {
      byte_count = std::min(
          byte_count, read_lowest_limit(mount_directory / "memory", path, "memory.limit_in_bytes"));
    }
  }
  return byte_count;
}

Result<uint64_t> measure_usable_disk_bytes(const fs::path& directory) {
  std::error_code error;
  uint64_t byte_count = fs::space(directory, error).available;
  fs::recursive_directory_iterator entry;
  if (!error) entry = {directory, fs::directory_options::skip_permission_denied, error};
  for (; !error && entry != fs::recursive_directory_iterator(); entry.increment(error)) {
    struct stat attributes{};
    if (::lstat(entry->path().c_str(), &attributes) == 0)
      byte_count += attributes.st_blocks * S_BLKSIZE;
  }
  if (!error) return byte_count;
  return make_error(ErrorCode::kIoError, "cannot measure the space of directory={}: {}",
                    directory.string(), error.message());
}

uint64_t get_max_descriptor_count() {
  rlimit limit{};
  CHECK(getrlimit(RLIMIT_NOFILE, &limit) == 0);
  return limit.rlim_max;
}

void raise_descriptor_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace pagestore
