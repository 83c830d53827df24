#include "storage/compaction/merge_planner.h"

#include "storage/read/layer_reader.h"
#include "storage/version/summaries.h"

namespace pagestore::storage {
namespace {

// The fixed cost of a merge, in device reads: two objects and an etcd transaction.
constexpr double kReadsPerPublication = 256;
constexpr size_t kMaxWindowLength = 32;

// Returns the newest, and then longest, window whose merge costs less than reads have spent on its
// layers being separate.
std::optional<MergeWindow> choose_read_window(std::span<const LayerStatistics> layers) {
  std::optional<MergeWindow> window;
  for (size_t index = layers.size(); index > 0 && !window;) {
    const size_t end_index = index--;
    if (!layers[index].is_available) continue;
    double balance_bytes =
        -layers[index].get_byte_count() - kReadsPerPublication * kDeviceReadCostBytes;
    while (index > 0 && layers[index - 1].is_available && end_index - index < kMaxWindowLength) {
      const LayerStatistics& layer = layers[--index];
      balance_bytes += layer.merge_savings_bytes - layer.get_byte_count();
      if (balance_bytes > 0) window = {index, end_index};
    }
  }
  return window;
}

// Returns the available prefix if the history in its later layers is as large as its first, the
// base. That bounds the size of the live layers where reads pay for no merge, as with full-page
// images.
std::optional<MergeWindow> choose_base_window(std::span<const LayerStatistics> layers,
                                              const MergeLimits& limits) {
  double later_bytes = 0;
  double expired_bytes = 0;
  size_t end_index = 0;
  for (; end_index < layers.size() && layers[end_index].is_available; ++end_index) {
    if (end_index == 0) continue;
    later_bytes += layers[end_index].history_bytes;
    expired_bytes += layers[end_index].expired_bytes;
  }
  // Retention is about to rewrite the base anyway if most of the later bytes have expired.
  if (end_index < limits.fanout || later_bytes <= limits.max_plain_bytes ||
      later_bytes < layers.front().get_byte_count() || 2 * expired_bytes > later_bytes) {
    return std::nullopt;
  }
  return MergeWindow{0, end_index};
}

// Returns the covered layers whose merge removes the most layers for each byte. No summary starts
// or ends between them, and a live summary covers more than them, so recent reads are unaffected.
std::optional<Compaction> choose_covered_window(const LayerSet& layers,
                                                std::span<const LayerStatistics> statistics,
                                                const MergeLimits& limits) {
  // Each flush lists all layers. By default, no merge rewrites covered ones below about 1 TB.
  const size_t max_count = limits.max_layer_count * std::max<size_t>(8, limits.max_layer_count);
  if (statistics.size() <= max_count) return std::nullopt;
  std::vector<bool> is_boundary(statistics.size() + 1);
  for (const Summary& summary : list_summaries(layers)) {
    is_boundary[summary.begin_index] = is_boundary[summary.end_index] = true;
  }
  std::optional<Compaction> best;
  double min_cost_bytes = std::numeric_limits<double>::infinity();
  size_t index = statistics.size();
  for (const StoredLayerEntry& live : layers.select_live_layers()) {
    Compaction candidate{{index, index}};
    bool is_available = true;
    for (const size_t begin_index = index - live.layer_count; index > begin_index;) {
      candidate.window.begin_index = --index;
      candidate.byte_count += statistics[index].get_byte_count();
      is_available &= statistics[index].is_available;
      if (!is_boundary[index]) continue;
      const size_t length = candidate.window.end_index - index;
      if (is_available && length > 1 && length < live.layer_count &&
          candidate.byte_count <= limits.max_merge_bytes &&
          candidate.byte_count / (length - 1) < min_cost_bytes) {
        min_cost_bytes = candidate.byte_count / (length - 1);
        best = candidate;
      }
      candidate = {{index, index}};
      is_available = true;
    }
  }
  if (best) best->speeds_up_reads = false;
  return best;
}

// A LayerSelection, oldest first.
class SelectedLayers {
 public:
  SelectedLayers(const LayerSet& layers, std::span<const LayerStatistics> statistics, Lsn lsn) {
    for (const StoredLayerEntry& entry : LayerSelection(layers.layers, lsn))
      entries_.push_back(&entry);
    std::ranges::reverse(entries_);
    for (const StoredLayerEntry* const entry : entries_) {
      totals_.push_back(add_statistics(statistics.subspan(boundaries_.back(), entry->layer_count)));
      boundaries_.push_back(boundaries_.back() + entry->layer_count);
    }
  }

  // Describes each summary by the layers that it covers.
  [[nodiscard]] const std::vector<LayerStatistics>& get_totals() const { return totals_; }

  // Describes each summary by its own pieces.
  [[nodiscard]] std::vector<LayerStatistics> measure_sources(HashRange range) const {
    std::vector<LayerStatistics> sources = totals_;
    for (size_t index = 0; index < sources.size(); ++index) {
      const Layer& layer = *entries_[index]->layer;
      if (!layer.is_summary) continue;
      const LayerStatistics& total = totals_[index];
      const double byte_count = layer.count_piece_bytes(range);
      sources[index] = {
          .is_available = total.is_available,
          .history_bytes = byte_count,
          .expired_bytes = byte_count * total.expired_bytes / (total.get_byte_count() + 1),
          .merge_savings_bytes = layer.get_share(range) * layer.merge_savings_bytes,
          .end_index = total.end_index};
    }
    return sources;
  }

