// Edits of the summary layers of a LayerSet. README.md has their invariants.
#pragma once

#include "storage/version/layer_set.h"

namespace pagestore::storage {

// As SummaryInfo, with indexes into LayerSet::layers.
struct Summary {
  LayerPtr layer;
  size_t begin_index = 0;
  size_t end_index = 0;
};

[[nodiscard]] std::vector<Summary> list_summaries(const LayerSet& layers);
void set_summaries(LayerSet& layers, std::vector<Summary> summaries);
[[nodiscard]] LayerSetPtr copy_without_summaries(const LayerSet& layers);

// Adds summary. Then removes superseded summaries, which only reads at old LSNs use, until they are
// no larger than the history in the layers.
void add_summary(LayerSet& layers, const Summary& summary);

// Replaces the layers from begin_index up to, but excluding, end_index by output, which may be
// null. Removes the summaries that cover any of them. With keeps_summaries, those stay that cover
// them all and at least one more.
void replace_layers(LayerSet& layers, size_t begin_index, size_t end_index, StoredLayerEntry output,
                    bool keeps_summaries);

// Returns true if a read of the summary's files or barriers has failed for good.
[[nodiscard]] inline bool is_unreadable(const Summary& summary) {
  return summary.layer->is_damaged() || summary.layer->barriers->has_lost_segment();
}

}  // namespace pagestore::storage
