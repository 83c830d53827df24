#include "storage/version/layer_set.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "runtime/concurrency.h"
#include "storage/version/summaries.h"

namespace pagestore::storage {
namespace {

using LayersByName = absl::flat_hash_map<std::string_view, LayerPtr>;

Task<Result<LayerPtr>> open_layer(CacheContext& context, std::shared_ptr<Layer> layer,
                                  const LayersByName& open_layers) {
  if (const auto entry = open_layers.find(layer->info.get_name());
      entry != open_layers.end() && !entry->second->barriers->has_lost_segment()) {
    co_return entry->second;
  }
  if (!layer->info.barrier_file) {
    layer->barriers = std::make_shared<BarrierSet>();
    co_return layer;
  }
  // After a restart, all shards load their barrier files at once.
  constexpr size_t kMinLargeFileBytes = 64 * kKiB;
  constexpr size_t kMinExclusiveFileBytes = 2 * kMiB;
  std::optional<Semaphore::Permit> exclusive_permit;
  if (layer->info.barrier_file->byte_count >= kMinExclusiveFileBytes) {
    exclusive_permit.emplace(co_await context.exclusive_barrier_file_mutex.acquire());
  }
  std::optional<Semaphore::Permit> permit;
  if (layer->info.barrier_file->byte_count >= kMinLargeFileBytes) {
    permit.emplace(co_await context.large_barrier_file_permits.acquire());
  }
  CO_ASSIGN_OR_RETURN(
      const Buffer bytes,
      co_await context.disk_cache.read_block(*layer->files.back(), layer->info.barrier_file->root));
  CO_ASSIGN_OR_RETURN(
      layer->barriers,
      co_await run_offloaded(context.runtime, [bytes, lsn = layer->info.get_last_visible_lsn()] {
        return decode_barriers(bytes, lsn);
      }));
  co_return layer;
}

// Returns the last copy that satisfies is_selected, with or without a remaining barrier.
template <typename Predicate>
std::optional<DirectoryCopy> find_last_copy(const LayerSet& layers, Predicate is_selected) {
  std::optional<DirectoryCopy> last;
  const auto visit_copy = [&](const DirectoryCopy& copy) {
    if (is_selected(copy) && (!last || copy.lsn > last->lsn)) last = copy;
  };
  std::ranges::for_each(layers.expired_copies, visit_copy);
  layers.visit_barrier_sets([&](const BarrierSet& barriers) {
    for (const Barrier& copy : barriers.get_copies()) {
      visit_copy({copy.source, copy.key.relation.directory, copy.lsn});
    }
  });
  return last;
}

}  // namespace

Result<std::shared_ptr<const BarrierSet>> decode_barriers(const Buffer& bytes,
                                                          Lsn last_visible_lsn) {
  // The encoded std::vector is not built, since it would have three times the size.
  ByteReader reader(bytes);
  BarrierSet::Builder builder;
  for (uint64_t count = reader.read_element_count(); count > 0; --count) {
    Barrier barrier;
    codec_internal::read_value(reader, bytes, barrier);
    if (reader.has_failed()) break;
    if (barrier.lsn <= last_visible_lsn) builder.add_barrier(barrier);
  }
  if (reader.is_at_end() && !reader.has_failed()) return builder.finish_set();
  return make_error(ErrorCode::kCorruption, "barrier file of byte_count={} is malformed",
                    bytes.size());
}

std::shared_ptr<Layer> make_unopened_layer(CacheContext& context, LayerInfo info, bool is_summary) {
  auto layer = std::make_shared<Layer>(Layer{.info = std::move(info), .is_summary = is_summary});
  layer->info.visit_files([&](const FileInfo& file) {
    layer->files.push_back(context.disk_cache.get_file(file.name, file.byte_count));
    if (is_summary) layer->files.back()->mark_as_summary();
  });
  return layer;
}

Result<std::optional<Barrier>> LayerSet::find_barrier(const PageKey& key, Lsn after_lsn,
                                                      Lsn lsn) const {
  std::optional<Barrier> newest;
  Status status;
  visit_barrier_sets([&](const BarrierSet& barriers) {
    if (!barriers.is_empty() && status) status = barriers.find_newest(key, after_lsn, lsn, newest);
  });
  RETURN_IF_ERROR(status);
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

std::vector<CopySource> LayerSet::list_copy_sources(PageKey key, const Value& value) const {
  const auto find_copy = [&](Lsn after_lsn, Lsn lsn) {
    return find_last_copy(*this, [&](const DirectoryCopy& copy) {
      return copy.destination == key.relation.directory && after_lsn < copy.lsn && copy.lsn <= lsn;
    });
  };
  // An image in a layer of version 3 or lower has no source_start_lsn.
  const Lsn start_lsn = std::min(value.source_start_lsn, value.history_start_lsn);
  std::vector<CopySource> sources;
  for (auto copy = find_copy(value.history_start_lsn, value.history_start_lsn + 1); copy;) {
    const Lsn lsn = copy->lsn;
    key.relation.directory = copy->source;
    copy = find_copy(start_lsn, lsn - 1);
    sources.push_back({key, lsn, copy ? copy->lsn - 1 : start_lsn});
  }
  return sources;
}

std::vector<CopySource> LayerSet::list_possible_sources(PageKey key, Lsn lsn) const {
  const auto is_selected = [&](const DirectoryCopy& copy) {
    return copy.destination == key.relation.directory && copy.lsn <= lsn;
  };
  std::vector<CopySource> sources;
  while (const auto copy = find_last_copy(*this, is_selected)) {
    key.relation.directory = copy->source;
    lsn = copy->lsn - 1;
    sources.push_back({key, copy->lsn});
  }
  return sources;
}

bool LayerSet::is_copy_source(const PageKey& key, Lsn first_lsn, Lsn last_lsn) const {
  const auto is_selected = [&](const DirectoryCopy& copy) {
    return copy.source == key.relation.directory && first_lsn <= copy.lsn && copy.lsn <= last_lsn;
  };
  return find_last_copy(*this, is_selected).has_value();
}

Status LayerSet::check_value_and_sources(const PageKey& key, Lsn lsn, const Value& value) const {
  RETURN_IF_ERROR(quarantine->check_history(key, lsn, value.history_start_lsn));
  for (const CopySource& source : list_copy_sources(key, value)) {
    RETURN_IF_ERROR(quarantine->check_history(source.key, source.lsn, source.history_start_lsn));
  }
  return {};
}

bool LayerSet::is_materialized(const Barrier& copy, Lsn lsn) const {
  return copy.lsn < oldest_lsn ||
         std::ranges::any_of(
             std::ranges::equal_range(materialized_copies, copy.lsn, {},
                                      &MaterializedCopy::copy_lsn),
             [&](const MaterializedCopy& materialized) { return materialized.image_lsn <= lsn; });
}

LayerSetPtr copy_without_memory_layers(const LayerSet& layers) {
  auto copy = std::make_shared<LayerSet>(layers);
  copy->memory_layers.clear();
  copy->omits_memory_layers = true;
  return copy;
}

Task<Result<LayerSet>> load_layer_set(CacheContext& context, ManifestPointer pointer,
                                      LayerSetPtr previous) {
  CO_ASSIGN_OR_RETURN(Manifest manifest,
                      co_await load_manifest(context.runtime, context.object_store, pointer));
  co_return co_await open_layer_set(context, std::move(manifest), std::move(previous));
}

Task<Result<LayerSet>> open_layer_set(CacheContext& context, Manifest manifest,
                                      LayerSetPtr previous) {
  LayersByName open_layers;
  if (previous) {
    previous->visit_layers_and_summaries([&](const StoredLayerEntry& entry) {
      open_layers[entry.layer->info.get_name()] = entry.layer;
    });
  }
  std::vector<Task<Result<LayerPtr>>> tasks;
  tasks.reserve(manifest.layers.size() + manifest.summaries->size());
  for (LayerInfo& info : manifest.layers) {
    tasks.push_back(
        open_layer(context, make_unopened_layer(context, std::move(info)), open_layers));
  }
  std::vector<Summary> summaries;
  for (auto& [info, begin_index, end_index] : *manifest.summaries) {
    const auto layer = make_unopened_layer(context, std::move(info), /*is_summary=*/true);
    summaries.push_back({layer, begin_index, end_index});
    tasks.push_back(open_layer(context, layer, open_layers));
  }
  std::ranges::sort(manifest.materialized_copies, {}, &MaterializedCopy::copy_lsn);
  LayerSet set{.is_loaded = true,
               .oldest_lsn = manifest.oldest_lsn,
               .materialized_copies = std::move(manifest.materialized_copies),
               .quarantine = share_quarantine(std::move(manifest.quarantine)),
               .verified_lsn = manifest.verified_lsn,
               .expired_copies = std::move(manifest.expired_copies),
               .released_failures = share_quarantine(std::move(manifest.released_failures))};
  std::vector<Result<LayerPtr>> results = co_await wait_for_all(context.runtime, std::move(tasks));
  for (Result<LayerPtr>& layer : std::span(results).first(manifest.layers.size())) {
    if (!layer) co_return Failure(layer.error());
    for (const LayerFilePtr& file : (*layer)->files) {
      const auto damage =
          std::ranges::find(manifest.damaged_files, file->get_name(), &DamagedFile::name);
      if (damage == manifest.damaged_files.end()) continue;
      context.disk_cache.restore_damage(*file, damage->cause, damage->elapsed_ms * 1ms);
    }
    set.layers.push_back({std::move(*layer)});
  }
  for (size_t index = manifest.layers.size(); Summary & summary : summaries) {
    const Result<LayerPtr>& layer = results[index++];
    if (!layer && !summary.layer->is_damaged()) co_return Failure(layer.error());
    summary.layer = summary.layer->is_damaged() ? nullptr : *layer;
  }
  std::erase_if(summaries, [](const Summary& summary) { return !summary.layer; });
  set_summaries(set, std::move(summaries));
  co_return set;
}

void discard_layer(CacheContext& context, const LayerPtr& layer) {
  if (!layer) return;
  for (const LayerFilePtr& file : layer->files) context.disk_cache.release_file(*file, true);
}

Manifest make_manifest(const LayerSet& layers) {
  Manifest manifest{.oldest_lsn = layers.oldest_lsn,
                    .materialized_copies = layers.materialized_copies,
                    .quarantine = copy_quarantine(layers.quarantine),
                    .verified_lsn = layers.verified_lsn,
                    .expired_copies = layers.expired_copies,
                    .released_failures = copy_quarantine(layers.released_failures)};
  for (const StoredLayerEntry& entry : layers.layers) manifest.layers.push_back(entry.layer->info);
  for (const auto& [layer, begin_index, end_index] : list_summaries(layers)) {
    manifest.summaries->push_back({layer->info, begin_index, end_index});
  }
  return manifest;
}

}  // namespace pagestore::storage
