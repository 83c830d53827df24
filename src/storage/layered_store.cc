#include "storage/layered_store.h"

#include <algorithm>
#include <ranges>

#include "storage/read/explain.h"
#include "storage/read/key_enumeration.h"
#include "storage/repair/read_back.h"
#include "storage/repair/store_scrub.h"
#include "storage/verification/log_verifier.h"

namespace pagestore::storage {
namespace {

constexpr size_t kInsertPrefetchDistance = 16;
constexpr size_t kIndexPrefetchDistance = 8;
constexpr size_t kReadsPerMergeCheck = 256;
constexpr Duration kMinStallDuration = 1s;  // Of a fetch.

}  // namespace

LayeredStore::LayeredStore(StorageContext& context, std::vector<ParsedPiece>& parsed_pieces,
                           const ShardIdentity& identity, ManifestPointer pointer,
                           ShardStoreHost& host, uint64_t store_id)
    : parsed_pieces_(parsed_pieces),
      state_(context, identity, std::move(pointer), host, store_id),
      maintenance_(state_) {
  state_.on_change = [this] {
    maintenance_.start_tasks();
    fsm_backlog_.check_layers();
    if (Verifier* const verifier = state_.find_verifier()) verifier->update_task();
  };
  state_.on_unload = [this] {
    state_.context.fsm_resolver.remove_store(state_.get_store_id());
    fsm_image_builder_.release_memory();
    load_sample_ = {};
  };
  state_.event_sink = this;
}

void LayeredStore::report_event(ReadEvent event) {
  if (const auto* savings = std::get_if<MergeSavingsEvent>(&event)) {
    savings->layer->merge_savings_bytes += savings->byte_count;
    unplanned_savings_bytes_ += savings->byte_count;
    if (unplanned_savings_bytes_ <= kReadsPerMergeCheck * kDeviceReadCostBytes) return;
    unplanned_savings_bytes_ = 0;
    maintenance_.request_compaction_check();
    maintenance_.start_tasks();
  } else if (const auto* suspect = std::get_if<SuspectVersionEvent>(&event)) {
    state_.get_verifier().add_suspect({suspect->key, suspect->lsn});
  } else if (auto* failed = std::get_if<FailedVersionEvent>(&event)) {
    state_.get_verifier().add_failure(std::move(failed->failure), failed->first_wrong_lsn);
  } else if (const auto* chain = std::get_if<LongDependentChainEvent>(&event)) {
    fsm_image_builder_.report_long_chain(chain->key);
  } else if (const auto* page = std::get_if<LongChainEvent>(&event)) {
    if (!state_.versions.is_primary()) return;
    if (!image_builder_) image_builder_ = std::make_unique<ImageBuilder>(state_);
    image_builder_->request_image(page->key, page->lsn);
  } else if (auto* truncation = std::get_if<ResolvedTruncationEvent>(&event)) {
    state_.add_image(truncation->key, truncation->lsn, std::move(truncation->value));
  }
}

void LayeredStore::sample_load(const PageKey& key, uint32_t weight) {
  if (!load_sample_.add_weight(weight)) return;
  load_sample_.add_hash(compute_stripe_hash(key, state_.identity.stripe_size_pages),
                        state_.context.runtime.get_time());
}

void LayeredStore::insert_parsed_pieces(MemoryLayer& layer, FsmResolver::Batch& batch) {
  // A secondary's images are never stored, but the reads that waited for a failover need them.
  const auto image_delta_count = static_cast<uint32_t>(state_.context.options.image_delta_count);
  const std::span<const ParsedPiece> parsed = parsed_pieces_;
  Verifier& verifier = state_.get_verifier();
  for (const ParsedPiece& item : parsed.first(std::min(kInsertPrefetchDistance, parsed.size()))) {
    layer.prefetch_key(item.key_hash);
  }
  for (size_t index = 0; index < parsed.size(); ++index) {
    if (index + kInsertPrefetchDistance < parsed.size()) {
      layer.prefetch_key(parsed[index + kInsertPrefetchDistance].key_hash);
    }
    if (index + kIndexPrefetchDistance < parsed.size()) {
      const ParsedPiece& next = parsed[index + kIndexPrefetchDistance];
      layer.prefetch_index(next.piece.key, next.key_hash);
    }
    const auto& [piece, key_hash] = parsed[index];
    ++piece_counts_[static_cast<size_t>(piece.kind)];
    if (is_barrier(piece.kind)) {
      layer.add_barrier(*parse_barrier(piece));
      continue;
    }
    const uint32_t delta_count = layer.add_piece(piece, key_hash);
    if (has_fsm_entry(piece)) {
      if (batch.cells.empty()) batch.cells.reserve(parsed.size() - index);
      batch.cells.push_back(&layer.add_fsm_entry(piece, batch.stripe_size_pages));
    }
    sample_load(piece.key, 1);
    verifier.add_piece(piece);
    if (is_dependent(piece.key)) {
      fsm_image_builder_.count_piece(piece, batch.to.lsn);
    } else if (delta_count >= image_delta_count && delta_count % image_delta_count == 0) {
      if (!image_builder_) image_builder_ = std::make_unique<ImageBuilder>(state_);
      image_builder_->request_image(piece.key, piece.lsn);
    }
  }
}

Status LayeredStore::ingest(const LogPosition& to, const Buffer& pieces) {
  const LogPosition& position = state_.get_position();
  if (to.index < position.index || to.lsn < position.lsn ||
      (to.index == position.index && !pieces.empty())) {
    return make_error(ErrorCode::kCorruption, "batch does not follow the position: to={} from={}",
                      to_string(to), to_string(position));
  }
  RETURN_IF_ERROR(parse_batch(state_.identity, position, pieces, parsed_pieces_));
  FsmResolver::Batch batch{.from = position,
                           .to = to,
                           .pieces = pieces,
                           .stripe_size_pages = state_.identity.stripe_size_pages};
  if (!pieces.empty()) insert_parsed_pieces(state_.versions.get_active_layer(), batch);
  finish_batch(std::move(batch));
  return {};
}

Task<Status> LayeredStore::ingest_large_batch(LogPosition from, LogPosition to, Buffer pieces) {
  CO_ASSIGN_OR_RETURN(
      BatchLayer built,
      co_await run_offloaded(state_.context.runtime,
                             std::bind_front(build_batch_layer, state_.identity, from, pieces)));
  if (from != state_.get_position()) {
    state_.context.retire(std::move(built.layer));
    co_return make_error(ErrorCode::kConflict, "from={} is no longer position={}", from,
                         state_.get_position());
  }
  state_.versions.add_active_layer(std::move(built.layer));
  std::ranges::transform(piece_counts_, built.piece_counts, piece_counts_.begin(), std::plus());
  for (const Piece& piece : built.evidence_pieces) state_.get_verifier().add_piece(piece);
  finish_batch({.from = from,
                .to = to,
                .pieces = std::move(pieces),
                .cells = std::move(built.fsm_cells),
                .stripe_size_pages = state_.identity.stripe_size_pages});
  co_return {};
}

void LayeredStore::finish_batch(FsmResolver::Batch batch) {
  const LogPosition to = batch.to;
  const size_t byte_count = batch.pieces.size();
  if (!batch.cells.empty()) batch.cell_owner = state_.get_layers()->memory_layers.back().layer;
  state_.context.fsm_resolver.add_batch(state_.get_store_id(), std::move(batch));
  state_.versions.advance_position(to, byte_count > 0);
  if (Verifier* const verifier = state_.find_verifier()) verifier->finish_batch(to.lsn);
  if (byte_count > 0) {
    ingested_bytes_ += byte_count;
    state_.context.metrics.ingested_bytes.Increment(byte_count);
    state_.finish_insertion();
  }
  maintenance_.limit_unflushed_log();
  maintenance_.start_tasks();
}

bool LayeredStore::inherit_versions(ShardStore& parent) {
  auto& parent_store = static_cast<LayeredStore&>(parent);
  load_sample_ = parent_store.load_sample_.select_range(state_.identity.range);
  return state_.inherit_versions(parent_store.state_);
}

void LayeredStore::record_read(const PageKey& key) {
  sample_load(key, LoadSample::kReadWeight);
  state_.reader.record_read(key);
}

class LayeredStore::Batch final : public ValueBatch {
 public:
  Batch(LayeredStore& store, std::span<const PageKey> keys, Lsn lsn)
      : runs(store.state_.reader.plan_read_ahead(store.state_.get_layers(), keys, lsn)),
        is_readable(runs.get_layers().is_loaded && lsn <= store.get_position().lsn),
        store_(store) {}

