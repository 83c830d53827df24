#include "node/heap_limiter.h"

#include <jemalloc/jemalloc.h>
#include <unistd.h>

#include <atomic>
#include <fstream>
#include <thread>

#include "base/result.h"
#include "net/thread_pool.h"

// Sanitized builds and test programs do not link jemalloc.
#pragma weak mallctl

namespace pagestore {
namespace {

constexpr Duration kMinCheckInterval = 20ms;
constexpr Duration kMaxCheckInterval = 1s;
constexpr double kMaxGrowthBytesPerSecond = 2e9;

std::atomic<bool> is_above_limit = false;

void limit_heap(size_t max_resident_bytes) {
  const std::string purge_command = fmt::format("arena.{}.purge", MALLCTL_ARENAS_ALL);
  while (true) {
    const size_t resident_bytes = std::min(read_private_resident_bytes(), max_resident_bytes);
    const bool needs_purge = resident_bytes == max_resident_bytes;
    if (needs_purge) mallctl(purge_command.c_str(), nullptr, nullptr, nullptr, 0);
    is_above_limit = needs_purge && read_private_resident_bytes() > max_resident_bytes;
    const std::chrono::duration<double> growth_time((max_resident_bytes - resident_bytes) /
                                                    kMaxGrowthBytesPerSecond);
    std::this_thread::sleep_for(std::clamp<std::chrono::duration<double>>(
        growth_time, kMinCheckInterval, kMaxCheckInterval));
  }
}

}  // namespace

bool is_heap_above_limit() { return is_above_limit; }

size_t read_private_resident_bytes() {
  size_t virtual_pages = 0;
  size_t resident_pages = 0;
  size_t shared_pages = 0;
  std::ifstream("/proc/self/statm") >> virtual_pages >> resident_pages >> shared_pages;
  return (resident_pages - shared_pages) * ::sysconf(_SC_PAGESIZE);
}

void start_heap_limiting(size_t max_resident_bytes) {
  if (&mallctl == nullptr) return;
  start_service_thread("heap-limit", ThreadRole::kBlockingIo,
                       [max_resident_bytes] { limit_heap(max_resident_bytes); });
}

}  // namespace pagestore
