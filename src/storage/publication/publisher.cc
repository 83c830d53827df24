#include "storage/publication/publisher.h"

#include "base/test_hook.h"

namespace pagestore::storage {
namespace {

constexpr size_t kMaxConcurrentUploadCount = 4;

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
  CHECK(state_.writer_term != 0);
  const ObjectId id{state_.identity.shard_id, state_.writer_term, next_sequence_++};
  return make_object_name(state_.identity.database_id, id, extension);
}

LogPosition Publisher::get_flushed_position() const {
  const std::vector<MemoryLayerEntry>& memory_layers = state_.get_layers()->memory_layers;
  const LogPosition& position =
      memory_layers.empty() ? state_.position : memory_layers.front().layer->get_start();
  return position.index > state_.pointer.position.index ? position : state_.pointer.position;
}

bool Publisher::needs_publication() const {
  if (state_.has_orphan_layer()) return false;
  return state_.layers_version != state_.published_version ||
         !state_.reported_failures.is_empty() ||
         state_.prepared_lsn > state_.pointer.prepared_lsn ||
         (requested_index_ > state_.pointer.position.index &&
          get_flushed_position().index >= requested_index_);
}

Task<Result<ManifestPointer>> Publisher::publish_pointer(ManifestPointer pointer) {
  const uint32_t promotion_count = state_.promotion_count;
  Result<ManifestPointer> result = co_await state_.host.publish_pointer(std::move(pointer));
  is_outcome_unknown_ = !result;
  if (result) state_.context.metrics.publications.Increment();
  // The refusal can be older than the last promotion.
  if (!result && result.error().code == ErrorCode::kFenced &&
      promotion_count == state_.promotion_count) {
    state_.is_primary = false;
  }
  co_return result;
}

Task<Status> Publisher::claim_term() {
  // After an ambiguous failure this claims the next term, because the failed one may be another
  // server's. Thus every pointer with state_.writer_term is this store's.
  CO_RETURN_IF_ERROR(co_await state_.refresh_pointer());
  ManifestPointer claim = state_.pointer;
  ++claim.writer_term;
  claim.first_pending_sequence = 0;
  CO_ASSIGN_OR_RETURN(claim, co_await publish_pointer(std::move(claim)));
  if (claim.revision < state_.pointer.revision) co_return {};
  state_.pointer = std::move(claim);
  state_.writer_term = state_.pointer.writer_term;
  co_return {};
}

Task<Status> Publisher::upload_manifest(const LayerSet& layers, ManifestPointer& pointer) {
  StorageContext& context = state_.context;
  std::vector<Task<Status>> uploads;
  for (const StoredLayerEntry& entry : layers.layers) {
    for (const LayerFilePtr& file : entry.layer->files) {
      if (!file->is_uploaded() && uploads.size() < kMaxConcurrentUploadCount) {
        uploads.push_back(context.disk_cache.upload_file(*file));
      }
    }
  }
  if (!uploads.empty()) {
    for (const Status& status : co_await wait_for_all(context.runtime, std::move(uploads))) {
      if (!status) co_return status;
    }
    co_return co_await upload_manifest(layers, pointer);
  }
  const Buffer bytes = co_await run_offloaded(context.runtime, [manifest = make_manifest(layers)] {
    return encode_versioned(kManifestFormat, manifest);
  });
  pointer.crc = compute_crc32c(bytes);
  co_return co_await context.object_store.put(pointer.object_name, bytes);
}

Task<Status> Publisher::publish_layers() {
  const uint64_t term = state_.writer_term;
  if (is_outcome_unknown_) CO_RETURN_IF_ERROR(co_await state_.refresh_pointer());
  if (!state_.reported_failures.is_empty()) CO_RETURN_IF_ERROR(co_await state_.load_layers());
  if (!state_.is_writer(term)) co_return {};
  if (!state_.reported_failures.is_empty() && state_.get_layers()->is_loaded) {
    ++state_.layers_version;
  }

  // One consistent snapshot, taken without suspension.
  LayerSet layers = *state_.get_layers();
  layers.memory_layers.clear();
  const uint64_t layers_version = state_.layers_version;
  const bool has_new_manifest = layers_version != state_.published_version;
  ManifestPointer pointer = state_.pointer;
  pointer.position = is_test_hook_active("defect.storage.publish_unflushed_position")
                         ? state_.position
                         : get_flushed_position();
  pointer.prepared_lsn = state_.prepared_lsn;
  if (has_new_manifest) pointer.object_name = allocate_name("manifest");
  pointer.first_pending_sequence =
      reserved_sequences_.empty() ? next_sequence_ : *reserved_sequences_.begin();

  if (has_new_manifest) CO_RETURN_IF_ERROR(co_await upload_manifest(layers, pointer));
  if (!state_.is_writer(term)) co_return {};
  CO_ASSIGN_OR_RETURN(pointer, co_await publish_pointer(std::move(pointer)));
  if (state_.writer_term != term) co_return {};
  if (pointer.revision > state_.pointer.revision) state_.pointer = std::move(pointer);
  state_.published_version = layers_version;
  std::erase_if(state_.reported_failures.failed_keys, [&](const FailedKey& failure) {
    return has_new_manifest && layers.quarantine && layers.quarantine->includes(failure);
  });
  for (const StoredLayerEntry& entry : layers.layers) {
    for (const LayerFilePtr& file : entry.layer->files) state_.context.disk_cache.unpin_file(*file);
  }
  co_return {};
}

}  // namespace pagestore::storage