  ValuePtr try_read_value(size_t key_index) override {
    const KeyQuery& query = runs.get_query(key_index);
    const PageKey key = query.key.get_page_key();
    if (!is_readable || store_.state_.get_layers()->quarantine ||
        store_.awaits_verification(key, query.lsn)) {
      return nullptr;
    }
    ValuePtr value = store_.state_.reader.try_read_value(runs, key_index);
    if (value) store_.record_read(key);
    return value;
  }

  BlockRuns runs;
  const bool is_readable;

 private:
  LayeredStore& store_;
};

Task<std::unique_ptr<ValueBatch>> LayeredStore::read_ahead(std::span<const PageKey> keys, Lsn lsn) {
  state_.is_recently_used = true;
  auto batch = std::make_unique<Batch>(*this, keys, lsn);
  if (batch->is_readable) co_await batch->runs.load_blocks();
  co_return batch;
}

bool LayeredStore::has_cached_value(const PageKey& key, Lsn lsn) {
  const LayerSet& layers = *state_.get_layers();
  return layers.is_loaded && lsn <= state_.get_position().lsn &&
         state_.reader.find_current_value(layers, key, lsn) != nullptr;
}

Task<Result<ValuePtr>> LayeredStore::read_value(PageKey key, Lsn lsn, TimePoint deadline) {
  record_read(key);
  if (!state_.get_layers()->is_loaded || awaits_verification(key, lsn)) [[unlikely]] {
    return read_verified_value(key, lsn, deadline);
  }
  return state_.read_value(key, lsn, deadline);
}

Task<Result<ValuePtr>> LayeredStore::read_verified_value(PageKey key, Lsn lsn, TimePoint deadline) {
  CO_ASSIGN_OR_RETURN(const ValuePtr value, co_await state_.read_value(key, lsn, deadline));
  CO_RETURN_IF_ERROR(co_await state_.get_verifier().verify_value(key, lsn, *value));
  const LayerSet& layers = *state_.get_layers();
  if (!layers.quarantine && !layers.released_failures) co_return value;
  co_return co_await state_.read_value(key, lsn, deadline);
}

bool LayeredStore::has_unconfirmed_failures() const {
  return storage::has_unconfirmed_failures(state_);
}

Task<Status> LayeredStore::confirm_failures() { return storage::confirm_failures(state_); }

bool LayeredStore::is_manifest_irrelevant(Lsn after_lsn) const {
  const LayerSet& layers = *state_.get_layers();
  const ManifestPointer& pointer = state_.get_pointer();
  return !layers.is_loaded && layers.layers.empty() &&
         (pointer.position.lsn <= after_lsn || has_verified_mark(pointer));
}

Task<Status> LayeredStore::verify_evidence(Lsn after_lsn, Lsn last_lsn) {
  if (is_manifest_irrelevant(after_lsn)) return state_.get_verifier().verify_index(last_lsn);
  return state_.get_verifier().verify_through(last_lsn);
}

Task<Status> LayeredStore::verify_log_evidence(uint64_t last_index, Lsn last_lsn) {
  return storage::verify_log_evidence(state_, last_index, last_lsn);
}

Task<Status> LayeredStore::verify_key_evidence(PageKey key, Lsn after_lsn) {
  if (!is_manifest_irrelevant(after_lsn)) CO_RETURN_IF_ERROR(co_await state_.load_layers());
  if (!state_.get_verifier().can_affect_read(key, after_lsn)) co_return {};
  const Result<ValuePtr> value = co_await read_verified_value(key, after_lsn, kNoDeadline);
  // A version that is quarantined or lost has nothing left to compare.
  if (value || value.error().code == ErrorCode::kCorruption) co_return {};
  co_return Failure(value.error());
}

Quarantine LayeredStore::list_failures() const {
  if (has_unconfirmed_failures()) return state_.versions.get_unpublished_failures();
  return copy_quarantine(state_.get_layers()->quarantine)
      .select_failures(state_.identity.range, state_.identity.stripe_size_pages);
}

Task<Result<std::vector<VersionDescription>>> LayeredStore::explain(PageKey key, Lsn lsn) {
  return state_.read_layers<std::vector<VersionDescription>>(
      [this, key, lsn](const LayerSet& layers) {
        if (lsn > state_.get_position().lsn)
          return state_.refuse_future_lsn<std::vector<VersionDescription>>(lsn);
        return describe_versions(state_.reader, layers, key, lsn,
                                 state_.read_version(layers, key, lsn, false));
      });
}

Task<Result<std::vector<ForkId>>> LayeredStore::list_forks(Lsn lsn) {
  co_return co_await state_.read_layers<std::vector<ForkId>>(
      [this, lsn](const LayerSet& layers) -> Task<Result<std::vector<ForkId>>> {
        if (lsn > state_.get_position().lsn)
          return state_.refuse_future_lsn<std::vector<ForkId>>(lsn);
        return storage::list_forks(state_.context, layers, state_.identity, lsn);
      });
}

Task<Status> LayeredStore::scrub(ScrubPacer& pacer) {
  CO_RETURN_IF_ERROR(co_await scrub_store(state_, pacer));
  maintenance_.reclaim_overdue_barriers();  // Nothing else visits a shard without writes.
  co_return {};
}

Task<Status> LayeredStore::find_missing_objects() { return storage::find_missing_objects(state_); }

Task<Status> LayeredStore::read_back_layers(const LogRelease& release) {
  return read_back_expiring_layers(state_, release);
}

Task<Result<Buffer>> LayeredStore::read_cached_copy(ObjectPart part) {
  if (part.name != state_.get_pointer().object_name) {
    co_return co_await state_.context.disk_cache.read_cached_part(std::move(part));
  }
  state_.report_manifest_damage();
  LayerSet layers = *state_.get_layers();
  std::erase_if(layers.layers, [](const StoredLayerEntry& entry) { return entry.is_orphan; });
  co_return encode_versioned(kManifestFormat, make_manifest(layers));
}

void LayeredStore::set_primary(bool is_primary) {
  const bool was_primary = state_.versions.is_primary();
  state_.versions.set_primary(is_primary);
  if (was_primary != is_primary) state_.notify_change();
}

void LayeredStore::set_retention(Lsn retention_lsn, Lsn target_lsn) {
  if (retention_lsn > state_.retention_lsn) {
    state_.retention_lsn = retention_lsn;
    maintenance_.request_compaction_check();
  }
  state_.target_lsn = std::max(state_.target_lsn, target_lsn);
  maintenance_.start_tasks();
}

Task<Status> LayeredStore::prefetch_layers() {
  co_return co_await state_.read_layers<void>([this](const LayerSet& layers) {
    const LayerSelection live_layers = layers.select_live_layers();
    return prefetch_layer_set(state_.context, {live_layers.begin(), live_layers.end()},
                              state_.identity.range);
  });
}

bool LayeredStore::is_quiescent() const {
  const Verifier* const verifier = state_.find_verifier();
  return state_.versions.is_primary() && !maintenance_.has_tasks() &&
         (verifier == nullptr || !verifier->has_tasks()) && !state_.damage.has_damage() &&
         !state_.get_layers()->quarantine && !state_.versions.has_unpublished_edits();
}

std::vector<QuarantineEntry> LayeredStore::list_quarantine() const {
  const QuarantinePtr& quarantine = state_.get_layers()->quarantine;
  if (!quarantine) return {};
  const ShardIdentity& shard = state_.identity;
  std::vector<QuarantineEntry> entries;
  for (const FailedKey& failure : quarantine->failed_keys) {
    entries.push_back({shard.shard_id, to_string(failure.key), failure.first_lsn, failure.cause});
  }
  for (const FailedRange& range : quarantine->failed_ranges) {
    entries.push_back({shard.shard_id, fmt::format("{} to {}", range.first_key, range.last_key),
                       range.first_lsn, std::string(kFailedRangeCause)});
  }
  for (const LostRange& range : quarantine->lost_ranges) {
    entries.push_back(
        {shard.shard_id,
         fmt::format("{} to {}", range.first_key.get_page_key(), range.last_key.get_page_key()),
         range.first_lsn, "no intact copy of " + range.object_name});
  }
  return entries;
}

bool LayeredStore::is_first_fetch_stalled() const {
  if (state_.context.disk_cache.reads_in_place()) return false;
  TimePoint first_fetch_time = TimePoint::max();
  for (const StoredLayerEntry& entry : state_.get_layers()->select_live_layers()) {
    const Layer& layer = *entry.layer;
    if (entry.is_orphan || layer.info.end_index > state_.get_pointer().position.index) continue;
    // The barrier file is loaded with the manifest.
    for (const LayerFilePtr& file : std::span(layer.files).first(layer.info.files.size())) {
      if (file->has_local_bytes() || file->has_completed_fetch()) return false;
      first_fetch_time = std::min(first_fetch_time, file->get_first_fetch_time());
    }
  }
  return first_fetch_time < state_.context.runtime.get_time() - kMinStallDuration;
}

bool LayeredStore::has_stalled_fetch() const {
  const TimePoint max_start_time = state_.context.runtime.get_time() - kMinStallDuration;
  bool is_stalled = false;
  state_.get_layers()->visit_layers_and_summaries([&](const StoredLayerEntry& entry) {
    for (const LayerFilePtr& file : entry.layer->files) {
      is_stalled |= file->get_unanswered_fetch_time() < max_start_time;
    }
  });
  return is_stalled;
}

Task<Result<std::vector<Finding>>> LayeredStore::load_quarantine_findings() {
  return storage::load_quarantine_findings(state_);
}

void LayeredStore::fill_status(ShardStatus& status) const {
  status.position = state_.get_position();
  status.manifest = state_.get_pointer();
  status.stored_bytes = state_.get_stored_bytes();
  status.ingested_bytes = ingested_bytes_;
  status.piece_counts.assign(piece_counts_.begin(), piece_counts_.end());
  status.median_hash = load_sample_.compute_median();
  status.hot_stripe_hash = load_sample_.find_dominant_hash();
}

}  // namespace pagestore::storage
