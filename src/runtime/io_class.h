#pragma once

#include <cstddef>
#include <cstdint>

namespace pagestore {

// The purpose of a device operation, a transfer to the object store or a large send, in descending
// priority.
enum class IoClass : uint8_t {
  kCommit,      // An append waits for it.
  kRead,        // A read waits for it.
  kFlush,       // Frees memory or journal space, without which appends slow down.
  kRecovery,    // Restores a replica: catch-up, copy or repair.
  kBackground,  // Nothing waits for it: compaction, verification, collection.
};
constexpr size_t kIoClassCount = 5;

}  // namespace pagestore
