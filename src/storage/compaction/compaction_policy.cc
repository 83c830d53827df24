#include "storage/compaction/compaction_policy.h"

#include <algorithm>

namespace pagestore::storage {
namespace {

// A tiered merge makes each of its inputs part of a layer at least this share of the fanout larger.
constexpr double kMinGrowthShare = 0.75;
// Layers below this share of the flush threshold count as equal in size.
constexpr double kSmallLayerShare = 1.0 / 64;
// Only retention rewrites a layer above this share of max_merge_bytes.
constexpr double kFinalLayerShare = 0.25;
constexpr size_t kMaxWindowLength = 64;
constexpr double kMergeTimeShare = 0.25;

// Returns the longest prefix of which at least half has expired, or that has an overdue barrier.
std::optional<MergeWindow> choose_retention_window(std::span<const LayerSummary> layers) {
  std::optional<MergeWindow> window;
  double total_bytes = 0;
  double expired_bytes = 0;
  for (size_t index = 0; index < std::min(layers.size(), kMaxWindowLength); ++index) {
    const LayerSummary& layer = layers[index];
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

// Returns the length of the prefix that ends with the last layer of which over half has expired.
size_t count_layers_through_last_expired(std::span<const LayerSummary> layers) {
  const auto last = std::find_if(layers.rbegin(), layers.rend(), [](const LayerSummary& layer) {
    return 2 * layer.expired_bytes > layer.get_byte_count();
  });
  return layers.rend() - last;
}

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
std::vector<CandidateWindow> list_windows(std::span<const LayerSummary> layers, size_t end_index,
                                          const MergeLimits& limits) {
  const double min_bytes = limits.small_layer_bytes;
  std::vector<CandidateWindow> candidates;
  double total_bytes = 0;
  double max_bytes = 0;
  for (size_t length = 1; length <= std::min(end_index, kMaxWindowLength); ++length) {
    const LayerSummary& layer = layers[end_index - length];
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
std::optional<MergeWindow> choose_fullest_window(std::span<const LayerSummary> layers,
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

MergeLimits choose_merge_limits(const StorageOptions& options, bool has_newest_cache) {
  const size_t factor = has_newest_cache ? 2 : 1;
  return {.fanout = factor * options.compaction_fanout,
          .max_layer_count = factor * options.max_layer_count,
          .max_merge_bytes = static_cast<double>(options.max_merge_bytes),
          .small_layer_bytes = kSmallLayerShare * options.flush_threshold_bytes,
          .merges_expired_tiers = !has_newest_cache};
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

std::vector<LayerSummary> summarize_layers(const LayerSet& layers, HashRange range, Lsn cutoff_lsn,
                                           uint64_t unix_time_ms, const StorageOptions& options) {
  std::vector<LayerSummary> summaries;
  for (const StoredLayerEntry& entry : layers.layers) {
    const Layer& layer = *entry.layer;
    const LayerInfo& oldest = layers.layers.front().layer->info;
    LayerSummary& summary = summaries.emplace_back();
    summary.live_bytes = layer.get_share(range) * layer.info.live_bytes;
    summary.history_bytes = layer.get_share(range) * layer.info.history_bytes;
    summary.expired_bytes = summary.history_bytes * estimate_expired_share(layer.info, cutoff_lsn);
    summary.merge_savings_bytes = layer.get_share(range) * layer.merge_savings_bytes;
    summary.lacks_images = layer.info.lacks_images;
    summary.end_index = layer.info.end_index;
    summary.needs_fsm_entries =
        layer.info.history_bytes > 0 && needs_fsm_entries(layers, layer.info, cutoff_lsn);
    summary.has_overdue_barrier =
        unix_time_ms >= oldest.creation_time_ms + options.barrier_reclaim_interval / 1ms &&
        layer.barriers->has_barrier(oldest.gc_cutoff_lsn, cutoff_lsn);
    // A rewrite would free nothing while the layer is shared, and give each idle branch a copy.
    if (*layer.info.origin) {
      summary.expired_bytes = 0;
      summary.has_overdue_barrier = false;
    }
  }
  return summaries;
}

double choose_merge_rate(double byte_count, Duration oldest_input_age,
                         const StorageOptions& options) {
  const double seconds =
      std::chrono::duration<double>(std::max<Duration>(oldest_input_age, 1ms)).count();
  return std::max<double>(options.min_merge_bytes_per_second,
                          byte_count / (kMergeTimeShare * seconds));
}

std::optional<MergeWindow> choose_tier_window(std::span<const LayerSummary> layers,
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

std::optional<MergeWindow> choose_merge_window(std::span<const LayerSummary> layers,
                                               const MergeLimits& limits) {
  if (const auto window = choose_retention_window(layers)) return window;
  // Retention is about to drop the expired layers, so only reads would gain from their merge.
  const size_t first_index =
      limits.merges_expired_tiers ? 0 : count_layers_through_last_expired(layers);
  if (const auto window = choose_tier_window(layers.subspan(first_index), limits)) {
    return MergeWindow{first_index + window->begin_index, first_index + window->end_index};
  }
  for (size_t end_index = layers.size(); end_index > 0; --end_index) {
    const LayerSummary& layer = layers[end_index - 1];
    if (layer.is_available && (layer.needs_fsm_entries || layer.lacks_images)) {
      return MergeWindow{end_index - 1, end_index};
    }
  }
  const size_t mergeable_count = std::ranges::count_if(layers, [&](const LayerSummary& layer) {
    return layer.is_available && !is_final(layer.get_byte_count(), limits);
  });
  if (mergeable_count <= limits.max_layer_count) return std::nullopt;
  return choose_fullest_window(layers, limits);
}

double compute_layer_limit_ratio(const LayerSet& layers, HashRange range,
                                 const MergeLimits& limits) {
  const auto count = std::ranges::count_if(layers.layers, [&](const StoredLayerEntry& entry) {
    const double byte_count = entry.layer->info.live_bytes + entry.layer->info.history_bytes;
    return !is_final(byte_count, limits) ||
           !is_final(entry.layer->get_share(range) * byte_count, limits);
  });
  return static_cast<double>(count) / limits.max_layer_count;
}

}  // namespace pagestore::storage
