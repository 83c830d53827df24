#pragma once

#include <cstddef>
#include <cstdint>

namespace pagestore {

// Makes jemalloc grow the heap into huge pages that a background thread has already touched.
//
// The first access to a page costs microseconds, and in a virtual machine that returns free memory
// to its host it can cost milliseconds. Caches and in-memory layers grow on the event loops, which
// would otherwise pay that within reads. Has no effect without jemalloc. Call it once.
// The touched memory that awaits its first use is at most max_headroom_bytes. With 0 the heap has
// neither headroom nor huge pages.
//
// A process that has been nearly idle for 15 s returns that headroom and its freed memory.
void start_heap_prefaulting(size_t max_headroom_bytes = SIZE_MAX);

// Returns the size of all live allocations, which excludes that headroom; 0 without jemalloc.
[[nodiscard]] size_t get_allocated_heap_bytes();

}  // namespace pagestore
