// The choice of the layers that the next compaction merges.
#pragma once

#include <optional>
#include <span>

#include "storage/version/layer_set.h"

namespace pagestore::storage {

// The shard's share of one layer.
struct LayerStatistics {
  bool is_available = true;  // It is published, and no input of a running merge.
  double live_bytes = 0;
  double history_bytes = 0;
  double expired_bytes = 0;  // The estimated part of history_bytes below the cutoff LSN.
  bool has_overdue_barrier = false;
  bool needs_fsm_entries = false;
  bool lacks_images = false;
  double merge_savings_bytes = 0;  // See Layer.
  uint64_t end_index = 0;

  [[nodiscard]] double get_byte_count() const { return live_bytes + history_bytes; }
};

// The indexes from begin_index up to, but excluding, end_index.
struct MergeWindow {
  size_t begin_index = 0;
  size_t end_index = 0;

  friend bool operator==(const MergeWindow&, const MergeWindow&) = default;
};

// The settings of StorageOptions as they apply to one store.
struct MergeLimits {
  size_t fanout = 0;
  size_t max_layer_count = 0;
  double max_merge_bytes = 0;
  double small_layer_bytes = 0;  // Smaller layers count as equal in size.
  double max_plain_bytes = 0;    // A larger merge writes a summary layer.
};

[[nodiscard]] MergeLimits choose_merge_limits(const StorageOptions& options);

// Returns the highest LSN up to retention_lsn below which history can be dropped, because no read
// at or above it needs the source of an earlier directory copy. It is at least layers.oldest_lsn.
[[nodiscard]] Lsn compute_cutoff_lsn(const LayerSet& layers, Lsn retention_lsn);

// Returns the statistics of each stored layer, all available.
[[nodiscard]] std::vector<LayerStatistics> measure_layers(const LayerSet& layers, HashRange range,
                                                          Lsn cutoff_lsn, uint64_t unix_time_ms,
                                                          const StorageOptions& options);

// Returns the number of layers that count towards max_layer_count, divided by that limit.
[[nodiscard]] double compute_layer_limit_ratio(const LayerSet& layers, HashRange range,
                                               const MergeLimits& limits);

// Returns the newest, and then longest, window of layers of similar size that has at least
// limits.fanout of them, or as many as max_merge_bytes allows.
[[nodiscard]] std::optional<MergeWindow> choose_tier_window(std::span<const LayerStatistics> layers,
                                                            const MergeLimits& limits);

// Returns true if a merge with cutoff_lsn derives the FSM entries that layer lacks.
[[nodiscard]] bool needs_fsm_entries(const LayerSet& layers, const LayerInfo& layer,
                                     Lsn cutoff_lsn);

// Returns the longest prefix of which at least half has expired, or that has an overdue barrier.
[[nodiscard]] std::optional<MergeWindow> choose_retention_window(
    std::span<const LayerStatistics> layers);

// Returns a window that bounds the number of layers, or a layer that lacks FSM entries or images.
// layers are oldest first.
[[nodiscard]] std::optional<MergeWindow> choose_merge_window(
    std::span<const LayerStatistics> layers, const MergeLimits& limits);

}  // namespace pagestore::storage
