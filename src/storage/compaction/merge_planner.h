#pragma once

#include "storage/compaction/compaction_policy.h"

namespace pagestore::storage {

// Adds the merges that reads have paid for to those of choose_merge_window, while all merges of the
// shard together stay within kMaxRewriteCount. See journal/cold-reads.md.
class MergePlanner {
 public:
  static constexpr double kMaxRewriteCount = 4;  // For each flushed byte.

  // The caller starts the merge. The layers that are new since the previous call earn credit.
  [[nodiscard]] std::optional<MergeWindow> take_window(std::span<const LayerSummary> layers,
                                                       const MergeLimits& limits);

 private:
  uint64_t credited_index_ = 0;
  double credit_bytes_ = 0;
};

}  // namespace pagestore::storage
