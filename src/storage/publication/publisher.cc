#include "storage/publication/publisher.h"

#include "base/test_hook.h"
#include "runtime/concurrency.h"
#include "storage/format/pointer_copy.h"
#include "storage/verification/evidence_scanner.h"
#include "storage/verification/verifier.h"

namespace pagestore::storage {

Publisher::Reservation::Reservation(Publisher& publisher)
    : publisher_(publisher),
      entry_(publisher.reserved_sequences_.insert(publisher.next_sequence_)) {
  ++publisher_.state_.running_job_count;
}

Publisher::Reservation::~Reservation() {
  publisher_.reserved_sequences_.erase(entry_);
  --publisher_.state_.running_job_count;
}

std::string Publisher::allocate_name(std::string_view extension) {
  CHECK(state_.versions.get_writer_term() != 0);
  const ObjectId id{state_.identity.shard_id, state_.versions.get_writer_term(), next_sequence_++};
  // A rolled-back etcd can grant a writer term again. The tag keeps its two holders' objects apart.
  const uint64_t tag = state_.context.runtime.get_random();
  return make_object_name(state_.identity.database_id, id,
                          fmt::format("{:016x}.{}", tag, extension));
}

bool Publisher::needs_publication() const {
  const ShardVersionSet& versions = state_.versions;
  if (versions.has_orphan_layer()) return false;
  return versions.has_unpublished_edits() || versions.is_manifest_outdated() ||
         versions.get_prepared_lsn() > versions.get_pointer().prepared_lsn ||
         (requested_index_ > versions.get_pointer().position.index &&
          versions.get_flushed_position().index >= requested_index_);
}

Task<Result<ManifestPointer>> Publisher::publish_pointer(ManifestPointer pointer) {
  const uint32_t promotion_count = state_.versions.get_promotion_count();
  Result<ManifestPointer> result = co_await state_.host.publish_pointer(std::move(pointer));
  is_outcome_unknown_ = !result;
  if (result) state_.context.metrics.publications.Increment();
  // The refusal can be older than the last promotion.
  if (!result && result.error().code == ErrorCode::kFenced &&
      promotion_count == state_.versions.get_promotion_count()) {
    state_.versions.set_primary(false);
  }
  co_return result;
}

Task<Status> Publisher::claim_term() {
  // After an ambiguous failure this claims the next term, because the failed one may be another
  // server's. Thus every pointer with the writer term is this store's.
  CO_RETURN_IF_ERROR(co_await state_.refresh_pointer());
  ManifestPointer claim = state_.get_pointer();
  ++claim.writer_term;
  claim.first_pending_sequence = 0;
  CO_ASSIGN_OR_RETURN(claim, co_await publish_pointer(std::move(claim)));
  state_.versions.begin_term(std::move(claim));
  co_return {};
}

// A split child shares files with its parent. An upload reads the local file, so it must not
// overlap another one, after which that file can be evicted.
Task<Status> Publisher::upload_file(LayerFile& file, bool is_provisional) {
  const auto lock = co_await state_.context.jobs.upload_mutexes.acquire_lock(file.get_id());
  co_return co_await state_.context.disk_cache.upload_file(file, is_provisional);
}

Task<Result<Buffer>> Publisher::upload_manifest(const LayerSet& layers, ManifestPointer& pointer) {
  StorageContext& context = state_.context;
  Manifest manifest = make_manifest(layers);
  if (!layers.quarantine && !find_layer_with_evidence(layers, layers.verified_lsn)) {
    add_verified_mark(pointer);
  }
  std::vector<LayerFile*> files;
  for (const StoredLayerEntry& entry : layers.layers) {
    for (const LayerFilePtr& file : entry.layer->files) {
      if (!file->is_uploaded()) files.push_back(file.get());
      if (const FileDamage* const damage = file->get_damage()) {
        const uint64_t elapsed_ms = (context.runtime.get_time() - damage->time) / 1ms;
        manifest.damaged_files.push_back({file->get_name(), damage->cause, elapsed_ms});
      }
    }
  }
  CO_RETURN_IF_ERROR(
      co_await run_concurrently(context.runtime, files.size(), kMaxConcurrentUploadCount,
                                [&](size_t index) { return upload_file(*files[index]); }));
  files.clear();
  for (const StoredLayerEntry& entry : layers.layers) {
    for (const LayerFilePtr& file : entry.layer->files) {
      if (file->is_provisional()) files.push_back(file.get());
    }
  }
  const Buffer bytes = co_await run_offloaded(context.runtime, [manifest = std::move(manifest)] {
    return encode_versioned(kManifestFormat, manifest);
  });
  CO_RETURN_IF_ERROR(
      co_await store_manifest(context.object_store, bytes, layers.quarantine != nullptr, pointer));
  CO_RETURN_IF_ERROR(co_await run_concurrently(
      context.runtime, files.size(), kMaxConcurrentUploadCount,
      [&](size_t index) { return context.disk_cache.confirm_upload(*files[index]); }));
  co_return bytes;
}

Task<Status> Publisher::publish_layers() {
  ShardVersionSet& versions = state_.versions;
  const uint64_t term = versions.get_writer_term();
  if (is_outcome_unknown_) CO_RETURN_IF_ERROR(co_await state_.refresh_pointer());
  if (versions.is_manifest_outdated()) CO_RETURN_IF_ERROR(co_await state_.load_layers());
  if (!versions.is_writer(term) || versions.has_orphan_layer()) co_return {};

  const Verifier* const verifier = state_.find_verifier();
  const Publication publication =
      versions.prepare_publication(verifier != nullptr ? verifier->get_verified_lsn() : kMaxLsn);
  const LayerSet& layers = publication.layers;
  ManifestPointer pointer = publication.pointer;
  if (is_test_hook_active("defect.storage.publish_unflushed_position")) {
    pointer.position = versions.get_position();
  }
  if (publication.has_new_manifest) pointer.object_name = allocate_name("manifest");
  const bool needs_copy =
      publication.has_new_manifest || pointer.position != state_.get_pointer().position;
  const std::string copy_name = needs_copy ? allocate_name(kPointerCopyExtension) : "";
  // A full object store must not stop retention, whose next step stores a backup anyway.
  const bool is_copy_optional =
      !publication.has_new_manifest && pointer.prepared_lsn > state_.get_pointer().prepared_lsn;
  pointer.first_pending_sequence =
      reserved_sequences_.empty() ? next_sequence_ : *reserved_sequences_.begin();

  Buffer manifest;
  if (publication.has_new_manifest) {
    CO_ASSIGN_OR_RETURN(manifest, co_await upload_manifest(layers, pointer));
  }
  if (needs_copy && versions.is_writer(term)) {
    const Buffer content = encode_versioned(kPointerCopyFormat, pointer);
    const Status status = co_await state_.context.object_store.put(copy_name, content);
    if (!status && !is_copy_optional) co_return status;
  }
  if (!versions.is_writer(term)) co_return {};
  CO_ASSIGN_OR_RETURN(pointer, co_await publish_pointer(std::move(pointer)));
  if (publication.has_new_manifest) {
    state_.context.manifest_cache.store_copy(
        {state_.identity.database_id, state_.identity.shard_id}, pointer, manifest);
  }
  if (!versions.complete_publication(publication, std::move(pointer))) co_return {};
  for (const StoredLayerEntry& entry : layers.layers) {
    for (const LayerFilePtr& file : entry.layer->files) state_.context.disk_cache.unpin_file(*file);
  }
  state_.release_replaced_files();
  co_return {};
}

}  // namespace pagestore::storage
