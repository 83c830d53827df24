// The resources that this process may use.
#pragma once

#include <sched.h>

#include <cstdint>
#include <filesystem>

#include "base/result.h"

namespace pagestore {

[[nodiscard]] inline size_t get_core_count() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

// Returns the least of the physical memory and the limits of the process's cgroup (version 1 or 2)
// and its ancestors. /proc and /sys are read below root_directory.
[[nodiscard]] uint64_t get_memory_bytes(const std::filesystem::path& root_directory = "/");

// Returns the free space of the file system of `directory`, plus that which its files occupy.
[[nodiscard]] Result<uint64_t> measure_usable_disk_bytes(const std::filesystem::path& directory);

// Raises the soft limit on open files to the hard limit.
void raise_descriptor_limit();
// Returns the limit after raise_descriptor_limit.
[[nodiscard]] uint64_t get_max_descriptor_count();

}  // namespace pagestore
