#include "storage/repair/repairer.h"

#include <algorithm>

#include "base/test_hook.h"
#include "storage/repair/file_restorer.h"
#include "storage/repair/layer_salvager.h"
#include "storage/repair/required_images.h"
#include "storage/verification/version_check.h"

namespace pagestore::storage {
namespace {

constexpr Duration kFirstRetryDelay = 100ms;
constexpr Duration kMaxTransientRetryDelay = 10s;
constexpr Duration kDamagePollInterval = 1s;
constexpr int kMaxDamageRecordCount = 60;  // Manifests within one repair_timeout.

// Returns the manifest from which to rebuild that of pointer; an empty one stands for the whole
// log. The log is released, and retention advances, only up to the manifests of the database's
// backup.
Task<Result<ShardStoreHost::SavedManifest>> load_saved_manifest(StoreState& state,
                                                                ManifestPointer pointer) {
  if (pointer.prepared_lsn != Lsn{} || state.retention_lsn != Lsn{} || state.host.is_branch()) {
    auto saved = co_await state.host.load_saved_manifest();
    if (saved ? saved->position.index <= pointer.position.index
              : is_transient(saved.error().code)) {
      co_return saved;
    }
  }
  co_return ShardStoreHost::SavedManifest();
}

// The layers of a saved manifest can be gone with it, and need their repair before the log is
// released.
Task<Status> mark_missing_files(StorageContext& context, const LayerSet& layers) {
  for (const StoredLayerEntry& entry : layers.layers) {
    for (const LayerFilePtr& file : entry.layer->files) {
      const Result<Buffer> bytes = co_await context.object_store.get_range(file->get_name(), 0, 1);
      if (bytes) continue;
      if (!is_damage(bytes.error())) co_return Failure(bytes.error());
      context.disk_cache.mark_damaged(*file, bytes.error());
    }
  }
  co_return {};
}

}  // namespace

void Repairer::wait_before_next_attempt(Duration delay) {
  is_waiting_ = true;
  const Duration interval = std::min(delay, kDamagePollInterval);
  retry_timer_.start(interval, [this, remaining_delay = delay - interval] {
    if (remaining_delay > Duration{} && !state_.has_new_damage()) {
      wait_before_next_attempt(remaining_delay);
      return;
    }
    is_waiting_ = false;
    state_.notify_change();
  });
}

Task<Status> Repairer::run_repairs() {
  const Publisher::Reservation job(publisher_);  // Also keeps the manifest loaded.
  const uint64_t term = state_.versions.get_writer_term();
  if (is_waiting_) co_return co_await recheck_quarantine(state_, term);
  const bool has_damage = state_.damage.has_damage();
  has_transient_failure_ = false;
  const Status status = has_damage ? co_await repair_damage(term) : co_await rebuild_keys(term);
  if (status) {
    state_.damage.clear_failures();
    retry_delay_ = {};
  } else {
    retry_delay_ = std::max(kFirstRetryDelay,
                            std::min(2 * retry_delay_, state_.context.options.repair_timeout / 4));
    // Reads and retention wait for the repair, so it must follow the end of an outage soon.
    if (has_transient_failure_) retry_delay_ = std::min(retry_delay_, kMaxTransientRetryDelay);
    wait_before_next_attempt(retry_delay_);
  }
  co_return status;
}

void Repairer::record_failure(const std::string& name, const Error& error) {
  using enum DamageState::RepairFailure;
  const bool lacks_source =
      error.code == ErrorCode::kCorruption || error.code == ErrorCode::kLsnTooOld;
  state_.damage.record_failure(name, lacks_source ? kNoSource : kTransient);
  has_transient_failure_ |= is_transient(error.code);
  state_.changed.notify_all();
}

Task<Status> Repairer::repair_damage(uint64_t term) {
  if (!state_.get_layers()->is_loaded || state_.damage.is_manifest_damaged()) {
    const std::string name = state_.get_pointer().object_name;
    if (const Status status = co_await repair_manifest(term); !status) {
      record_failure(name, status.error());
      co_return status;
    }
  }
  Status first_failure;
  for (const LayerSetPtr layers = state_.get_layers(); const auto& entry : layers->layers) {
    if (!entry.layer->is_damaged()) continue;
    const Status status = co_await repair_layer(entry.layer, term);
    if (status) continue;
    record_failure(entry.layer->info.get_name(), status.error());
    if (first_failure) first_failure = status;
  }
  state_.damage.finish_layer_repairs();
  state_.check_damage();
  co_return first_failure;
}

Task<Status> Repairer::repair_layer(LayerPtr layer, uint64_t term) {
  StorageContext& context = state_.context;
  const DatabaseId database_id = state_.identity.database_id;
  const Semaphore::Permit permit = co_await context.jobs.repair_permits.acquire();
  CO_RETURN_IF_ERROR(state_.versions.check_writer(term));
  // As for a compaction: the output could not be rewritten if it became an orphan.
  if (layer->info.end_index > state_.get_pointer().position.index) {
    co_return make_error(ErrorCode::kUnavailable, "layer={} is not published",
                         layer->info.get_name());
  }
  TimePoint damage_time = TimePoint::min();
  for (const LayerFilePtr& file : layer->files) {
    if (!file->get_damage()) continue;
    damage_time = std::max(damage_time, file->get_damage()->time);
    if (file->get_damage()->is_outdated) continue;
    context.findings.report_damage(FindingTarget::kStoredLayer, database_id, file->get_name(),
                                   file->get_damage()->cause);
  }
  const bool accepts_loss =
      context.runtime.get_time() >= damage_time + context.options.repair_timeout ||
      is_test_hook_active("fault.storage.expire_repair_timeout");
  if (accepts_loss) {
    // The objects of a primary that has been replaced without its knowledge can be collected.
    CO_RETURN_IF_ERROR(co_await state_.refresh_pointer());
    CO_RETURN_IF_ERROR(state_.versions.check_writer(term));
  }
  LayerRebuilder rebuilder(state_, publisher_);
  const Result<RebuiltLayer> rebuilt = co_await rebuilder.repair_layer(layer, accepts_loss);
  // The log outlasts the backup that names this layer, but the installation drops the copies.
  if (rebuilt && rebuilt->source != "log")
    co_await restore_damaged_files(state_, publisher_, layer);
  if (rebuilt) co_return install_layer(layer, *rebuilt, term);
  // Each manifest has the age of the damage, from which the next primary continues.
  const Duration record_interval = context.options.repair_timeout / kMaxDamageRecordCount;
  if (const TimePoint now = context.runtime.get_time();
      now >= std::max(damage_time + record_interval, next_damage_record_time_)) {
    next_damage_record_time_ = now + record_interval;
    CO_RETURN_IF_ERROR(state_.apply_edit(term, {.rewrites_manifest = true}));
  }
  co_return Failure(rebuilt.error());
}

Status Repairer::install_layer(const LayerPtr& layer, const RebuiltLayer& rebuilt, uint64_t term) {
  if (rebuilt.checked_prepared_lsn) {
    if (*rebuilt.checked_prepared_lsn != state_.versions.get_prepared_lsn()) {
      discard_layer(state_.context, rebuilt.layer);
      return make_error(ErrorCode::kNotLeader, "prepared_lsn={} has changed during a repair",
                        *rebuilt.checked_prepared_lsn);
    }
    ++state_.image_discard_count;
  }
  return state_.apply_edit(term, {.replaced_layers = {{layer}},
                                  .output = rebuilt.layer,
                                  .lost_ranges = rebuilt.lost_ranges,
                                  .repair_source = rebuilt.source});
}

Task<Status> Repairer::repair_manifest(uint64_t term) {
  StorageContext& context = state_.context;
  const ManifestPointer pointer = state_.get_pointer();
  const Status status = co_await state_.load_layers();
  if (!state_.damage.is_manifest_damaged()) co_return status;
  std::string source = "memory";
  Result<Manifest> manifest =
      co_await load_manifest(context.runtime, context.object_store, pointer);
  if (!manifest) {
    if (!is_damage(manifest.error())) co_return Failure(manifest.error());
    context.findings.report_damage(FindingTarget::kManifest, state_.identity.database_id,
                                   pointer.object_name, manifest.error().message);
  }
  LayerRebuilder rebuilder(state_, publisher_);
  if (!state_.get_layers()->is_loaded) {
    if (!manifest) {
      source = "duplicate";
      manifest = co_await load_manifest(context.runtime, context.object_store,
                                        make_duplicate_pointer(pointer));
      if (!manifest && !is_damage(manifest.error())) co_return Failure(manifest.error());
    }
    if (!manifest) {
      source = "replica";
      const Result<Buffer> copy =
          co_await state_.host.read_peer_copy({.name = pointer.object_name, .crc = pointer.crc});
      if (copy) manifest = decode_manifest(*copy);
    }
    CO_RETURN_IF_ERROR(state_.versions.check_writer(term));
    LayerSet layers{.is_loaded = true};
    Lsn prepared_lsn = kMaxLsn;
    if (manifest) {
      CO_ASSIGN_OR_RETURN(layers, co_await recover_listed_layers(std::move(*manifest)));
    } else {
      source = "log";
      CO_ASSIGN_OR_RETURN(const SavedManifest saved, co_await load_saved_manifest(state_, pointer));
      CO_ASSIGN_OR_RETURN(layers,
                          co_await rebuild_layers(rebuilder, saved, pointer.position.index));
      prepared_lsn =
          std::max(saved.prepared_lsn, std::min(state_.retention_lsn, pointer.prepared_lsn));
      CO_RETURN_IF_ERROR(co_await check_rebuilt_images(layers, saved, prepared_lsn));
    }
    CO_RETURN_IF_ERROR(state_.versions.check_writer(term));
    if (!state_.get_layers()->is_loaded) {
      state_.versions.install_manifest(std::move(layers));
      state_.versions.lower_prepared_lsn(prepared_lsn);
    }
  }
  CO_RETURN_IF_ERROR(state_.apply_edit(term, {.rewrites_manifest = true}));
  state_.damage.finish_manifest_repair();
  image_loss_time_ = TimePoint::max();
  context.findings.report_repair(FindingTarget::kManifest, state_.identity.database_id,
                                 pointer.object_name, source);
  co_return {};
}

Task<Status> Repairer::check_rebuilt_images(LayerSet& layers, const SavedManifest& saved,
                                            Lsn retention_lsn) {
  const Lsn after_lsn = saved.prepared_lsn;
  if (after_lsn >= retention_lsn) co_return {};
  CO_ASSIGN_OR_RETURN(const bool is_lost,
                      co_await lacks_dependent_image(state_, layers, after_lsn, retention_lsn));
  if (!is_lost) co_return {};
  for (const StoredLayerEntry& entry : layers.layers) {
    if (entry.layer->info.end_index > saved.position.index) {
      CO_RETURN_IF_ERROR(check_output_is_intact(entry.layer));
    }
  }
  const ManifestPointer& pointer = state_.get_pointer();
  const TimePoint now = state_.context.runtime.get_time();
  image_loss_time_ = std::min(image_loss_time_, now);
  if (now < image_loss_time_ + state_.context.options.repair_timeout) {
    co_return make_error(ErrorCode::kCorruption,
                         "manifest={} names images up to retention_lsn={} that neither the backup "
                         "nor the log has",
                         pointer.object_name, retention_lsn);
  }
  Quarantine quarantine = copy_quarantine(layers.quarantine);
  quarantine.lost_ranges.push_back({LayerKey{}, kMaxLayerKey, Lsn{}, retention_lsn,
                                    pointer.object_name, LostContent::kDependentImages});
  layers.quarantine = share_quarantine(std::move(quarantine));
  co_return {};
}

Task<Result<LayerSet>> Repairer::rebuild_layers(LayerRebuilder& rebuilder, SavedManifest saved,
                                                uint64_t end_index) {
  LayerSet layers{.is_loaded = true};
  if (!saved.content.empty()) {
    CO_ASSIGN_OR_RETURN(Manifest manifest, decode_manifest(saved.content));
    CO_ASSIGN_OR_RETURN(layers, co_await recover_listed_layers(std::move(manifest)));
    CO_RETURN_IF_ERROR(co_await mark_missing_files(state_.context, layers));
  }
  const auto replayed = co_await rebuilder.build_from_log(saved.position, end_index);
  CO_RETURN_IF_ERROR(replayed);
  for (const LayerPtr& layer : *replayed) layers.layers.push_back({layer});
  // The lost manifest had the results for this part of the log.
  CO_ASSIGN_OR_RETURN(const Quarantine findings,
                      co_await state_.host.read_findings(saved.position.index + 1, end_index));
  state_.add_failures(findings);
  for (const LayerPtr& layer : *replayed) {
    const Status status = co_await verify_layer(state_, layers, layer);
    if (!status) co_return make_output_error(status.error());
  }
  co_return layers;
}

Task<Result<LayerSet>> Repairer::recover_listed_layers(Manifest manifest) {
  manifest.summaries->clear();  // Those of an earlier manifest can have been collected.
  auto recovered = std::make_shared<LayerSet>();
  const std::vector<LayerInfo>& infos = manifest.layers;
  for (size_t index = 0; index < infos.size(); ++index) {
    if (!infos[index].barrier_file) continue;
    const Lsn next_start_lsn = index + 1 < infos.size() ? infos[index + 1].start_lsn : kMaxLsn;
    CO_ASSIGN_OR_RETURN(LayerPtr layer, co_await recover_barriers(infos[index], next_start_lsn));
    recovered->layers.push_back({std::move(layer)});
  }
  co_return co_await open_layer_set(state_.context, std::move(manifest), std::move(recovered));
}

// A failed read marks the barrier file as damaged, so the layer is rewritten next.
Task<Result<LayerPtr>> Repairer::recover_barriers(LayerInfo info, Lsn next_start_lsn) {
  const std::shared_ptr<Layer> layer = make_unopened_layer(state_.context, info);
  LayerSalvager salvager(state_, layer);
  const Result<Buffer> bytes =
      co_await salvager.read_block(*layer->files.back(), info.barrier_file->root);
  if (bytes) {
    CO_ASSIGN_OR_RETURN(layer->barriers, decode_barriers(*bytes, info.get_last_visible_lsn()));
    co_return LayerPtr(layer);
  }
  if (!is_damage(bytes.error())) co_return Failure(bytes.error());
  state_.context.findings.report_damage(FindingTarget::kStoredLayer, state_.identity.database_id,
                                        info.barrier_file->name, bytes.error().message);
  LayerRebuilder rebuilder(state_, publisher_);
  CO_ASSIGN_OR_RETURN(layer->barriers, co_await rebuilder.replay_barriers(info, next_start_lsn));
  co_return LayerPtr(layer);
}

}  // namespace pagestore::storage
