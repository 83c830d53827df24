// The kernel's own read-ahead of 128 KiB covers too little of a round trip to the store.
#pragma once

#include <algorithm>
#include <cstdint>

namespace pagestore::fuse {

// Returns the number of blocks to fetch beyond a read that starts at first_block. It grows with the
// run of blocks before the read for which is_cached(block) is true. Unlike a position for each
// file, that also detects the interleaved readers of a parallel scan.
template <typename Predicate>
[[nodiscard]] uint64_t count_read_ahead_blocks(uint64_t first_block, uint64_t max_block_count,
                                               Predicate is_cached) {
  constexpr uint64_t kMinRunLength = 16;
  constexpr uint64_t kGrowthFactor = 4;
  const uint64_t max_run_length =
      std::min(first_block, std::max(kMinRunLength, max_block_count / kGrowthFactor));
  uint64_t run_length = 0;
  while (run_length < max_run_length && is_cached(first_block - run_length - 1)) ++run_length;
  return run_length < kMinRunLength ? 0 : std::min(kGrowthFactor * run_length, max_block_count);
}

}  // namespace pagestore::fuse
