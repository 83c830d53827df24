// Immutable snapshots of the layers of one shard.
#pragma once

#include <algorithm>
#include <ranges>

#include "storage/cache/cache_context.h"
#include "storage/format/manifest.h"
#include "storage/version/memory_layer.h"

namespace pagestore::storage {

struct Layer {
  LayerInfo info;
  std::vector<LayerFilePtr> files;  // In the order of info.visit_files.
  std::shared_ptr<const BarrierSet> barriers;
  bool is_summary = false;  // See SummaryInfo.
  // What reads have spent because the newer layers are not merged into this one, as the bytes that
  // a merge could have rewritten at the same cost.
  mutable uint64_t merge_savings_bytes = 0;
  // The lookups of its blocks of deltas, and CacheContext::page_use_count at the first of them.
  mutable uint64_t delta_lookup_count = 0;
  mutable uint64_t first_page_use_count = 0;

  [[nodiscard]] bool is_damaged() const {
    return std::ranges::any_of(files,
                               [](const auto& file) { return file->get_damage() != nullptr; });
  }
  // Estimates the share of the layer's bytes that belongs to range, a part of info.range.
  [[nodiscard]] double get_share(const HashRange& range) const {
    return (range.last - range.first + 1.0) / (info.range.last - info.range.first + 1.0);
  }
  // Estimates the bytes of the pieces of range, before compression.
  [[nodiscard]] double count_piece_bytes(const HashRange& range) const {
    return get_share(range) * static_cast<double>(info.live_bytes + info.history_bytes);
  }
};

using LayerPtr = std::shared_ptr<const Layer>;

// A layer that overlaps an adopted manifest has that manifest's LSN as its covered_lsn, and its
// pieces and images up to there are ignored.
struct MemoryLayerEntry {
  std::shared_ptr<MemoryLayer> layer;
  Lsn covered_lsn;
};

struct StoredLayerEntry {
  LayerPtr layer;
  Lsn covered_lsn;
  // Written outside a writer term, or in one that ended before its publication. Its objects are
  // absent or may be collected, so it must be rewritten from the local files before it can be
  // published.
  bool is_orphan = false;
  // The summaries whose last covered layer is this one, in ascending order of layer_count.
  std::vector<StoredLayerEntry> summaries;
  size_t layer_count = 1;  // In such a summary, the number of layers that it covers.

  // Returns true if the layer can hold a piece in (after_lsn, lsn].
  [[nodiscard]] bool overlaps(Lsn after_lsn, Lsn lsn) const {
    return layer->info.max_lsn > after_lsn && layer->info.min_lsn <= lsn && covered_lsn < lsn;
  }
  // The same for the keys of one class.
  [[nodiscard]] bool overlaps(KeyClass key_class, Lsn after_lsn, Lsn lsn) const {
    return overlaps(after_lsn, lsn) &&
           (key_class != KeyClass::kPage || *layer->info.min_page_lsn <= lsn);
  }
};

// The fewest layers and summaries that have what a read of a page at lsn needs of `layers`, newest
// first. Each step costs the same, however many layers it covers.
class LayerSelection : public std::ranges::view_interface<LayerSelection> {
 public:
  class Iterator {
   public:
    using value_type = StoredLayerEntry;
    using difference_type = ptrdiff_t;

    Iterator() = default;
    Iterator(std::span<const StoredLayerEntry> layers, Lsn lsn) : layers_(layers), lsn_(lsn) {}

    const StoredLayerEntry& operator*() const {
      const StoredLayerEntry& last = layers_.back();
      for (const StoredLayerEntry& summary : std::views::reverse(last.summaries)) {
        if (summary.layer_count <= layers_.size() && summary.layer->info.max_lsn <= lsn_)
          return summary;
      }
      return last;
    }
    Iterator& operator++() {
      layers_ = layers_.first(layers_.size() - (**this).layer_count);
      return *this;
    }
    Iterator operator++(int) { return std::exchange(*this, std::next(*this)); }
    bool operator==(const Iterator& other) const { return layers_.size() == other.layers_.size(); }

   private:
    std::span<const StoredLayerEntry> layers_;
    Lsn lsn_;
  };

  LayerSelection(std::span<const StoredLayerEntry> layers, Lsn lsn) : first_(layers, lsn) {}

  [[nodiscard]] Iterator begin() const { return first_; }
  [[nodiscard]] static Iterator end() { return {}; }

 private:
  Iterator first_;
};

struct CopySource {
  PageKey key;
  Lsn lsn;
  Lsn history_start_lsn;
};

struct LayerSet {
  // Both oldest first. Only the last in-memory layer can still receive pieces. They have every
  // retained version without their summaries, so code that ignores those is slow but correct.
  std::vector<StoredLayerEntry> layers;
  std::vector<MemoryLayerEntry> memory_layers;
  // If false, layers and the following fields lack the content of the published manifest.
  bool is_loaded = false;
  // memory_layers has been cleared. Only read_dependent_value accepts this.
  bool omits_memory_layers = false;
  Lsn oldest_lsn;
  std::vector<MaterializedCopy> materialized_copies;
  QuarantinePtr quarantine;
  // That of the manifest that was last loaded or prepared. The Verifier has the current one.
  Lsn verified_lsn;
  std::vector<DirectoryCopy> expired_copies;
  QuarantinePtr released_failures;

