#include "storage/store_state.h"

#include <algorithm>

#include "base/log.h"
#include "storage/fsm/dependent_reader.h"
#include "storage/verification/evidence.h"
#include "storage/verification/evidence_scanner.h"
#include "storage/verification/recheck.h"
#include "storage/verification/verifier.h"

namespace pagestore::storage {
namespace {

// Times max_layer_count. A primary with that many layers slows its writer as far as it can.
constexpr size_t kMaxSecondaryOrphanFactor = 4;
constexpr Duration kReingestionPollInterval = 5ms;
// A secondary whose tail does not fit would otherwise read the log again after each manifest.
constexpr Duration kFirstResumeBackoff = 500ms;
constexpr int kMaxRepeatedDropCount = 4;
constexpr Duration kMinUsefulTailLifetime = 3s;
constexpr int kLoadAttemptCount = 4;

template <typename Entry>
bool contains_layer(const std::vector<Entry>& entries, const Entry& entry) {
  return std::ranges::find(entries, entry.layer, &Entry::layer) != entries.end();
}

uint64_t estimate_stored_bytes(const LayerSet& layers, HashRange range) {
  double byte_count = 0;
  for (const StoredLayerEntry& entry : layers.layers) {
    const double share = entry.layer->get_share(range);
    entry.layer->info.visit_files(
        [&](const FileInfo& file) { byte_count += share * file.byte_count; });
  }
  return static_cast<uint64_t>(byte_count);
}

double count_quarantine_entries(const LayerSet& layers) {
  return layers.quarantine ? static_cast<double>(layers.quarantine->get_entry_count()) : 0;
}

Task<Result<ValuePtr>> return_value(ValuePtr value) { co_return value; }

// Like load_layer_set, through the manifest cache.
Task<Result<LayerSet>> load_shard_layers(StoreState& state, ManifestPointer pointer) {
  StorageContext& context = state.context;
  const LayerSetPtr previous = state.get_layers();
  Manifest manifest;
  if (!pointer.object_name.empty()) {
    const ManifestCache::ShardKey shard{state.identity.database_id, state.identity.shard_id};
    CO_ASSIGN_OR_RETURN(const Buffer bytes,
                        co_await context.manifest_cache.read_manifest(shard, pointer));
    CO_ASSIGN_OR_RETURN(manifest, co_await parse_manifest(context.runtime, pointer, bytes));
  }
  co_return co_await open_layer_set(context, std::move(manifest), previous);
}

}  // namespace

StoreState::StoreState(StorageContext& context, const ShardIdentity& identity,
                       ManifestPointer pointer, ShardStoreHost& host, uint64_t store_id)
    : context(context),
      identity(identity),
      host(host),
      versions(std::move(pointer), std::bind_front(&StoreState::on_layers_replaced, this)),
      reader(context, *this, identity.database_id, identity.stripe_size_pages),
      changed(context.runtime),
      store_id_(store_id),
      load_mutex_(context.runtime, 1),
      idle_timer_(context.runtime) {}

StoreState::~StoreState() {
  verifier_.reset();
  context.fsm_resolver.remove_store(store_id_);
  release_layers(*get_layers(), {}, {});
  for (const ReplacedFile& replaced : replaced_files_) {
    context.disk_cache.release_file(*replaced.file, /*is_obsolete=*/false);
  }
  set_buffered_bytes(0);
}

void StoreState::notify_change() {
  changed.notify_all();
  on_change();
}

Verifier& StoreState::get_verifier() {
  if (!verifier_) verifier_ = std::make_unique<Verifier>(*this);
  return *verifier_;
}

void StoreState::quarantine_key(FailedKey failure) {
  failure.last_lsn = std::max(failure.first_lsn, failure.last_lsn);
  const QuarantinePtr quarantine = get_layers()->quarantine;
  if (quarantine && quarantine->includes(failure)) return;
  context.findings.report_damage(FindingTarget::kPage, identity.database_id, to_string(failure.key),
                                 failure.cause);
  versions.add_failure(failure);
  reset_fsm_entries(failure.key, *get_layers());
  notify_change();
}

void StoreState::add_failures(const Quarantine& reported) {
  Quarantine failures = reported.select_failures(identity.range, identity.stripe_size_pages);
  for (const auto& known : {get_layers()->quarantine, get_layers()->released_failures}) {
    if (known) failures.remove_failures(*known);
  }
  if (failures.is_empty()) return;
  for (FailedKey& failure : failures.failed_keys) {
    // A rebuild would take the ingest of the failed version for its repair.
    failure.is_rebuild_attempted = !is_sealed && failure.last_lsn > get_position().lsn;
    // A manifest that is not loaded can have released the failure.
    if (get_layers()->is_loaded) {
      context.findings.report_damage(FindingTarget::kPage, identity.database_id,
                                     to_string(failure.key), failure.cause);
    }
    reset_fsm_entries(failure.key, *get_layers());
  }
  versions.add_failures(failures);
  notify_change();
}

void StoreState::reset_fsm_entries(const PageKey& key, const LayerSet& layers) {
  if (key.fork != Fork::kMain || key.is_size_key()) return;
  context.fsm_resolver.remove_page(store_id_, key);
  const PageKey group = get_slot_group(key, identity.stripe_size_pages);
  for (const MemoryLayerEntry& entry : layers.memory_layers) {
    entry.layer->get_fsm_updates().reset_page(group, key.block);
  }
}

Status StoreState::apply_edit(uint64_t term, const VersionEdit& edit) {
  return finish_edit(versions.apply_edit(term, edit), edit);
}

Status StoreState::apply_orphan_edit(uint32_t generation, const VersionEdit& edit) {
  return finish_edit(versions.apply_orphan_edit(generation, edit), edit);
}

Status StoreState::finish_edit(Status status, const VersionEdit& edit) {
  if (status) {
    notify_change();
  } else {
    discard_layer(context, edit.output);
  }
  return status;
}

bool StoreState::inherit_versions(StoreState& parent) {
  const Quarantine failures = copy_quarantine(parent.get_layers()->quarantine)
                                  .select_failures(identity.range, identity.stripe_size_pages);
  if (!failures.is_empty()) versions.add_failures(failures);
  if (parent.has_lost_layer() || !versions.can_inherit(parent.versions)) return false;
  parent.versions.freeze_active_layer();
  versions.inherit(parent.versions);
  if (parent.verifier_) get_verifier().inherit_ranges(*parent.verifier_);
  for (const MemoryLayerEntry& entry : get_layers()->memory_layers) {
    context.write_buffer.add_layer_holder(*entry.layer);
  }
  reader.inherit_cache(parent.reader);
  context.fsm_resolver.add_child(parent.store_id_, store_id_, identity.range,
                                 identity.stripe_size_pages);
  is_recently_used = true;
  parent.notify_change();
  notify_change();
  return true;
}

// An inherited orphan can have been published, replaced and collected by the parent.
bool StoreState::has_lost_layer() const {
  return std::ranges::any_of(get_layers()->layers, [](const StoredLayerEntry& entry) {
    return (entry.is_orphan && entry.layer->is_damaged()) ||
           entry.layer->barriers->has_lost_segment() ||
           std::ranges::any_of(entry.layer->files, &LayerFile::is_lost);
  });
}

void StoreState::report_repairs(const Layer& replaced, const LayerSet& layers,
                                const std::string& source) {
  for (const LayerFilePtr& file : replaced.files) {
    if (file->get_damage() == nullptr ||
        (layers.quarantine && std::ranges::count(layers.quarantine->lost_ranges, file->get_name(),
                                                 &LostRange::object_name) > 0)) {
      continue;
    }
    context.findings.report_repair(FindingTarget::kStoredLayer, identity.database_id,
                                   file->get_name(), source);
  }
}

void StoreState::check_damage() {
  const std::vector<Summary> removed_summaries = versions.remove_unreadable_summaries();
  for (const Summary& summary : removed_summaries) {
    log_info("summary_layer_removed", {{"database_id", static_cast<uint64_t>(identity.database_id)},
                                       {"shard_id", static_cast<uint64_t>(identity.shard_id)},
                                       {"name", summary.layer->info.get_name()}});
  }
  if (!removed_summaries.empty()) notify_change();
  if (damage.has_damage() ||
      std::ranges::none_of(get_layers()->layers, &Layer::is_damaged, &StoredLayerEntry::layer))
    return;
  damage.report_layer_damage();
  notify_change();
}

std::vector<std::optional<DamageState::RepairFailure>> StoreState::list_repair_failures() const {
  if (!damage.has_damage()) return {};
  if (damage.is_manifest_damaged() || !get_layers()->is_loaded) {
    return {damage.find_failure(get_pointer().object_name)};
  }
  std::vector<std::optional<DamageState::RepairFailure>> failures;
  for (const StoredLayerEntry& entry : get_layers()->layers) {
    if (entry.layer->is_damaged())
      failures.push_back(damage.find_failure(entry.layer->info.get_name()));
  }
  return failures;
}

bool StoreState::has_new_damage() const {
  return std::ranges::any_of(list_repair_failures(), std::logical_not());
}

bool StoreState::is_repair_impossible() const {
  const auto failures = list_repair_failures();
  return !failures.empty() && std::ranges::all_of(failures, [](const auto& failure) {
    return failure == DamageState::RepairFailure::kNoSource;
  });
}

void StoreState::report_manifest_damage() {
  if (!versions.is_primary() || damage.is_manifest_damaged()) return;
  damage.report_manifest_damage();
  notify_change();
}

Task<Result<bool>> StoreState::prepare_retry(LayerSetPtr layers, Error error,
                                             TimePoint repair_deadline) {
  const bool is_loaded = layers->is_loaded;
  if (std::exchange(has_corrupt_image_, false) || has_lost_layer()) rewind_to_pointer();
  if (is_damage(error)) check_damage();
  if (error.code == ErrorCode::kCorruption && layers->quarantine) {
    // The read that has loaded the manifest also starts the recheck.
    if (needs_quarantine_recheck(*this)) notify_change();
    while (needs_quarantine_recheck(*this) && co_await changed.wait_until(repair_deadline)) {
    }
    if (layers->quarantine != get_layers()->quarantine) co_return true;
  }
  // After kLsnTooOld, a newer manifest can have the images that replace another key's history.
  // The host reports that code of another shard as kUnavailable.
  const bool needs_images = error.code == ErrorCode::kLsnTooOld ||
                            (error.code == ErrorCode::kUnavailable && lacks_retention_images());
  if (error.code == ErrorCode::kNotFound || needs_images ||
      (error.code == ErrorCode::kCorruption && damage.has_damage() && !versions.is_primary())) {
    if (const Status status = co_await refresh_pointer(); !status) {
      if (!is_damage(status.error())) co_return Failure(status.error());
      co_return make_error(ErrorCode::kUnavailable, "a newer manifest awaits its repair: {}",
                           status.error().message);
    }
    // The adoption can have turned an inherited layer that is missing into an orphan.
    if (has_lost_layer()) rewind_to_pointer();
  } else if (is_loaded && error.code != ErrorCode::kCorruption) {
    co_return false;
  }
  if (needs_images) co_return layers != get_layers();
  const auto is_unchanged = [&] {
    return is_loaded == get_layers()->is_loaded &&
           std::ranges::equal(layers->layers, get_layers()->layers, {}, &StoredLayerEntry::layer,
                              &StoredLayerEntry::layer);
  };
  const bool has_damaged_layer =
      std::ranges::any_of(layers->layers, &Layer::is_damaged, &StoredLayerEntry::layer);
  if (error.code == ErrorCode::kCorruption && is_loaded && !has_damaged_layer) co_return false;
  const auto is_repaired = [&] {
    return get_layers()->is_loaded &&
           std::ranges::none_of(layers->layers, [&](const StoredLayerEntry& entry) {
             return entry.layer->is_damaged() && contains_layer(get_layers()->layers, entry);
           });
  };
  while (versions.is_primary() && has_new_damage() && !is_repaired()) {
    if (!co_await changed.wait_until(repair_deadline)) break;
  }
  if (!is_unchanged()) co_return true;
  // kCorruption is final for a client, so it requires an attempt that has found no source.
  if (error.code == ErrorCode::kCorruption && !is_verification_failure(error) &&
      versions.is_primary() && damage.has_damage() && !is_repair_impossible()) {
    co_return make_error(ErrorCode::kUnavailable, "a repair has not finished: {}", error.message);
  }
  co_return false;
}

Task<bool> StoreState::wait_for_reingestion(uint64_t index, TimePoint deadline) {
  if (get_position().index >= index) co_return false;
  while (get_position().index < index) {
    if (is_tail_dropped() || context.runtime.get_time() >= deadline) co_return false;
    co_await sleep_for(context.runtime, kReingestionPollInterval);
  }
  co_return true;
}

void StoreState::release_layers(const LayerSet& previous, const LayerSet& layers,
                                const std::string& repair_source) {
  if (previous.quarantine && layers.quarantine != previous.quarantine) {
    // The quarantine of a key may have ended with its rebuild.
    const Quarantine empty_quarantine;
    const Quarantine& next = layers.quarantine ? *layers.quarantine : empty_quarantine;
    for (const PageKey& key : previous.quarantine->list_released_keys(next)) {
      reader.erase_cached_value(key);
      reset_fsm_entries(key, layers);
    }
  }
  // A secondary can have missed the whole quarantine of a rebuilt key.
  if (layers.released_failures && layers.released_failures != previous.released_failures) {
    const Quarantine known = copy_quarantine(previous.released_failures);
    for (const PageKey& key : layers.released_failures->list_released_keys(known)) {
      reader.erase_cached_value(key);
    }
  }
  context.metrics.quarantine_entries.Increment(count_quarantine_entries(layers) -
                                               count_quarantine_entries(previous));
  for (const MemoryLayerEntry& entry : previous.memory_layers) {
    if (contains_layer(layers.memory_layers, entry)) continue;
    context.write_buffer.remove_layer_holder(entry.layer);
  }
  absl::flat_hash_set<const Layer*> kept_layers;
  layers.visit_layers_and_summaries(
      [&](const StoredLayerEntry& entry) { kept_layers.insert(entry.layer.get()); });
  previous.visit_layers_and_summaries([&](const StoredLayerEntry& entry) {
    if (kept_layers.contains(entry.layer.get())) return;
    context.retire(entry.layer->barriers);
    if (layers.is_loaded && !entry.layer->is_summary) {
      report_repairs(*entry.layer, layers, repair_source);
    }
    const bool can_be_in_manifest = !entry.is_orphan && !entry.layer->is_summary &&
                                    versions.has_unpublished_edits() &&
                                    entry.layer->info.end_index <= get_pointer().position.index;
    for (const LayerFilePtr& file : entry.layer->files) {
      if (can_be_in_manifest) {
        replaced_files_.push_back({file, versions.get_edit_count()});
      } else {
        context.disk_cache.release_file(*file, layers.is_loaded);
      }
    }
  });
  const LayerSelection live_layers = layers.select_live_layers();
  for (const StoredLayerEntry& entry : previous.select_live_layers()) {
    // Another shard of the worker can still use a layer from before a split.
    if (!kept_layers.contains(entry.layer.get()) || entry.layer->info.range != identity.range ||
        std::ranges::count(live_layers, entry.layer, &StoredLayerEntry::layer) > 0) {
      continue;
    }
    for (const LayerFilePtr& file : entry.layer->files) context.disk_cache.mark_covered(*file);
  }
  context.metrics.layers.Increment(static_cast<double>(
      std::ranges::distance(live_layers) - std::ranges::distance(previous.select_live_layers())));
}

void StoreState::release_replaced_files() {
  const LayerSet& layers = *get_layers();
  const size_t released_count = std::erase_if(replaced_files_, [&](const ReplacedFile& replaced) {
    if (!versions.is_published(replaced.edit_count)) return false;
    // An adopted manifest, or one that is not loaded, can name the inputs of a discarded edit.
    const bool is_obsolete =
        layers.is_loaded && std::ranges::none_of(layers.layers, [&](const StoredLayerEntry& entry) {
          return std::ranges::count(entry.layer->files, replaced.file) > 0;
        });
    context.disk_cache.release_file(*replaced.file, is_obsolete);
    return true;
  });
  if (released_count > 0) context.schedule_cleanup();
}

void StoreState::on_layers_replaced(const LayerSet& previous, const std::string& repair_source) {
  const LayerSet& layers = *get_layers();
  release_layers(previous, layers, repair_source);
  release_replaced_files();
  if (layers.is_loaded) stored_bytes_ = estimate_stored_bytes(layers, identity.range);
  is_settled = false;
  update_buffered_bytes();
  if (!layers.layers.empty()) start_idle_timer();
  if (verifier_) {
    verifier_->update_ranges();
  } else if (find_layer_with_evidence(layers, layers.verified_lsn)) {
    verifier_ = std::make_unique<Verifier>(*this);
  }
  if (layers.quarantine && layers.quarantine != previous.quarantine) host.on_failures_changed();
}

Task<Status> StoreState::load_layers() {
  const Semaphore::Permit permit = co_await load_mutex_.acquire();
  is_recently_used = true;
  for (int attempt = 0; attempt < kLoadAttemptCount && !get_layers()->is_loaded; ++attempt) {
    const std::string name = get_pointer().object_name;
    Result<LayerSet> layers = co_await load_shard_layers(*this, get_pointer());
    if (get_layers()->is_loaded || name != get_pointer().object_name) continue;
    if (layers) {
      versions.install_manifest(std::move(*layers));
      check_damage();
      on_change();
    } else if (layers.error().code == ErrorCode::kNotFound) {
      CO_RETURN_IF_ERROR(co_await refresh_pointer());
      if (get_layers()->is_loaded || name != get_pointer().object_name) continue;
      report_manifest_damage();
      co_return make_error(get_missing_object_code(),
                           "manifest or barrier file is missing: manifest={}", name);
    } else {
      if (is_damage(layers.error())) report_manifest_damage();
      co_return Failure(layers.error());
    }
  }
  if (get_layers()->is_loaded) co_return {};
  co_return make_error(ErrorCode::kUnavailable, "the pointer changed during each load: manifest={}",
                       get_pointer().object_name);
}

Task<Result<ValuePtr>> StoreState::read_value(PageKey key, Lsn lsn, TimePoint deadline) {
  is_recently_used = true;
  if (can_read_at(lsn)) {
    if (ValuePtr value = reader.find_current_value(*get_layers(), key, lsn)) {
      return return_value(std::move(value));
    }
  }
  const MissQueue* const queue = reader.miss_queue.get();
  if (queue != nullptr && queue->must_wait() && !is_dependent(key) &&
      needs_stored_layers(key, lsn)) {
    return reconstruct_in_turn(key, lsn, deadline);
  }
  return reconstruct_value(key, lsn, deadline);
}

Task<Result<ValuePtr>> StoreState::read_version(const LayerSet& layers, PageKey key, Lsn lsn,
                                                bool is_entry_end, ReadOptions options) {
  if (is_dependent(key))
    return read_dependent_value(*this, layers, key, lsn, is_entry_end, options);
  return reader.read_value(layers, key, lsn);
}

void StoreState::report_event(ReadEvent event) {
  has_corrupt_image_ |= std::holds_alternative<CorruptImageEvent>(event);
  if (event_sink != nullptr) event_sink->report_event(std::move(event));
}

bool StoreState::needs_stored_layers(const PageKey& key, Lsn lsn) {
  const Lsn cached_lsn = reader.find_cached_lsn(*get_layers(), key, lsn);
  return std::ranges::any_of(
      get_layers()->select_live_layers(),
      [&](const StoredLayerEntry& entry) { return entry.overlaps(cached_lsn, lsn); });
}

Task<Result<ValuePtr>> StoreState::reconstruct_in_turn(PageKey key, Lsn lsn, TimePoint deadline) {
  CO_RETURN_IF_ERROR(co_await reader.miss_queue->wait_for_turn(deadline));
  co_return co_await reconstruct_value(key, lsn, deadline);
}

Task<Result<ValuePtr>> StoreState::reconstruct_value(PageKey key, Lsn lsn, TimePoint deadline) {
  return read_layers<ValuePtr>(
      [this, key, lsn, deadline](const LayerSet& layers) {
        if (lsn > get_position().lsn) return refuse_future_lsn<ValuePtr>(lsn);
        return read_version(layers, key, lsn, lsn == get_position().lsn, {deadline});
      },
      /*omits_memory_layers=*/is_dependent(key), PageVersion{key, lsn});
}

Task<> StoreState::cache_flushed_version(PageVersion page) {
  const Lsn lsn = std::min(page.lsn, versions.get_flushed_position().lsn);
  LayerSet layers = *get_layers();
  if (lsn == Lsn{} || !layers.is_loaded || layers.quarantine) co_return;
  layers.memory_layers.clear();
  // The next attempt reports an error.
  std::ignore = co_await reader.read_value(layers, page.key, lsn);
}

void StoreState::update_buffered_bytes() {
  size_t byte_count = 0;
  for (const auto& entry : get_layers()->memory_layers) byte_count += entry.layer->get_byte_count();
  set_buffered_bytes(byte_count);
}

void StoreState::set_buffered_bytes(size_t byte_count) {
  if (byte_count == buffered_bytes_) return;
  context.write_buffer.update_store(*this, std::exchange(buffered_bytes_, byte_count));
}

void StoreState::finish_insertion() {
  is_recently_used = true;
  update_buffered_bytes();
  if (versions.find_active_layer()->get_byte_count() >= context.options.flush_threshold_bytes) {
    versions.freeze_active_layer();
    notify_change();
  }
  context.write_buffer.relieve_pressure(*this);
  context.trim_caches();
}

bool StoreState::is_under_memory_pressure() const {
  const WriteBuffer& buffer = context.write_buffer;
  return buffered_bytes_ >= context.options.flush_threshold_bytes / 2 || is_tail_dropped() ||
         versions.has_orphan_layer() || (buffer.is_nearly_full() && buffer.has_large_share(*this));
}

// A secondary merges no orphans, and leaves half of the disk's budget to the primaries.
bool StoreState::can_flush() const {
  if (versions.is_primary()) return true;
  const size_t orphan_count =
      std::ranges::count_if(get_layers()->layers, &StoredLayerEntry::is_orphan);
  return orphan_count < kMaxSecondaryOrphanFactor * context.options.max_layer_count &&
         context.disk_cache.get_pinned_bytes() < context.options.max_unpublished_bytes / 2;
}

void StoreState::add_image(const PageKey& key, Lsn lsn, ValuePtr value) {
  // Below prepared_lsn, a merge may drop a barrier that hides the image.
  if (lsn < versions.get_prepared_lsn() || lsn > get_position().lsn) return;
  if (!get_layers()->check_value(key, lsn, *value)) return;
  versions.get_active_layer().add_image(key, lsn, std::move(value));
  versions.advance_position(get_position(), /*has_pieces=*/true);
  finish_insertion();
  on_change();
}

Task<Status> StoreState::refresh_pointer() {
  // A manifest can be replaced and collected while it is being adopted.
  for (int attempt = 1;; ++attempt) {
    const Status status = co_await try_refresh_pointer();
    if (status || status.error().code != ErrorCode::kNotFound) co_return status;
    if (attempt == kLoadAttemptCount) {
      co_return make_error(ErrorCode::kUnavailable, "cannot adopt the published manifest: {}",
                           status.error().message);
    }
  }
}

Task<Status> StoreState::try_refresh_pointer() {
  const bool had_pointer = get_pointer().revision != 0;
  Result<ManifestPointer> loaded = co_await host.load_pointer();
  if (!loaded && loaded.error().code != ErrorCode::kNotFound) co_return Failure(loaded.error());
  // The shard has been retired, so the collector may delete all of its objects.
  if (had_pointer && (!loaded || loaded->revision == 0)) {
    co_return make_error(ErrorCode::kUnavailable, "the manifest pointer of shard_id={} is deleted",
                         identity.shard_id);
  }
  if (!loaded || !versions.is_outdated_by(*loaded)) {
    versions.drop_covered_layer();  // A layer of nothing but images.
  } else if (versions.is_own_pointer(*loaded)) {
    versions.confirm_pointer(std::move(*loaded));
    notify_change();
  } else {
    co_return co_await adopt_pointer(std::move(*loaded));
  }
  co_return {};
}

Task<Status> StoreState::adopt_pointer(ManifestPointer newer) {
  std::optional<LayerSet> layers;
  if (versions.needs_manifest(newer)) {
    Result<LayerSet> loaded = co_await load_shard_layers(*this, newer);
    if (!loaded && versions.is_primary() && is_damage(loaded.error())) {
      co_return co_await adopt_damaged_pointer(std::move(newer), loaded.error());
    }
    CO_ASSIGN_OR_RETURN(layers, std::move(loaded));
    if (!versions.is_outdated_by(newer)) co_return {};
  }
  if (newer.position.index > get_position().index && !context.write_buffer.is_nearly_full() &&
      context.runtime.get_time() >= get_earliest_resume_time()) {
    awaits_manifest_ = false;
  }
  if (versions.adopt_pointer(std::move(newer), std::move(layers))) {
    finish_rewind("the published position has decreased");
  } else {
    notify_change();
  }
  co_return {};
}

// Only the writer can repair a manifest, and it must adopt the pointer to become the writer.
Task<Status> StoreState::adopt_damaged_pointer(ManifestPointer newer, Error error) {
  CO_ASSIGN_OR_RETURN(const ManifestPointer current, co_await host.load_pointer());
  if (current.revision != newer.revision) co_return Failure(std::move(error));
  if (!versions.is_outdated_by(newer)) co_return {};
  versions.rewind(std::move(newer));
  finish_rewind("the published manifest is damaged");
  report_manifest_damage();
  co_return {};
}

void StoreState::rewind_to_pointer() {
  versions.rewind(get_pointer());
  finish_rewind("unpublished data is damaged");
}

TimePoint StoreState::get_earliest_resume_time() const {
  return drop_time_ + kFirstResumeBackoff * ((1 << repeated_drop_count_) - 1);
}

void StoreState::drop_tail() {
  log_info("secondary_tail_dropped", {{"database_id", static_cast<uint64_t>(identity.database_id)},
                                      {"shard_id", static_cast<uint64_t>(identity.shard_id)},
                                      {"byte_count", buffered_bytes_}});
  context.metrics.dropped_tails.Increment();
  const TimePoint now = context.runtime.get_time();
  const bool is_repeated = now < get_earliest_resume_time() + kMinUsefulTailLifetime;
  repeated_drop_count_ =
      is_repeated ? std::min(repeated_drop_count_ + 1, kMaxRepeatedDropCount) : 0;
  drop_time_ = now;
  awaits_manifest_ = true;
  versions.drop_tail();
  notify_change();
  host.on_rewind();
}

void StoreState::finish_rewind(std::string_view cause) {
  log_error("shard_rewound", {{"shard_id", static_cast<uint64_t>(identity.shard_id)},
                              {"position", to_string(get_position())},
                              {"cause", std::string(cause)}});
  notify_change();
  host.on_rewind();
}

void StoreState::start_idle_timer() {
  if (std::exchange(is_idle_timer_running_, true)) return;
  idle_timer_.start(context.options.idle_timeout, [this] { unload_if_idle(); });
}

void StoreState::unload_if_idle() {
  is_idle_timer_running_ = false;
  if (get_layers()->layers.empty()) return;
  if (std::exchange(is_recently_used, false) || running_job_count > 0 || buffered_bytes_ > 0 ||
      (damage.has_damage() && versions.is_primary()) || versions.has_orphan_layer() ||
      versions.has_unpublished_edits() || get_layers()->quarantine) {
    start_idle_timer();
    return;
  }
  const Lsn expired_lsn = std::min(retention_lsn, get_pointer().prepared_lsn);
  const Lsn gc_cutoff_lsn = get_layers()->layers.front().layer->info.gc_cutoff_lsn;
  const bool is_all_expired =
      std::ranges::all_of(get_layers()->layers, [&](const StoredLayerEntry& entry) {
        const LayerInfo& info = entry.layer->info;
        return info.max_lsn <= expired_lsn && (!info.barrier_file || info.max_lsn <= gc_cutoff_lsn);
      });
  versions.unload_manifest();
  is_settled = is_all_expired;
  on_unload();
}

}  // namespace pagestore::storage
