#include "storage/publication/publisher.h"

#include "base/test_hook.h"
#include "runtime/concurrency.h"
#include "storage/format/pointer_copy.h"
#include "storage/verification/evidence_scanner.h"
#include "storage/verification/verifier.h"

namespace pagestore::storage {
namespace {

std::vector<LayerFile*> list_files(const LayerSet& layers) {
  std::vector<LayerFile*> files;
  for (const StoredLayerEntry& entry : layers.layers) {
    for (const LayerFilePtr& file : entry.layer->files) files.push_back(file.get());
  }
  return files;
}

}  // namespace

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
Task<Status> Publisher::upload_provisional_file(LayerFile& file) {
  const auto lock = co_await state_.context.jobs.upload_mutexes.acquire_lock(file.get_id());
  co_return co_await state_.context.disk_cache.upload_file(file, /*is_provisional=*/true);
}

Task<Status> Publisher::upload_file(LayerFile& file, Uploads& uploads) {
  const auto lock = co_await state_.context.jobs.upload_mutexes.acquire_lock(file.get_id());
  if (file.is_uploaded()) co_return {};
  CO_RETURN_IF_ERROR(co_await state_.context.disk_cache.upload_unconfirmed_file(file));
  uploads.push_back({file.get_name(), &file});
  co_return {};
}

Task<Status> Publisher::upload_content(std::string name, Buffer content, Uploads& uploads) {
  CO_RETURN_IF_ERROR(
      co_await state_.context.object_store.put_unconfirmed(name, {.content = std::move(content)}));
  uploads.push_back({std::move(name)});
  co_return {};
}

Task<Status> Publisher::confirm_uploads(Uploads uploads) {
  if (uploads.empty()) co_return {};
  std::vector<std::string> names;
  for (const Upload& upload : uploads) names.push_back(upload.name);
  const auto statuses = co_await state_.context.object_store.confirm_uploads(std::move(names));
  Status status;
  for (size_t index = 0; index < uploads.size(); ++index) {
    if (!statuses[index]) {
      status = statuses[index];
    } else if (uploads[index].file != nullptr) {
      uploads[index].file->mark_as_uploaded();
    }
  }
  co_return status;
}

Task<Buffer> Publisher::encode_manifest(const LayerSet& layers) {
  Runtime& runtime = state_.context.runtime;
  Manifest manifest = make_manifest(layers);
  for (const LayerFile* const file : list_files(layers)) {
    if (const FileDamage* const damage = file->get_damage()) {
      const uint64_t elapsed_ms = (runtime.get_time() - damage->time) / 1ms;
      manifest.damaged_files.push_back({file->get_name(), damage->cause, elapsed_ms});
    }
  }
  co_return co_await run_offloaded(runtime, [manifest = std::move(manifest)] {
    return encode_versioned(kManifestFormat, manifest);
  });
}

Task<Status> Publisher::upload_layers(const LayerSet& layers, Buffer manifest,
                                      ManifestPointer& pointer, Uploads& uploads) {
  StorageContext& context = state_.context;
  if (!layers.quarantine && !find_layer_with_evidence(layers, layers.verified_lsn)) {
    add_verified_mark(pointer);
  }
  pointer.crc = compute_crc32c(manifest);
  std::vector<LayerFile*> files = list_files(layers);
  std::erase_if(files, std::mem_fn(&LayerFile::is_uploaded));
  co_return co_await run_concurrently(
      context.runtime, files.size() + 1, kMaxConcurrentUploadCount, [&](size_t index) {
        if (index < files.size()) return upload_file(*files[index], uploads);
        return layers.quarantine ? store_manifest(context.object_store, manifest,
                                                  /*has_quarantine=*/true, pointer)
                                 : upload_content(pointer.object_name, manifest, uploads);
      });
}

Task<Status> Publisher::confirm_provisional_files(std::vector<LayerFile*> files) {
  std::erase_if(files, std::not_fn(&LayerFile::is_provisional));
  co_return co_await run_concurrently(
      state_.context.runtime, files.size(), kMaxConcurrentUploadCount,
      [&](size_t index) { return state_.context.disk_cache.confirm_upload(*files[index]); });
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
  Uploads uploads;
  Status status;
  if (publication.has_new_manifest) {
    manifest = co_await encode_manifest(layers);
    status = co_await upload_layers(layers, manifest, pointer, uploads);
  }
  // A recovery notices that a file of the copy's manifest is missing, but not that it is corrupt.
  // So the copy follows the check of the local files, though not their confirmation.
  if (status && needs_copy && versions.is_writer(term)) {
    status =
        co_await upload_content(copy_name, encode_versioned(kPointerCopyFormat, pointer), uploads);
  }
  // Also after a failure, so that the next attempt repeats no upload of a layer.
  const std::vector<LayerFile*> files = list_files(layers);
  const bool has_layer_upload = std::ranges::any_of(uploads, &Upload::file);
  if (status || has_layer_upload) {
    const Status confirmation = co_await confirm_uploads(std::move(uploads));
    if (!confirmation && has_layer_upload) state_.context.disk_cache.record_io_failure();
    if (status) status = confirmation;
  }
  if (!status && !is_copy_optional) co_return status;
  if (publication.has_new_manifest) CO_RETURN_IF_ERROR(co_await confirm_provisional_files(files));
  if (!versions.is_writer(term)) co_return {};
  CO_ASSIGN_OR_RETURN(pointer, co_await publish_pointer(std::move(pointer)));
  if (publication.has_new_manifest) {
    state_.context.manifest_cache.store_copy(
        {state_.identity.database_id, state_.identity.shard_id}, pointer, manifest);
  }
  if (!versions.complete_publication(publication, std::move(pointer))) co_return {};
  for (LayerFile* const file : files) state_.context.disk_cache.unpin_file(*file);
  state_.release_replaced_files();
  co_return {};
}

}  // namespace pagestore::storage
