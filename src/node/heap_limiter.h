#pragma once

#include <cstddef>

namespace pagestore {

[[nodiscard]] size_t read_private_resident_bytes();

// Makes jemalloc return its unused memory to the kernel at once while the process's resident memory
// is near budget_bytes. Below that it keeps freed memory for minutes, which avoids page faults. Has
// no effect without jemalloc. Call it once.
void start_heap_limiting(size_t budget_bytes);

// Returns true if the process was near its budget even after its last purge. Thread-safe.
[[nodiscard]] bool is_heap_above_limit();

}  // namespace pagestore
