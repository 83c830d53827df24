#include "storage/version/summaries.h"

namespace pagestore::storage {
namespace {

// A superseded summary takes about as much space as it replaces, so it must replace this many
// layers.
constexpr ptrdiff_t kMinReplacedLayerCount = 4;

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
  const auto covered =
      std::span(layers.layers).first(summary.end_index).subspan(summary.begin_index);
  const LayerSelection sources(covered, kMaxLsn);
  std::vector<Summary> summaries = list_summaries(layers);
  std::erase_if(summaries, [&](const Summary& other) {
    return std::ranges::count(sources, other.layer, &StoredLayerEntry::layer) > 0 &&
           count_replaced_layers(layers, other) < kMinReplacedLayerCount;
  });
  summaries.push_back(summary);
  set_summaries(layers, std::move(summaries));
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
