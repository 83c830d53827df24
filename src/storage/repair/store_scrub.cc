// Reads each layer file from the object store, checks it against the manifest's CRC of the whole
// file, and compares the cached chunks with it.
#include "storage/repair/store_scrub.h"

#include <algorithm>

#include "storage/repair/file_check.h"
#include "storage/verification/recheck.h"
#include "storage/verification/verifier.h"

namespace pagestore::storage {
namespace {

Task<Status> scrub_layer(StoreState& state, LayerPtr layer, ScrubPacer& pacer) {
  std::vector<FileInfo> infos;
  layer->info.visit_files([&](const FileInfo& info) { infos.push_back(info); });
  for (size_t index = 0; index < infos.size(); ++index) {
    LayerFile& file = *layer->files[index];
    if (!has_layer(state, layer)) break;
    if (!file.is_uploaded()) continue;
    const bool was_damaged = file.get_damage() != nullptr;
    // The stored objects are the primary's concern.
    if (!state.versions.is_primary() && !file.has_local_bytes() && !was_damaged) continue;
    const Status status = co_await verify_stored_file(state.context, file, infos[index], &pacer);
    if (status && was_damaged) DiskCache::mark_damage_outdated(file);
    if (!status) CO_RETURN_IF_ERROR(co_await start_file_repair(state, layer, file, status.error()));
  }
  co_return {};
}

bool has_summary(const StoreState& state, const LayerPtr& layer) {
  return std::ranges::count(list_summaries(*state.get_layers()), layer, &Summary::layer) > 0;
}

// The repair of a summary is its removal, after which a compaction writes another one.
Task<Status> scrub_summary(StoreState& state, LayerPtr layer, ScrubPacer& pacer) {
  std::vector<FileInfo> infos;
  layer->info.visit_files([&](const FileInfo& info) { infos.push_back(info); });
  for (size_t index = 0; index < infos.size() && has_summary(state, layer); ++index) {
    LayerFile& file = *layer->files[index];
    if (!state.versions.is_primary() && !file.has_local_bytes()) continue;
    const Status status = co_await verify_stored_file(state.context, file, infos[index], &pacer);
    if (status) continue;
    if (!is_damage(status.error())) co_return status;
    // The objects of a primary that has been replaced without its knowledge can be collected.
    CO_RETURN_IF_ERROR(co_await state.refresh_pointer());
    if (!has_summary(state, layer)) break;
    state.context.disk_cache.mark_damaged(file, status.error());
    state.check_damage();
    if (!state.versions.is_primary()) break;
    state.context.findings.report_repaired_damage(FindingTarget::kStoredLayer,
                                                  state.identity.database_id, file.get_name(),
                                                  status.error().message, "layers");
  }
  co_return {};
}

Task<Status> scrub_duplicate(StoreState& state, ManifestPointer pointer) {
  const auto duplicate = co_await load_manifest(state.context.runtime, state.context.object_store,
                                                make_duplicate_pointer(std::move(pointer)));
  if (duplicate) co_return {};
  if (!is_damage(duplicate.error())) co_return Failure(duplicate.error());
  // This is no finding, because a manifest of version 3 or lower never had a duplicate.
  state.versions.request_new_manifest();
  state.notify_change();
  co_return {};
}

Task<Status> scrub_manifest(StoreState& state, ScrubPacer& pacer) {
  StorageContext& context = state.context;
  // A primary without work, such as that of a sealed shard, claims no term. Only this then finds
  // what its predecessor has published since the store was opened.
  if (state.versions.is_primary() && state.versions.get_writer_term() == 0) {
    CO_RETURN_IF_ERROR(co_await state.refresh_pointer());
  }
  const ManifestPointer pointer = state.get_pointer();
  if (!state.versions.is_primary() || pointer.object_name.empty()) co_return {};
  co_await pacer.wait_for_budget(0);
  const auto manifest = co_await load_manifest(context.runtime, context.object_store, pointer);
  if (manifest && manifest->quarantine.is_empty()) co_return {};
  if (manifest) co_return co_await scrub_duplicate(state, pointer);
  if (!is_damage(manifest.error())) co_return Failure(manifest.error());
  if (manifest.error().code == ErrorCode::kNotFound) {
    CO_RETURN_IF_ERROR(co_await state.refresh_pointer());  // As in scrub_layer.
  }
  if (pointer.object_name == state.get_pointer().object_name) {
    context.findings.report_damage(FindingTarget::kManifest, state.identity.database_id,
                                   pointer.object_name, manifest.error().message);
    state.report_manifest_damage();
  }
  co_return {};
}

// Returns when the repairs are published or have failed, so that the report tells which.
Task<> wait_for_repairs(StoreState& state) {
  if (!state.damage.has_damage()) co_return;
  const TimePoint deadline = state.context.runtime.get_time() + state.context.options.flush_timeout;
  while (state.versions.is_primary() && state.has_new_damage()) {
    if (!co_await state.changed.wait_until(deadline)) co_return;
  }
  for (const uint64_t edit_count = state.versions.get_edit_count();
       state.versions.is_primary() && !state.versions.is_published(edit_count);) {
    if (!co_await state.changed.wait_until(deadline)) co_return;
  }
}

Task<Status> verify_evidence(StoreState& state) {
  Verifier* const verifier = state.find_verifier();
  if (verifier == nullptr || !state.versions.is_primary()) co_return {};
  const Status status = co_await verifier->verify_through(state.get_position().lsn);
  if (status) co_return {};
  co_return make_error(
      ErrorCode::kUnavailable,
      "evidence of database_id={} shard_id={} above verified_lsn={} is unchecked: {}",
      state.identity.database_id, state.identity.shard_id, verifier->get_verified_lsn(),
      status.error());
}

// Returns when the expired quarantine entries have been removed, or after repair_wait.
Task<> wait_for_recheck(StoreState& state) {
  const TimePoint deadline = state.context.runtime.get_time() + state.context.options.repair_wait;
  while (needs_quarantine_recheck(state) && co_await state.changed.wait_until(deadline)) {
  }
}

std::vector<Finding> describe_quarantine(const StoreState& state) {
  const QuarantinePtr& quarantine = state.get_layers()->quarantine;
  if (!quarantine || !state.versions.is_primary()) return {};
  std::vector<Finding> findings;
  const auto add_finding = [&](FindingTarget target, std::string name, std::string cause) {
    findings.push_back({target, state.identity.database_id, std::move(name), std::move(cause), "",
                        state.context.runtime.get_unix_time_ms()});
  };
  for (const FailedKey& failure : quarantine->failed_keys) {
    add_finding(FindingTarget::kPage, to_string(failure.key), failure.cause);
  }
  for (const FailedRange& range : quarantine->failed_ranges) {
    add_finding(
        FindingTarget::kPage, to_string(range.first_key),
        fmt::format("{}; the range ends at last_key={}", kFailedRangeCause, range.last_key));
  }
  for (const LostRange& range : quarantine->lost_ranges) {
    add_finding(FindingTarget::kStoredLayer, range.object_name,
                fmt::format("versions between first_lsn={} and last_lsn={} are lost",
                            range.first_lsn, range.last_lsn));
  }
  return findings;
}

}  // namespace

Task<Result<std::vector<Finding>>> load_quarantine_findings(StoreState& state) {
  if (state.versions.is_primary() && has_quarantine_mark(state.get_pointer())) {
    CO_RETURN_IF_ERROR(co_await state.load_layers());
  }
  co_return describe_quarantine(state);
}

Task<Status> scrub_store(StoreState& state, ScrubPacer& pacer) {
  state.context.manifest_cache.mark_used({state.identity.database_id, state.identity.shard_id});
  CO_RETURN_IF_ERROR(co_await scrub_manifest(state, pacer));
  Status status = co_await state.load_layers();
  co_await wait_for_repairs(state);
  if (!status) CO_RETURN_IF_ERROR(co_await state.load_layers());
  // Weak, so that a slow pass keeps no replaced layer on the disk.
  std::vector<std::weak_ptr<const Layer>> layers;
  state.get_layers()->visit_layers_and_summaries(
      [&](const StoredLayerEntry& entry) { layers.push_back(entry.layer); });
  ++state.running_job_count;
  const std::shared_ptr<void> job_guard(nullptr, [&state](void*) { --state.running_job_count; });
  for (const std::weak_ptr<const Layer>& reference : layers) {
    if (const LayerPtr layer = reference.lock()) {
      CO_RETURN_IF_ERROR(
          co_await (layer->is_summary ? scrub_summary : scrub_layer)(state, layer, pacer));
    }
  }
  // Another shard of the worker can have marked a shared file, and then restored its object.
  state.check_damage();
  co_await wait_for_repairs(state);
  const Status evidence_status = co_await verify_evidence(state);
  const bool is_repair_pending =
      state.versions.is_primary() && state.damage.has_damage() && !state.is_repair_impossible();
  co_await wait_for_recheck(state);
  // The pass would otherwise close the recent findings of these entries.
  for (Finding& finding : describe_quarantine(state)) {
    state.context.findings.report_damage(finding.target, finding.database_id,
                                         std::move(finding.name), std::move(finding.cause));
  }
  if (is_repair_pending) {
    co_return make_error(ErrorCode::kUnavailable,
                         "a repair of database_id={} shard_id={} has not finished",
                         state.identity.database_id, state.identity.shard_id);
  }
  co_return evidence_status;
}

Task<Status> find_missing_objects(StoreState& state) {
  ScrubPacer pacer(state.context.runtime, UINT64_MAX);
  CO_RETURN_IF_ERROR(co_await scrub_manifest(state, pacer));
  CO_RETURN_IF_ERROR(co_await state.load_layers());
  const std::vector<StoredLayerEntry> entries = state.get_layers()->layers;
  for (const StoredLayerEntry& entry : entries) {
    for (const LayerFilePtr& file : entry.layer->files) {
      if (!file->is_uploaded() || file->get_damage() != nullptr) continue;
      state.context.object_store.close_object(file->get_name());
      const auto bytes = co_await state.context.object_store.get_range(file->get_name(), 0, 1);
      if (bytes) continue;
      if (!is_damage(bytes.error())) co_return Failure(bytes.error());
      CO_RETURN_IF_ERROR(co_await scrub_layer(state, entry.layer, pacer));
    }
  }
  co_return {};
}

}  // namespace pagestore::storage
