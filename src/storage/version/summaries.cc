#include "storage/version/summaries.h"

namespace pagestore::storage {
namespace {

// Returns the number of layers and summaries that a read would use in place of summary.
ptrdiff_t count_replaced_layers(const LayerSet& layers, const Summary& summary) {
  const auto covered =
      std::span(layers.layers).first(summary.end_index).subspan(summary.begin_index);
  const StoredLayerEntry* newest = &covered.back();
  for (const StoredLayerEntry& candidate : covered.back().summaries) {
    if (candidate.layer_count < covered.size()) newest = &candidate;
  }
  return 1 + std::ranges::distance(
                 LayerSelection(covered.first(covered.size() - newest->layer_count), kMaxLsn));
}

// Makes the sizes of layers from before and after a split comparable.
double get_hash_density(const Layer& layer, uint64_t byte_count) {
  return static_cast<double>(byte_count) / (layer.info.range.last - layer.info.range.first + 1.0);
}

// Returns the end of the narrowest summary around summary, or 0 if that is live.
size_t find_parent_end(std::span<const Summary> summaries, const Summary& summary) {
  // They are in ascending order of end_index.
  const auto parent = std::ranges::find_if(summaries, [&](const Summary& other) {
    return other.layer != summary.layer && other.begin_index <= summary.begin_index &&
           other.end_index >= summary.end_index;
  });
  return parent != summaries.end() ? parent->end_index : 0;
}

// Removes the superseded summary that saves reads at old LSNs the fewest layers for each of its
// bytes, if it saves none or all of them together are larger than the history in the layers.
bool remove_least_useful_summary(LayerSet& layers) {
  std::vector<double> history_offsets{0};  // The bytes before each layer.
  for (const StoredLayerEntry& entry : layers.layers) {
    history_offsets.push_back(history_offsets.back() +
                              get_hash_density(*entry.layer, entry.layer->info.history_bytes));
  }
  std::vector<Summary> summaries = list_summaries(layers);
  double superseded_bytes = 0;
  double min_benefit = std::numeric_limits<double>::infinity();
  auto least_useful = summaries.end();
  for (auto summary = summaries.begin(); summary != summaries.end(); ++summary) {
    const size_t parent_end = find_parent_end(summaries, *summary);
    if (parent_end == 0) continue;
    const double byte_count = get_hash_density(
        *summary->layer, summary->layer->info.live_bytes + summary->layer->info.history_bytes + 1);
    superseded_bytes += byte_count;
    // Only the reads between the two ends select it.
    const double benefit = static_cast<double>(count_replaced_layers(layers, *summary) - 1) *
                           (history_offsets[parent_end] - history_offsets[summary->end_index]) /
                           byte_count;
    if (benefit >= min_benefit) continue;
    min_benefit = benefit;
    least_useful = summary;
  }
  if (min_benefit > 0 && superseded_bytes <= history_offsets.back()) return false;
  summaries.erase(least_useful);
  set_summaries(layers, std::move(summaries));
  return true;
}

}  // namespace

std::vector<Summary> list_summaries(const LayerSet& layers) {
  std::vector<Summary> summaries;
  for (size_t end_index = 1; end_index <= layers.layers.size(); ++end_index) {
    for (const StoredLayerEntry& summary : layers.layers[end_index - 1].summaries) {
      summaries.push_back({summary.layer, end_index - summary.layer_count, end_index});
    }
  }
  return summaries;
}

void set_summaries(LayerSet& layers, std::vector<Summary> summaries) {
  for (StoredLayerEntry& entry : layers.layers) entry.summaries.clear();
  std::ranges::sort(summaries, std::greater(), &Summary::begin_index);
  for (auto& [layer, begin_index, end_index] : summaries) {
    CHECK(layer->is_summary && begin_index < end_index && end_index <= layers.layers.size() &&
              !layers.layers[end_index - 1].is_orphan,
          "begin_index={} end_index={} layer_count={}", begin_index, end_index,
          layers.layers.size());
    layers.layers[end_index - 1].summaries.push_back(
        {.layer = std::move(layer), .layer_count = end_index - begin_index});
  }
}

LayerSetPtr copy_without_summaries(const LayerSet& layers) {
  auto copy = std::make_shared<LayerSet>(layers);
  set_summaries(*copy, {});
  return copy;
}

void add_summary(LayerSet& layers, const Summary& summary) {
  std::vector<Summary> summaries = list_summaries(layers);
  summaries.push_back(summary);
  set_summaries(layers, std::move(summaries));
  while (remove_least_useful_summary(layers)) {
  }
}

void replace_layers(LayerSet& layers, size_t begin_index, size_t end_index, StoredLayerEntry output,
                    bool keeps_summaries) {
  const size_t input_count = end_index - begin_index;
  const size_t removed_count = input_count - (output.layer ? 1 : 0);
  std::vector<Summary> summaries;
  for (Summary& summary : list_summaries(layers)) {
    const bool contains_inputs = summary.begin_index <= begin_index &&
                                 summary.end_index >= end_index &&
                                 summary.end_index - summary.begin_index > input_count;
    if (summary.begin_index >= end_index) {
      summary.begin_index -= removed_count;
      summary.end_index -= removed_count;
    } else if (contains_inputs && keeps_summaries) {
      summary.end_index -= removed_count;
    } else if (summary.end_index > begin_index) {
      continue;
    }
    summaries.push_back(std::move(summary));
  }
  std::vector<StoredLayerEntry>& entries = layers.layers;
  const auto cursor = entries.erase(entries.begin() + begin_index, entries.begin() + end_index);
  if (output.layer) entries.insert(cursor, std::move(output));
  set_summaries(layers, std::move(summaries));
}

}  // namespace pagestore::storage
