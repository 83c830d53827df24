// The resources that this process may use.
#pragma once

#include <sched.h>
#include <unistd.h>

#include <cstdint>

namespace pagestore {

[[nodiscard]] inline size_t get_core_count() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

[[nodiscard]] inline uint64_t get_memory_bytes() {
  return static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE);
}

}  // namespace pagestore
