// Reads each layer file from the object store, checks it against the manifest's CRC of the whole
// file, and compares the cached chunks with it.
#include "storage/repair/store_scrub.h"

#include <algorithm>

#include "storage/verification/recheck.h"
#include "storage/verification/verifier.h"

namespace pagestore::storage {
namespace {

struct RangeCheck {
  uint32_t crc = 0;
  bool has_equal_copy = true;
};

RangeCheck check_range(const Buffer& stored, const std::vector<CachedChunk>& chunks,
                       uint64_t offset, uint32_t previous_crc) {
  RangeCheck check{compute_crc32c(stored, previous_crc)};
  for (const CachedChunk& chunk : chunks) {
    const bool is_hole =
        chunk.may_be_absent && std::ranges::all_of(chunk.bytes, std::logical_not());
    const size_t start = std::min<size_t>(chunk.offset - offset, stored.size());
    const ByteSpan expected =
        ByteSpan(stored).subspan(start, std::min(chunk.byte_count, stored.size() - start));
    if (is_hole || (chunk.bytes.size() == expected.size() &&
                    std::memcmp(chunk.bytes.data(), expected.data(), expected.size()) == 0)) {
      continue;
    }
    check.has_equal_copy = false;
  }
  return check;
}

Status check_file_version(ByteSpan file_start) {
  ByteReader reader(file_start);
  std::ignore = reader.read_bytes(kLayerFileFormat.magic.size());
  return check_format_version(kLayerFileFormat, reader.read_fixed<uint32_t>());
}

// Returns kCorruption or kNotFound if the stored object is damaged, and kUnsupportedFormat if it is
// intact and has a later version.
Task<Status> scrub_file(StorageContext& context, LayerFile& file, FileInfo info,
                        ScrubPacer& pacer) {
  const size_t chunk_bytes = context.options.fetch_chunk_bytes;
  const size_t step_bytes = std::max<size_t>(1, ScrubPacer::kStepBytes / chunk_bytes) * chunk_bytes;
  context.object_store.close_object(info.name);
  uint32_t crc = 0;
  Status version_status;
  std::vector<uint64_t> unequal_offsets;
  for (uint64_t offset = 0; offset < info.byte_count; offset += step_bytes) {
    const size_t byte_count = std::min<uint64_t>(step_bytes, info.byte_count - offset);
    co_await pacer.wait_for_budget(byte_count);
    CO_ASSIGN_OR_RETURN(Buffer stored,
                        co_await context.object_store.get_range(info.name, offset, byte_count));
    if (offset == 0) version_status = check_file_version(stored);
    auto chunks = co_await context.disk_cache.read_cached_chunks(file, offset, byte_count);
    const RangeCheck check = co_await run_offloaded(
        context.runtime, [stored = std::move(stored), chunks = std::move(chunks), offset, crc] {
          return check_range(stored, chunks, offset, crc);
        });
    crc = check.crc;
    if (!check.has_equal_copy) unequal_offsets.push_back(offset);
  }
  if (crc != info.crc) {
    context.metrics.object_corruptions.Increment();
    co_return make_error(ErrorCode::kCorruption,
                         "stored layer file fails its CRC: name={} crc={:08x} expected_crc={:08x}",
                         info.name, crc, info.crc);
  }
  CO_RETURN_IF_ERROR(version_status);
  for (const uint64_t offset : unequal_offsets) {
    CO_RETURN_IF_ERROR(co_await context.disk_cache.refetch_range(file, offset, step_bytes));
  }
  co_return {};
}

bool has_layer(const StoreState& state, const LayerPtr& layer) {
  return std::ranges::count(state.get_layers()->layers, layer, &StoredLayerEntry::layer) > 0;
}

Task<Status> scrub_layer(StoreState& state, LayerPtr layer, ScrubPacer& pacer) {
  std::vector<FileInfo> infos;
  layer->info.visit_files([&](const FileInfo& info) { infos.push_back(info); });
  for (size_t index = 0; index < infos.size(); ++index) {
    LayerFile& file = *layer->files[index];
    if (!has_layer(state, layer)) break;
    // The stored objects are the primary's concern.
    if (!file.is_uploaded() || (!state.versions.is_primary() && !file.has_local_bytes())) continue;
    const Status status = co_await scrub_file(state.context, file, infos[index], pacer);
    if (status) continue;
    if (!is_damage(status.error())) co_return status;
    // The objects of a primary that has been replaced without its knowledge can be collected.
    if (status.error().code == ErrorCode::kNotFound) {
      CO_RETURN_IF_ERROR(co_await state.refresh_pointer());
      if (state.get_layers()->is_loaded && !has_layer(state, layer)) break;
    }
    state.context.disk_cache.mark_damaged(file, status.error());
    if (state.has_lost_layer()) state.rewind_to_pointer();
    if (state.versions.is_primary() && has_layer(state, layer)) {
      state.context.findings.report_damage(FindingTarget::kStoredLayer, state.identity.database_id,
                                           file.get_name(), status.error().message);
    }
    state.check_damage();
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

// Returns whether an object is damaged that the last repair attempt has not examined.
bool has_new_damage(const StoreState& state) {
  return state.count_damaged_objects() > state.unrepaired_count;
}

// Returns when the repairs are published or have failed, so that the report tells which.
Task<> wait_for_repairs(StoreState& state) {
  if (!state.has_damage) co_return;
  const TimePoint deadline = state.context.runtime.get_time() + state.context.options.flush_timeout;
  while (state.versions.is_primary() && state.has_damage &&
         (!state.is_repair_failing || has_new_damage(state))) {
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
  for (const StoredLayerEntry& entry : state.get_layers()->layers) layers.push_back(entry.layer);
  ++state.running_job_count;
  const std::shared_ptr<void> job_guard(nullptr, [&state](void*) { --state.running_job_count; });
  for (const std::weak_ptr<const Layer>& reference : layers) {
    if (LayerPtr layer = reference.lock()) {
      CO_RETURN_IF_ERROR(co_await scrub_layer(state, std::move(layer), pacer));
    }
  }
  co_await wait_for_repairs(state);
  const Status evidence_status = co_await verify_evidence(state);
  const bool is_repair_pending =
      state.versions.is_primary() && state.has_damage &&
      (!state.is_repair_impossible || state.has_transient_repair_failure || has_new_damage(state));
  co_await wait_for_recheck(state);
  // The pass would otherwise close the recent findings of these entries.
  for (Finding& finding : describe_quarantine(state)) {
    state.context.findings.report_damage(finding.target, finding.database_id,
                                         std::move(finding.name), std::move(finding.cause));
  }
  // The controller retains the log, which the repair can need, until a pass succeeds.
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
