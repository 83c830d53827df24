#include "node/heap_limiter.h"

#include <jemalloc/jemalloc.h>
#include <unistd.h>

#include <atomic>
#include <fstream>
#include <thread>

#include "base/bytes.h"
#include "base/result.h"
#include "base/trace.h"
#include "net/thread_pool.h"

// Sanitized builds and test programs do not link jemalloc.
#pragma weak mallctl

namespace pagestore {
namespace {

constexpr Duration kMinCheckInterval = 5ms;
constexpr Duration kMaxCheckInterval = 1s;
constexpr double kMaxGrowthBytesPerSecond = 2e9;
// Purges start an eighth below the budget, within these bounds.
constexpr size_t kMinMarginBytes = 32 * kMiB;
constexpr size_t kMaxMarginBytes = 256 * kMiB;

struct ResidentMemory {
  size_t total_bytes = 0;
  size_t shared_bytes = 0;  // Mostly the code of the program and its libraries.
};

ResidentMemory read_resident_memory() {
  const size_t trace_bytes = get_trace_bytes();
  size_t virtual_pages = 0;
  size_t resident_pages = 0;
  size_t shared_pages = 0;
  std::ifstream("/proc/self/statm") >> virtual_pages >> resident_pages >> shared_pages;
  const size_t page_bytes = ::sysconf(_SC_PAGESIZE);
  const size_t excluded_bytes = std::min(trace_bytes, shared_pages * page_bytes);
  return {resident_pages * page_bytes - excluded_bytes, shared_pages * page_bytes - excluded_bytes};
}

std::atomic<bool> is_above_limit = false;

void limit_heap(size_t max_resident_bytes) {
  const std::string purge_command = fmt::format("arena.{}.purge", MALLCTL_ARENAS_ALL);
  while (true) {
    const size_t resident_bytes = std::min(read_resident_memory().total_bytes, max_resident_bytes);
    const bool needs_purge = resident_bytes == max_resident_bytes;
    if (needs_purge) mallctl(purge_command.c_str(), nullptr, nullptr, nullptr, 0);
    is_above_limit = needs_purge && read_resident_memory().total_bytes > max_resident_bytes;
    const std::chrono::duration<double> growth_time((max_resident_bytes - resident_bytes) /
                                                    kMaxGrowthBytesPerSecond);
    std::this_thread::sleep_for(std::clamp<std::chrono::duration<double>>(
        growth_time, kMinCheckInterval, kMaxCheckInterval));
  }
}

}  // namespace

bool is_heap_above_limit() { return is_above_limit; }

size_t read_private_resident_bytes() {
  const ResidentMemory memory = read_resident_memory();
  return memory.total_bytes - memory.shared_bytes;
}

void start_heap_limiting(size_t budget_bytes) {
  if (&mallctl == nullptr) return;
  const size_t margin_bytes = std::clamp(budget_bytes / 8, kMinMarginBytes, kMaxMarginBytes);
  const size_t max_resident_bytes = std::max(budget_bytes, 2 * margin_bytes) - margin_bytes;
  start_service_thread("heap-limit", ThreadRole::kBlockingIo,
                       [max_resident_bytes] { limit_heap(max_resident_bytes); });
}

}  // namespace pagestore