  // Returns the longest run of layers in window that a plain merge can take, if it has at least
  // kMinRunLength. Otherwise they would stay separate, without images, for all reads at old LSNs.
  [[nodiscard]] std::optional<MergeWindow> find_small_layers(MergeWindow window,
                                                             const MergeLimits& limits) const {
    constexpr size_t kMinRunLength = 3;
    MergeWindow longest;
    for (size_t begin_index = window.begin_index; begin_index < window.end_index; ++begin_index) {
      size_t end_index = begin_index;
      for (double byte_count = 0; end_index < window.end_index; ++end_index) {
        byte_count += totals_[end_index].get_byte_count();
        if (entries_[end_index]->layer->is_summary || byte_count > limits.max_plain_bytes) break;
      }
      if (end_index - begin_index > longest.end_index - longest.begin_index)
        longest = {begin_index, end_index};
    }
    if (longest.end_index - longest.begin_index < kMinRunLength) return std::nullopt;
    return longest;
  }

  [[nodiscard]] Compaction make_compaction(MergeWindow window, HashRange range) const {
    Compaction compaction{{boundaries_[window.begin_index], boundaries_[window.end_index]}};
    for (size_t index = window.begin_index; index < window.end_index; ++index) {
      compaction.byte_count += entries_[index]->layer->count_piece_bytes(range);
      compaction.is_summary |= entries_[index]->layer->is_summary;
    }
    return compaction;
  }

 private:
  static LayerStatistics add_statistics(std::span<const LayerStatistics> layers) {
    LayerStatistics total = layers.back();
    for (const LayerStatistics& layer : layers.first(layers.size() - 1)) {
      total.is_available &= layer.is_available;
      total.live_bytes += layer.live_bytes;
      total.history_bytes += layer.history_bytes;
      total.expired_bytes += layer.expired_bytes;
      total.has_overdue_barrier |= layer.has_overdue_barrier;
    }
    return total;
  }

  std::vector<const StoredLayerEntry*> entries_;
  std::vector<LayerStatistics> totals_;
  std::vector<size_t> boundaries_{0};  // The first index of each in LayerSet::layers, and the end.
};

}  // namespace

std::optional<Compaction> MergePlanner::take_compaction(const LayerSet& layers,
                                                        std::span<const LayerStatistics> statistics,
                                                        HashRange range, Lsn cutoff_lsn,
                                                        const MergeLimits& limits) {
  const SelectedLayers live(layers, statistics, kMaxLsn);
  const std::vector<LayerStatistics> sources = live.measure_sources(range);
  add_credit(sources);
  const SelectedLayers expiring(layers, statistics, cutoff_lsn);
  if (const auto window = choose_retention_window(expiring.get_totals())) {
    Compaction compaction = expiring.make_compaction(*window, range);
    compaction.is_summary = compaction.speeds_up_reads = false;
    credit_bytes_ -= compaction.byte_count;
    return compaction;
  }
  const double initial_credit_bytes = credit_bytes_;
  std::optional<MergeWindow> window = choose_base_window(sources, limits);
  if (!window) window = take_window(sources, limits);
  if (!window) return choose_covered_window(layers, statistics, limits);
  Compaction compaction = live.make_compaction(*window, range);
  // A summary of imported pages would only be a second copy, which no retention removes.
  double history_bytes = 0;
  for (size_t index = window->begin_index; index < window->end_index; ++index) {
    history_bytes += sources[index].history_bytes;
  }
  compaction.is_summary |=
      window->end_index - window->begin_index > 1 && history_bytes > limits.max_plain_bytes;
  if (const auto small_layers = live.find_small_layers(*window, limits);
      small_layers && compaction.is_summary) {
    compaction = live.make_compaction(*small_layers, range);
    credit_bytes_ = initial_credit_bytes - compaction.byte_count;
    return compaction;
  }
  // FSM entries are derived from the whole history of pages.
  for (size_t index = compaction.window.begin_index; index < compaction.window.end_index; ++index) {
    if (layers.layers[index].layer->info.unlisted_fsm_lsn > layers.oldest_lsn)
      compaction.is_summary = false;
  }
  return compaction;
}

void MergePlanner::add_credit(std::span<const LayerStatistics> layers) {
  double total_bytes = 0;
  for (const LayerStatistics& layer : layers) {
    total_bytes += layer.get_byte_count();
    if (layer.end_index <= credited_index_) continue;
    credited_index_ = layer.end_index;
    credit_bytes_ += kMaxRewriteCount * layer.get_byte_count();
  }
  credit_bytes_ = std::min(credit_bytes_, total_bytes);
}

std::optional<MergeWindow> MergePlanner::take_window(std::span<const LayerStatistics> layers,
                                                     const MergeLimits& limits) {
  add_credit(layers);
  std::optional<MergeWindow> window = choose_merge_window(layers, limits);
  if (!window && credit_bytes_ > 0) window = choose_read_window(layers);
  if (!window) return std::nullopt;
  for (size_t index = window->begin_index; index < window->end_index; ++index) {
    credit_bytes_ -= layers[index].get_byte_count();
  }
  return window;
}

}  // namespace pagestore::storage