  // Returns the stored layers from which to read keys of key_class at lsn or above. All steps of
  // one read use the same selection: a summary can have a version that retention has dropped
  // elsewhere.
  [[nodiscard]] LayerSelection select_layers(KeyClass key_class, Lsn lsn) const {
    return {layers, key_class == KeyClass::kPage ? lsn : kMaxLsn};
  }
  // Returns those for the last LSN. They have all barriers, and all versions outside kPage.
  [[nodiscard]] LayerSelection select_live_layers() const { return {layers, kMaxLsn}; }
  // Calls visit(const StoredLayerEntry&) for each stored layer and each summary.
  template <typename Visitor>
  void visit_layers_and_summaries(Visitor visit) const {
    for (const StoredLayerEntry& entry : layers) {
      visit(entry);
      for (const StoredLayerEntry& summary : entry.summaries) visit(summary);
    }
  }
  // Retention prepares only verified LSNs, and publishes prepared_lsn without a new manifest.
  [[nodiscard]] Lsn get_verified_lsn(Lsn prepared_lsn) const {
    return std::max({verified_lsn, prepared_lsn, oldest_lsn});
  }
  // As Quarantine::check_history, for key and for each key from which value has been copied.
  Status check_value(const PageKey& key, Lsn lsn, const Value& value) const {
    return quarantine ? check_value_and_sources(key, lsn, value) : Status();
  }
  // Returns the versions from which value, a state of key, has been copied, the nearest first.
  [[nodiscard]] std::vector<CopySource> list_copy_sources(PageKey key, const Value& value) const;
  // The same for any value of key at lsn, as if no image had replaced a copied page.
  [[nodiscard]] std::vector<CopySource> list_possible_sources(PageKey key, Lsn lsn) const;
  // Returns true if the directory of key has been copied at an LSN from first_lsn to last_lsn.
  [[nodiscard]] bool is_copy_source(const PageKey& key, Lsn first_lsn, Lsn last_lsn) const;
  // Calls visit(const BarrierSet&) for each live layer and in-memory layer.
  template <typename Visitor>
  void visit_barrier_sets(Visitor visit) const {
    for (const StoredLayerEntry& entry : select_live_layers()) visit(*entry.layer->barriers);
    for (const MemoryLayerEntry& entry : memory_layers) visit(entry.layer->get_barriers());
  }
  // Returns the last barrier in (after_lsn, lsn] that covers key.
  Result<std::optional<Barrier>> find_barrier(const PageKey& key, Lsn after_lsn, Lsn lsn) const;
  // Returns true if find_barrier finds one or fails.
  [[nodiscard]] bool may_have_barrier(const PageKey& key, Lsn after_lsn, Lsn lsn) const {
    const Result<std::optional<Barrier>> barrier = find_barrier(key, after_lsn, lsn);
    return !barrier || barrier->has_value();
  }
  // Returns the copy barriers up to lsn, in ascending order of LSN.
  [[nodiscard]] std::vector<Barrier> get_copies(Lsn lsn) const;
  // Returns true if no read at lsn, which is at least oldest_lsn, needs the source of copy.
  [[nodiscard]] bool is_materialized(const Barrier& copy, Lsn lsn) const;

 private:
  Status check_value_and_sources(const PageKey& key, Lsn lsn, const Value& value) const;
};

using LayerSetPtr = std::shared_ptr<const LayerSet>;

[[nodiscard]] LayerSetPtr copy_without_memory_layers(const LayerSet& layers);

// Returns the layers of the manifest that pointer names, without in-memory layers. Those that
// `previous` has too are shared with it.
Task<Result<LayerSet>> load_layer_set(CacheContext& context, ManifestPointer pointer,
                                      LayerSetPtr previous);

Task<Result<LayerSet>> open_layer_set(CacheContext& context, Manifest manifest,
                                      LayerSetPtr previous);
// Returns a layer without its barriers.
[[nodiscard]] std::shared_ptr<Layer> make_unopened_layer(CacheContext& context, LayerInfo info,
                                                         bool is_summary = false);
// Omits the barriers above last_visible_lsn.
Result<std::shared_ptr<const BarrierSet>> decode_barriers(const Buffer& bytes,
                                                          Lsn last_visible_lsn);

// Releases the local files of a layer, which may be null, that will not be installed.
void discard_layer(CacheContext& context, const LayerPtr& layer);

[[nodiscard]] Manifest make_manifest(const LayerSet& layers);

}  // namespace pagestore::storage
