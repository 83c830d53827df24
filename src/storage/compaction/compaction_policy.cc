#include "storage/compaction/compaction_policy.h"

#include <algorithm>

#include "base/version.h"

namespace pagestore::storage {
namespace {

// A tiered merge makes each of its inputs part of a layer at least this share of the fanout larger.
constexpr double kMinGrowthShare = 0.75;
// Layers below this share of the flush threshold count as equal in size.
constexpr double kSmallLayerShare = 1.0 / 64;
// Only retention rewrites a layer above this share of max_merge_bytes.
constexpr double kFinalLayerShare = 0.25;
constexpr size_t kMaxWindowLength = 64;

bool is_final(double byte_count, const MergeLimits& limits) {
  return byte_count > kFinalLayerShare * limits.max_merge_bytes;
}

struct CandidateWindow {
  MergeWindow window;
  double growth = 0;  // The ratio of its bytes to those of its largest layer.
  // A further layer of that size would exceed max_merge_bytes.
  bool is_full = false;
};

// Returns the windows of at least two available layers that end at end_index and are within
// max_merge_bytes, shortest first.
std::vector<CandidateWindow> list_windows(std::span<const LayerStatistics> layers, size_t end_index,
                                          const MergeLimits& limits) {
  const double min_bytes = limits.small_layer_bytes;
  std::vector<CandidateWindow> candidates;
  double total_bytes = 0;
  double max_bytes = 0;
  for (size_t length = 1; length <= std::min(end_index, kMaxWindowLength); ++length) {
    const LayerStatistics& layer = layers[end_index - length];
    total_bytes += std::max(layer.get_byte_count(), min_bytes);
    max_bytes = std::max({max_bytes, layer.get_byte_count(), min_bytes});
    if (!layer.is_available || is_final(max_bytes, limits) ||
        total_bytes > limits.max_merge_bytes) {
      break;
    }
    if (length == 1) continue;
    candidates.push_back({{end_index - length, end_index},
                          total_bytes / max_bytes,
                          total_bytes + max_bytes > limits.max_merge_bytes});
  }
  return candidates;
}

// Returns the window with the highest growth, which acts as a lower fanout. The window with the
// fewest bytes would rewrite the newest layer after nearly every flush.
std::optional<MergeWindow> choose_fullest_window(std::span<const LayerStatistics> layers,
                                                 const MergeLimits& limits) {
  std::optional<MergeWindow> window;
  double max_growth = 0;
  for (size_t end_index = layers.size(); end_index > 0; --end_index) {
    for (const CandidateWindow& candidate : list_windows(layers, end_index, limits)) {
      if (candidate.growth <= max_growth) continue;
      window = candidate.window;
      max_growth = candidate.growth;
    }
  }
  return window;
}

// Assumes that the history is spread evenly over the layer's LSNs.
double estimate_expired_share(const LayerInfo& info, Lsn cutoff_lsn) {
  const Lsn first_lsn = std::max({info.min_lsn - 1, info.start_lsn, info.gc_cutoff_lsn});
  if (cutoff_lsn <= first_lsn) return 0;
  if (cutoff_lsn >= info.max_lsn) return 1;
  return static_cast<double>(cutoff_lsn - first_lsn) / (info.max_lsn - first_lsn);
}

}  // namespace

MergeLimits choose_merge_limits(const StorageOptions& options) {
  const bool can_store_summaries = get_active_version() >= 9;
  return {.fanout = options.compaction_fanout,
          .max_layer_count = options.max_layer_count,
          .max_merge_bytes = static_cast<double>(options.max_merge_bytes),
          .small_layer_bytes = kSmallLayerShare * options.flush_threshold_bytes,
          .max_plain_bytes = can_store_summaries
                                 ? static_cast<double>(options.max_plain_merge_flush_count) *
                                       options.flush_threshold_bytes
                                 : std::numeric_limits<double>::infinity()};
}

Lsn compute_cutoff_lsn(const LayerSet& layers, Lsn retention_lsn) {
  Lsn cutoff_lsn = std::max(retention_lsn, layers.oldest_lsn);
  const std::vector<Barrier> copies = layers.get_copies(cutoff_lsn);
  for (auto copy = copies.rbegin(); copy != copies.rend(); ++copy) {
    if (!layers.is_materialized(*copy, cutoff_lsn)) cutoff_lsn = copy->lsn;
  }
  return cutoff_lsn;
}

// The entries of lost pieces would be missing, which would mean "no update".
bool needs_fsm_entries(const LayerSet& layers, const LayerInfo& layer, Lsn cutoff_lsn) {
  return layer.unlisted_fsm_lsn > cutoff_lsn &&
         (!layers.quarantine || layers.quarantine->lost_ranges.empty());
}

std::vector<LayerStatistics> measure_layers(const LayerSet& layers, HashRange range, Lsn cutoff_lsn,
                                            uint64_t unix_time_ms, const StorageOptions& options) {
  std::vector<LayerStatistics> all_statistics;
  for (const StoredLayerEntry& entry : layers.layers) {
    const Layer& layer = *entry.layer;
    const LayerInfo& oldest = layers.layers.front().layer->info;
    LayerStatistics& statistics = all_statistics.emplace_back();
    statistics.live_bytes = layer.get_share(range) * layer.info.live_bytes;
    statistics.history_bytes = layer.get_share(range) * layer.info.history_bytes;
    statistics.expired_bytes =
        statistics.history_bytes * estimate_expired_share(layer.info, cutoff_lsn);
    statistics.merge_savings_bytes = layer.get_share(range) * layer.merge_savings_bytes;
    statistics.lacks_images = layer.info.lacks_images;
    statistics.end_index = layer.info.end_index;
    statistics.needs_fsm_entries =
        layer.info.history_bytes > 0 && needs_fsm_entries(layers, layer.info, cutoff_lsn);
    statistics.has_overdue_barrier =
        unix_time_ms >= oldest.creation_time_ms + options.barrier_reclaim_interval / 1ms &&
        layer.barriers->has_barrier(oldest.gc_cutoff_lsn, cutoff_lsn);
    // A rewrite would free nothing while the layer is shared, and give each idle branch a copy.
    if (*layer.info.origin) {
      statistics.expired_bytes = 0;
      statistics.has_overdue_barrier = false;
    }
  }
  return all_statistics;
}

std::optional<MergeWindow> choose_tier_window(std::span<const LayerStatistics> layers,
                                              const MergeLimits& limits) {
  const double min_growth = kMinGrowthShare * limits.fanout;
  std::optional<MergeWindow> window;
  for (size_t end_index = layers.size(); end_index > 0 && !window; --end_index) {
    for (const CandidateWindow& candidate : list_windows(layers, end_index, limits)) {
      const size_t length = end_index - candidate.window.begin_index;
      if ((length >= limits.fanout && candidate.growth >= min_growth) || candidate.is_full) {
        window = candidate.window;
      }
    }
  }
  return window;
}

std::optional<MergeWindow> choose_retention_window(std::span<const LayerStatistics> layers) {
  std::optional<MergeWindow> window;
  double total_bytes = 0;
  double expired_bytes = 0;
  for (size_t index = 0; index < std::min(layers.size(), kMaxWindowLength); ++index) {
    const LayerStatistics& layer = layers[index];
    if (!layer.is_available) break;
    total_bytes += layer.get_byte_count();
    expired_bytes += layer.expired_bytes;
    if (layer.has_overdue_barrier ||
        (layer.expired_bytes > 0 && 2 * expired_bytes >= total_bytes)) {
      window = {0, index + 1};
    }
  }
  return window;
}

std::optional<MergeWindow> choose_merge_window(std::span<const LayerStatistics> layers,
                                               const MergeLimits& limits) {
  if (const auto window = choose_tier_window(layers, limits)) return window;
  for (size_t end_index = layers.size(); end_index > 0; --end_index) {
    const LayerStatistics& layer = layers[end_index - 1];
    if (layer.is_available && (layer.needs_fsm_entries || layer.lacks_images)) {
      return MergeWindow{end_index - 1, end_index};
    }
  }
  const size_t mergeable_count = std::ranges::count_if(layers, [&](const LayerStatistics& layer) {
    return layer.is_available && !is_final(layer.get_byte_count(), limits);
  });
  if (mergeable_count <= limits.max_layer_count) return std::nullopt;
  return choose_fullest_window(layers, limits);
}

double compute_layer_limit_ratio(const LayerSet& layers, HashRange range,
                                 const MergeLimits& limits) {
  const auto count =
      std::ranges::count_if(layers.select_live_layers(), [&](const StoredLayerEntry& entry) {
        return !is_final(entry.layer->count_piece_bytes(range), limits);
      });
  return static_cast<double>(count) / limits.max_layer_count;
}

}  // namespace pagestore::storage
