#include "node/heap_prefaulter.h"

#include <jemalloc/jemalloc.h>
#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <ctime>
#include <mutex>
#include <thread>

#include "base/bytes.h"
#include "net/thread_pool.h"

// Sanitized builds and test programs do not link jemalloc.
#pragma weak mallctl

namespace pagestore {
namespace {

constexpr size_t kHugePageBytes = 2 * kMiB;
constexpr size_t kRegionBytes = 4096 * kGiB;
constexpr size_t kMaxHeadroomBytes = 256 * kMiB;
constexpr std::chrono::seconds kIdleInterval(15);
constexpr std::clock_t kMaxIdleCpuTicks = kIdleInterval.count() * CLOCKS_PER_SEC / 50;

// The region is handed out from its start and never unmapped: jemalloc reuses what it has purged.
uintptr_t region_start = 0;
std::atomic<uintptr_t> next_address = 0;
std::atomic<uintptr_t> populated_end = 0;
// Keeps next_address from advancing while the memory above it is discarded.
std::mutex growth_mutex;

uintptr_t align_up(uintptr_t address, size_t alignment) { return address + -address % alignment; }

// NOLINTBEGIN(performance-no-int-to-ptr): the addresses lie in one mapping.
void* allocate_extent(extent_hooks_t* /*hooks*/, void* requested_address, size_t byte_count,
                      size_t alignment, bool* is_zeroed, bool* is_committed, unsigned /*arena*/) {
  if (requested_address != nullptr) return nullptr;
  const std::lock_guard lock(growth_mutex);
  const uintptr_t previous_end = next_address.load();
  const uintptr_t address = align_up(previous_end, alignment);
  if (byte_count > kRegionBytes || address + byte_count > region_start + kRegionBytes)
    return nullptr;
  next_address = address + byte_count;
  if (previous_end / kHugePageBytes != (address + byte_count) / kHugePageBytes) {
    next_address.notify_one();
  }
  *is_zeroed = *is_committed = true;
  return reinterpret_cast<void*>(address);
}

void populate_headroom(size_t max_headroom_bytes) {
  while (true) {
    const uintptr_t used_end = next_address.load();
    // In proportion to the heap, so that an idle server stays small.
    const size_t headroom_bytes = std::min((used_end - region_start) / 4, max_headroom_bytes);
    const uintptr_t address = std::max(populated_end.load(), align_up(used_end, kHugePageBytes));
    if (address > used_end + headroom_bytes) {
      next_address.wait(used_end);
      continue;
    }
    // A failure only leaves the fault to the first user.
    ::madvise(reinterpret_cast<void*>(address), kHugePageBytes, MADV_POPULATE_WRITE);
    populated_end = address + kHugePageBytes;
  }
}

void release_headroom() {
  const std::lock_guard lock(growth_mutex);
  const uintptr_t start = align_up(next_address.load(), kHugePageBytes);
  if (const uintptr_t end = populated_end.exchange(start); end > start) {
    ::madvise(reinterpret_cast<void*>(start), end - start, MADV_DONTNEED);
  }
}
// NOLINTEND(performance-no-int-to-ptr)

void trim_heap_while_idle() {
  const std::string purge_name = fmt::format("arena.{}.purge", MALLCTL_ARENAS_ALL);
  while (true) {
    const std::clock_t start_ticks = std::clock();
    std::this_thread::sleep_for(kIdleInterval);
    if (std::clock() - start_ticks > kMaxIdleCpuTicks) continue;
    mallctl(purge_name.c_str(), nullptr, nullptr, nullptr, 0);
    release_headroom();
  }
}

template <typename T>
T read_setting(const char* name) {
  T value{};
  size_t size = sizeof(T);  // NOLINT(bugprone-sizeof-expression): a setting can be a pointer.
  CHECK(mallctl(name, static_cast<void*>(&value), &size, nullptr, 0) == 0, "name={}", name);
  return value;
}

}  // namespace

size_t get_allocated_heap_bytes() {
  if (&mallctl == nullptr) return 0;
  uint64_t epoch = 1;  // Writing it refreshes the statistics.
  CHECK(mallctl("epoch", nullptr, nullptr, &epoch, sizeof(epoch)) == 0);
  return read_setting<size_t>("stats.allocated");
}

void start_heap_prefaulting(size_t max_headroom_bytes) {
  if (&mallctl == nullptr) return;
  void* const region = ::mmap(nullptr, kRegionBytes + kHugePageBytes, PROT_READ | PROT_WRITE,
                              MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (region == MAP_FAILED) return;  // The address space is limited, or overcommit is off.
  next_address = region_start = align_up(reinterpret_cast<uintptr_t>(region), kHugePageBytes);

  static extent_hooks_t hooks = *read_setting<extent_hooks_t*>("arena.0.extent_hooks");
  hooks.alloc = allocate_extent;
  // Allows every merge. jemalloc's own hook initializes the calling thread, which allocates while
  // the arena is locked, and so deadlocks in a thread whose first call frees a large block.
  hooks.merge = [](extent_hooks_t*, void*, size_t, void*, size_t, bool, unsigned) { return false; };
  hooks.dalloc = nullptr;
  hooks.decommit = nullptr;
  extent_hooks_t* hooks_address = &hooks;
  for (unsigned index = 0; index < read_setting<unsigned>("opt.narenas"); ++index) {
    const std::string name = fmt::format("arena.{}.extent_hooks", index);
    CHECK(mallctl(name.c_str(), nullptr, nullptr, static_cast<void*>(&hooks_address),
                  sizeof(extent_hooks_t*)) == 0);
  }
  start_service_thread("heap-trim", ThreadRole::kBlockingIo, trim_heap_while_idle);
  ::madvise(region, kRegionBytes + kHugePageBytes,
            max_headroom_bytes == 0 ? MADV_NOHUGEPAGE : MADV_HUGEPAGE);
  if (max_headroom_bytes == 0) return;
  start_service_thread("prefault", ThreadRole::kBlockingIo, [max_headroom_bytes] {
    populate_headroom(std::min(max_headroom_bytes, kMaxHeadroomBytes));
  });
}

}  // namespace pagestore
