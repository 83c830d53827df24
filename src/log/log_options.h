#pragma once

#include "base/bytes.h"
#include "runtime/scheduler.h"

namespace pagestore {

// Sizes and timeouts of one log worker. The defaults suit production.
struct LogOptions {
  // Size of one journal segment; a multiple of 4 KiB.
  size_t segment_bytes = 16 * kMiB;
};

// Returns sizes so small that a test with a few hundred kilobytes of log recycles segments,
// archives, evicts and catches up.
[[nodiscard]] inline LogOptions make_tiny_log_options() { return {.segment_bytes = 32 * kKiB}; }

}  // namespace pagestore
