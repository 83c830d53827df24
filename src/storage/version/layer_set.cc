#include "storage/version/layer_set.h"

#include <algorithm>

namespace pagestore::storage {
namespace {

Task<Result<LayerPtr>> open_layer(StorageContext& context, LayerInfo info, LayerSetPtr previous) {
  const std::shared_ptr<Layer> layer = make_unopened_layer(context, std::move(info));
  for (const StoredLayerEntry& entry : previous->layers) {
    if (entry.layer->info.get_name() == layer->info.get_name()) co_return entry.layer;
  }
  if (!layer->info.barrier_file) {
    layer->barriers = std::make_shared<BarrierSet>();
    co_return layer;
  }
  CO_ASSIGN_OR_RETURN(
      const Buffer bytes,
      co_await context.disk_cache.read_block(*layer->files.back(), layer->info.barrier_file->root));
  CO_ASSIGN_OR_RETURN(layer->barriers, co_await run_offloaded(context.runtime, [bytes] {
                        return decode_barriers(bytes);
                      }));
  co_return layer;
}

}  // namespace

Result<std::shared_ptr<const BarrierSet>> decode_barriers(const Buffer& bytes) {
  ASSIGN_OR_RETURN(const auto barriers, decode<std::vector<Barrier>>(bytes));
  auto set = std::make_shared<BarrierSet>();
  for (const Barrier& barrier : barriers) set->add(barrier);
  return set;
}

std::shared_ptr<Layer> make_unopened_layer(StorageContext& context, LayerInfo info) {
  auto layer = std::make_shared<Layer>(Layer{std::move(info)});
  layer->info.visit_files([&](const FileInfo& file) {
    layer->files.push_back(context.disk_cache.get_file(file.name, file.byte_count));
  });
  return layer;
}

std::optional<Barrier> LayerSet::find_barrier(const PageKey& key, Lsn after_lsn, Lsn lsn) const {
  std::optional<Barrier> newest;
  visit_barrier_sets([&](const BarrierSet& barriers) {
    if (!barriers.is_empty()) barriers.find_newest(key, after_lsn, lsn, newest);
  });
  return newest;
}

std::vector<Barrier> LayerSet::get_copies(Lsn lsn) const {
  std::vector<Barrier> copies;
  visit_barrier_sets([&](const BarrierSet& barriers) {
    for (const Barrier& copy : barriers.get_copies()) {
      if (copy.lsn <= lsn) copies.push_back(copy);
    }
  });
  std::sort(copies.begin(), copies.end(),
            [](const Barrier& left, const Barrier& right) { return left.lsn < right.lsn; });
  return copies;
}

bool LayerSet::is_materialized(const Barrier& copy, Lsn lsn) const {
  return copy.lsn < oldest_lsn ||
         std::ranges::any_of(
             materialized_copies,
             [&](const MaterializedCopy& materialized) {
               return materialized.copy_lsn == copy.lsn && materialized.image_lsn <= lsn;
             });
}

LayerSetPtr copy_without_memory_layers(const LayerSet& layers) {
  auto copy = std::make_shared<LayerSet>(layers);
  copy->memory_layers.clear();
  copy->omits_memory_layers = true;
  return copy;
}

Task<Result<LayerSet>> load_layer_set(StorageContext& context, ManifestPointer pointer,
                                      LayerSetPtr previous) {
  CO_ASSIGN_OR_RETURN(Manifest manifest,
                      co_await load_manifest(context.runtime, context.object_store, pointer));
  co_return co_await open_layer_set(context, std::move(manifest), std::move(previous));
}

Task<Result<LayerSet>> open_layer_set(StorageContext& context, Manifest manifest,
                                      LayerSetPtr previous) {
  std::vector<Task<Result<LayerPtr>>> tasks;
  tasks.reserve(manifest.layers.size());
  for (LayerInfo& info : manifest.layers) {
    tasks.push_back(open_layer(context, std::move(info), previous));
  }
  LayerSet set{.is_loaded = true,
               .oldest_lsn = manifest.oldest_lsn,
               .materialized_copies = std::move(manifest.materialized_copies),
               .quarantine = share_quarantine(std::move(manifest.quarantine))};
  for (Result<LayerPtr>& layer : co_await wait_for_all(context.runtime, std::move(tasks))) {
    if (!layer) co_return Failure(layer.error());
    set.layers.push_back({std::move(*layer)});
  }
  co_return set;
}

void discard_layer(StorageContext& context, const LayerPtr& layer) {
  if (!layer) return;
  for (const LayerFilePtr& file : layer->files) context.disk_cache.release_file(*file, true);
}

Manifest make_manifest(const LayerSet& layers) {
  Manifest manifest{.oldest_lsn = layers.oldest_lsn,
                    .materialized_copies = layers.materialized_copies,
                    .quarantine = copy_quarantine(layers.quarantine)};
  for (const StoredLayerEntry& entry : layers.layers) manifest.layers.push_back(entry.layer->info);
  return manifest;
}

}  // namespace pagestore::storage
