#pragma once

#include "storage/compaction/compaction_policy.h"

namespace pagestore::storage {

struct Compaction {
  MergeWindow window;     // Of LayerSet::layers.
  double byte_count = 0;  // Of the pieces that it reads.
  bool is_summary = false;
  bool speeds_up_reads = true;  // Of recent LSNs. Otherwise it only frees space or list entries.
};

// Adds the merges that reads have paid for to those of choose_merge_window, while all merges of the
// shard together stay within kMaxRewriteCount. See journal/cold-reads.md.
class MergePlanner {
 public:
  static constexpr double kMaxRewriteCount = 4;  // For each flushed byte.

  // The caller starts the merge. The layers that are new since the previous call earn credit.
  [[nodiscard]] std::optional<MergeWindow> take_window(std::span<const LayerStatistics> layers,
                                                       const MergeLimits& limits);

  // The same for all compactions of a store. statistics has one element for each of layers.layers.
  [[nodiscard]] std::optional<Compaction> take_compaction(
      const LayerSet& layers, std::span<const LayerStatistics> statistics, HashRange range,
      Lsn cutoff_lsn, const MergeLimits& limits);

 private:
  void add_credit(std::span<const LayerStatistics> layers);

  uint64_t credited_index_ = 0;
  double credit_bytes_ = 0;
};

}  // namespace pagestore::storage
