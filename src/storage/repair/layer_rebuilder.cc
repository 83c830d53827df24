#include "storage/repair/layer_rebuilder.h"

#include <algorithm>

#include "base/test_hook.h"
#include "protocol/branch_point.h"
#include "storage/repair/layer_salvager.h"
#include "storage/repair/required_images.h"

namespace pagestore::storage {
namespace {

Status insert_pieces(MemoryLayer& layer, ByteSpan pieces, Lsn start_lsn, Lsn last_lsn,
                     uint32_t stripe_size_pages) {
  Piece piece;
  for (PieceReader reader(pieces); !reader.is_at_end();) {
    RETURN_IF_ERROR(reader.read(piece));
    if (piece.lsn <= start_lsn || piece.lsn > last_lsn) continue;
    if (is_barrier(piece.kind)) {
      ASSIGN_OR_RETURN(const Barrier barrier, parse_barrier(piece));
      layer.add_barrier(barrier);
    } else {
      layer.add_piece(piece, compute_key_hash(piece.key));
      if (has_fsm_entry(piece)) layer.add_fsm_entry(piece, stripe_size_pages);
    }
  }
  return {};
}

Task<Result<bool>> has_lost_block(StoreState& state, LayerPtr layer) {
  LayerSalvager salvager(state, std::move(layer));
  while (salvager.get_lost_ranges().empty()) {
    CO_ASSIGN_OR_RETURN(const Buffer blocks, co_await salvager.read_next_blocks());
    if (blocks.empty()) break;
  }
  co_return !salvager.get_lost_ranges().empty();
}

// Returns the duplicate_files of layer as a layer of their own.
LayerPtr make_duplicate_layer(const Layer& layer) {
  auto duplicate = std::make_shared<Layer>(Layer{layer.info});
  duplicate->info.files = layer.info.duplicate_files.value_or(std::vector<FileInfo>());
  const auto first_file = layer.files.begin() + layer.info.files.size();
  duplicate->files.assign(first_file, first_file + duplicate->info.files.size());
  return duplicate;
}

std::vector<LostRange> intersect_ranges(std::span<const LostRange> ranges,
                                        std::span<const LostRange> other_ranges) {
  std::vector<LostRange> intersection;
  for (const LostRange& range : ranges) {
    for (const LostRange& other : other_ranges) {
      if (other.last_key < range.first_key || other.first_key > range.last_key) continue;
      LostRange& common = intersection.emplace_back(range);
      common.first_key = std::max(range.first_key, other.first_key);
      common.last_key = std::min(range.last_key, other.last_key);
    }
  }
  return intersection;
}

Failure refuse_loss(StorageContext& context, const RebuiltLayer& rebuilt) {
  discard_layer(context, rebuilt.layer);
  const LostRange& range = rebuilt.lost_ranges.front();
  return make_error(ErrorCode::kCorruption, "a block of object={} has no intact copy{}",
                    range.object_name,
                    range.content == LostContent::kPieces
                        ? ""
                        : ", and can hold images that the log cannot reproduce");
}

// Returns the start_lsn of the layer after `layer`, or kMaxLsn. Returns 0 if `layer` is replaced.
Lsn find_next_start_lsn(const LayerSet& layers, const LayerPtr& layer) {
  auto entry = std::ranges::find(layers.layers, layer, &StoredLayerEntry::layer);
  if (entry == layers.layers.end()) return {};
  return ++entry != layers.layers.end() ? entry->layer->info.start_lsn : kMaxLsn;
}

}  // namespace

Failure make_output_error(const Error& error) {
  if (!is_damage(error)) return Failure(error);
  return make_error(ErrorCode::kUnavailable, "the output of a repair is damaged: {}", error);
}

Status check_output_is_intact(const LayerPtr& layer) {
  if (!layer || !layer->is_damaged()) return {};
  return make_error(ErrorCode::kUnavailable, "the output of a repair is damaged: layer={}",
                    layer->info.get_name());
}

LayerRebuilder::~LayerRebuilder() { discard_replayed_layers(); }

void LayerRebuilder::discard_replayed_layers() {
  memory_layer_ = nullptr;
  for (const LayerPtr& layer : replayed_layers_) discard_layer(state_.context, layer);
  replayed_layers_.clear();
}

MergeJob LayerRebuilder::make_job() {
  return {.writer_term = writer_term_,
          .allocate_name = std::bind_front(&Publisher::allocate_name, &publisher_),
          .creates_images = false};
}

Task<Status> LayerRebuilder::replay_log(LayerInfo info, Lsn next_start_lsn,
                                        const BarrierSet* stored_barriers) {
  const LayerOrigin origin =
      info.origin->value_or(LayerOrigin{DatabaseId::kNone, info.start_index, info.end_index});
  // The entries of an ancestor can continue after the branch point. Up to gc_cutoff_lsn, they can
  // have barriers that a compaction has dropped with the pieces that they hide.
  const Lsn last_lsn = *info.origin ? std::max(info.max_lsn, info.gc_cutoff_lsn) : kMaxLsn;
  const Status status = co_await replay_section(
      {origin.database_id, origin.start_index, origin.end_index, info.start_lsn, last_lsn});
  auto* const host = dynamic_cast<BranchHost*>(&state_.host);
  if (status || status.error().code != ErrorCode::kLsnTooOld || host == nullptr ||
      !host->is_branch() || info.start_index >= kInheritedLogIndex) {
    co_return status;
  }
  discard_replayed_layers();
  co_return co_await replay_inherited_log(*host, std::move(info), next_start_lsn, stored_barriers);
}

Task<Status> LayerRebuilder::replay_inherited_log(BranchHost& host, LayerInfo info,
                                                  Lsn next_start_lsn,
                                                  const BarrierSet* stored_barriers) {
  // Up to gc_cutoff_lsn, the layer can have had barriers above max_lsn, which a compaction has
  // dropped.
  const Lsn last_lsn = info.end_index > kInheritedLogIndex
                           ? kMaxLsn
                           : std::max(info.max_lsn, std::min(info.gc_cutoff_lsn, next_start_lsn));
  CO_ASSIGN_OR_RETURN(InheritedLog log, co_await host.find_inherited_log(info.start_lsn, last_lsn));
  Lsn start_lsn = info.start_lsn;
  if (log.start_lsn > start_lsn) {
    start_lsn = std::max(log.start_lsn, info.gc_cutoff_lsn);
    if (stored_barriers == nullptr || start_lsn >= info.max_lsn) {
      co_return make_error(ErrorCode::kLsnTooOld, "no ancestor's log has the history up to lsn={}",
                           log.start_lsn);
    }
    unreplayed_lsn_ = start_lsn;
    memory_layer_ = std::make_shared<MemoryLayer>(LogPosition{.lsn = info.start_lsn});
    BarrierSet::Reader reader({stored_barriers}, start_lsn);
    while (const Barrier* const barrier = reader.read_barrier())
      memory_layer_->add_barrier(*barrier);
    CO_RETURN_IF_ERROR(reader.get_status());
  }
  log.sections.push_back({.start_index = kInheritedLogIndex, .end_index = info.end_index});
  for (LogSection& section : log.sections) {
    section.start_lsn = std::max(section.start_lsn, start_lsn);
    CO_RETURN_IF_ERROR(co_await replay_section(section));
    start_lsn = std::max(start_lsn, section.last_lsn);
  }
  co_return {};
}

Task<Result<Lsn>> LayerRebuilder::replay_ancestor_logs() {
  auto* const host = dynamic_cast<BranchHost*>(&state_.host);
  InheritedLog log{.start_lsn = kMaxLsn};
  if (host != nullptr) {
    CO_ASSIGN_OR_RETURN(log, co_await host->find_inherited_log({}, kMaxLsn));
  }
  if (log.start_lsn != Lsn{} || log.sections.empty()) {
    co_return make_error(ErrorCode::kLsnTooOld, "no ancestor's log has the history up to lsn={}",
                         log.start_lsn);
  }
  for (const LogSection& section : log.sections) {
    const size_t earlier_count = replayed_layers_.size();
    CO_RETURN_IF_ERROR(co_await replay_section(section));
    for (LayerPtr& replayed : std::span(replayed_layers_).subspan(earlier_count)) {
      const auto layer = std::make_shared<Layer>(*replayed);
      LayerInfo& info = layer->info;
      info.origin->emplace(section.ancestor_id, std::exchange(info.start_index, 0),
                           std::exchange(info.end_index, kInheritedLogIndex));
      replayed = layer;
    }
  }
  co_return log.sections.back().last_lsn;
}

Task<Status> LayerRebuilder::replay_section(LogSection section) {
  replay_position_ = {.index = section.start_index, .lsn = section.start_lsn};
  if (const uint64_t first_index = section.start_index + 1; first_index <= section.end_index) {
    auto consume =
        std::bind_front(&LayerRebuilder::add_pieces, this, section.start_lsn, section.last_lsn);
    ShardStoreHost& host = state_.host;
    Task<Status> replay = section.ancestor_id == DatabaseId::kNone
                              ? host.replay_log(first_index, section.end_index, consume)
                              : host.replay_ancestor_log(section.ancestor_id, first_index,
                                                         section.end_index, consume);
    CO_RETURN_IF_ERROR(co_await replay);
  }
  co_return co_await flush_pieces();
}

Task<Status> LayerRebuilder::add_pieces(Lsn start_lsn, Lsn last_lsn, LogPosition position,
                                        Buffer pieces) {
  if (!memory_layer_) memory_layer_ = std::make_shared<MemoryLayer>(replay_position_);
  replay_position_ = position;
  memory_layer_->set_end_index(position.index);
  CO_RETURN_IF_ERROR(co_await run_offloaded(
      state_.context.runtime,
      [layer = memory_layer_, pieces, start_lsn, last_lsn, shard = state_.identity] {
        return insert_pieces(*layer, pieces, start_lsn, last_lsn, shard.stripe_size_pages);
      }));
  if (memory_layer_->get_byte_count() < state_.context.options.flush_threshold_bytes) co_return {};
  co_return co_await flush_pieces();
}

Task<Status> LayerRebuilder::flush_pieces() {
  if (!memory_layer_) co_return {};
  memory_layer_->freeze();
  state_.context.retire(memory_layer_);
  MergeJob job = make_job();
  job.memory_input = {std::exchange(memory_layer_, nullptr)};
  job.is_compaction = uploads_replayed_layers_;
  Result<LayerPtr> layer = co_await build_layer(state_, std::move(job));
  if (!layer) co_return make_output_error(layer.error());
  if (*layer) replayed_layers_.push_back(std::move(*layer));
  co_return {};
}

std::vector<Barrier> LayerRebuilder::list_copies() const {
  LayerSet layers = *state_.get_layers();
  for (const LayerPtr& replayed : replayed_layers_) layers.layers.push_back({replayed});
  return layers.get_copies(kMaxLsn);
}

bool LayerRebuilder::can_hold_copied_bases(const Layer& layer, bool needs_single_image) const {
  const LayerSet& layers = *state_.get_layers();
  const std::vector<Barrier> stored_copies = layers.get_copies(kMaxLsn);
  return std::ranges::any_of(list_copies(), [&](const Barrier& copy) {
    const bool has_duplicates =
        copy.lsn >= layer.info.gc_cutoff_lsn &&
        std::ranges::binary_search(stored_copies, copy.lsn, {}, &Barrier::lsn);
    return !(needs_single_image && has_duplicates) &&
           can_hold_copied_base(layers, layer.info, copy);
  });
}

Task<Status> LayerRebuilder::find_lost_images(LayerPtr layer, std::vector<LostRange> damaged_ranges,
                                              std::vector<LostRange> unduplicated_ranges,
                                              RebuiltLayer& rebuilt) {
  const auto add_loss = [&](std::span<const LostRange> ranges, LostContent content, Lsn last_lsn) {
    const KeySelection selection{state_.identity.range, content == LostContent::kDependentImages
                                                            ? KeyClass::kFsmPage
                                                            : KeyClass::kPage};
    for (LostRange range : ranges) {
      if (!selection.intersects(range.first_key, range.last_key)) continue;
      range.content = content;
      range.last_lsn = std::min(range.last_lsn, last_lsn);
      rebuilt.lost_ranges.push_back(std::move(range));
    }
  };
  const Lsn prepared_lsn = state_.versions.get_prepared_lsn();
  if (!unduplicated_ranges.empty()) rebuilt.checked_prepared_lsn = prepared_lsn;
  if (can_hold_copied_bases(*layer, /*needs_single_image=*/true)) {
    unduplicated_ranges = std::move(damaged_ranges);
  }
  if (can_hold_copied_bases(*layer, /*needs_single_image=*/false)) {
    add_loss(unduplicated_ranges, LostContent::kDependentAndCopiedImages,
             get_last_required_image_lsn(state_));
    co_return {};
  }
  if (layer->info.min_lsn <= prepared_lsn) {
    add_loss(unduplicated_ranges, LostContent::kDependentImages, prepared_lsn);
  }
  if (rebuilt.lost_ranges.empty()) co_return {};
  LayerSet layers = *state_.get_layers();
  set_summaries(layers, {});  // They can have the images that the repaired layer lacks.
  const auto entry = std::ranges::find(
      layers.layers, layer->info.get_name(),
      [](const StoredLayerEntry& candidate) { return candidate.layer->info.get_name(); });
  if (entry == layers.layers.end()) co_return {};
  // The dependent keys of such a copy rely on images, and can lack pieces for the scan to find.
  for (const Barrier& copy : layers.get_copies(std::min(prepared_lsn, layer->info.max_lsn))) {
    if (!layers.is_materialized(copy, prepared_lsn)) co_return {};
  }
  if (rebuilt.layer) {
    entry->layer = rebuilt.layer;
  } else {
    layers.layers.erase(entry);
  }
  for (const Lsn lsn : {std::min(state_.retention_lsn, prepared_lsn), prepared_lsn}) {
    CO_ASSIGN_OR_RETURN(const bool lacks_image,
                        co_await lacks_dependent_image(state_, layers, {}, lsn));
    if (lacks_image) co_return {};
  }
  rebuilt.lost_ranges.clear();
  co_return {};
}

Task<Result<RebuiltLayer>> LayerRebuilder::merge_layer(LayerPtr layer, bool uses_log,
                                                       std::vector<OmittedKey> keys) {
  LayerSalvager salvager(state_, layer);
  LayerSalvager duplicate_salvager(state_, make_duplicate_layer(*layer));
  MergeJob job = make_job();
  job.stored_inputs = {{layer}};
  job.is_compaction = true;
  job.salvager = &salvager;
  job.omitted_keys = std::move(keys);
  if (uses_log) job.replayed_layers = replayed_layers_;
  job.is_replay_partial = unreplayed_lsn_.has_value();
  if (uses_log && !is_test_hook_active("defect.storage.repair_without_images")) {
    job.duplicate_salvager = &duplicate_salvager;
  }
  // The salvagers skip the damage of the inputs.
  const Result<LayerPtr> output = co_await build_layer(state_, std::move(job));
  if (!output) co_return make_output_error(output.error());
  RebuiltLayer rebuilt{*output};
  const std::vector<LostRange>& ranges = salvager.get_lost_ranges();
  if (!uses_log) {
    rebuilt.lost_ranges = ranges;
    rebuilt.source = salvager.has_used_peer() ? "replica" : "local_copy";
    co_return rebuilt;
  }
  rebuilt.source = "log";
  std::vector<LostRange> unduplicated_ranges =
      layer->info.duplicate_files ? intersect_ranges(ranges, duplicate_salvager.get_lost_ranges())
                                  : ranges;
  Status status = co_await find_lost_images(layer, ranges, std::move(unduplicated_ranges), rebuilt);
  if (status) status = check_output_is_intact(rebuilt.layer);
  for (LostRange range : ranges) {
    if (!unreplayed_lsn_ || range.first_lsn > *unreplayed_lsn_) continue;
    range.last_lsn = *unreplayed_lsn_;
    rebuilt.lost_ranges.push_back(std::move(range));
  }
  if (status) co_return rebuilt;
  discard_layer(state_.context, rebuilt.layer);
  co_return Failure(status.error());
}

Task<Result<RebuiltLayer>> LayerRebuilder::repair_layer(LayerPtr layer, bool accepts_loss) {
  CO_ASSIGN_OR_RETURN(const bool needs_log, co_await has_lost_block(state_, layer));
  bool uses_log = false;
  if (needs_log) {
    const Status status =
        co_await replay_log(layer->info, find_next_start_lsn(*state_.get_layers(), layer),
                            accepts_loss ? layer->barriers.get() : nullptr);
    const bool is_log_lost = !status && (status.error().code == ErrorCode::kLsnTooOld ||
                                         status.error().code == ErrorCode::kCorruption);
    if (!status && (!accepts_loss || !is_log_lost)) {
      co_return make_error(is_log_lost ? ErrorCode::kCorruption : ErrorCode::kUnavailable,
                           "no copy of layer={} is intact, and the log cannot be read: {}",
                           layer->info.get_name(), status.error());
    }
    uses_log = status.has_value();
  }
  CO_ASSIGN_OR_RETURN(RebuiltLayer rebuilt, co_await merge_layer(layer, uses_log, {}));
  if (rebuilt.lost_ranges.empty() || (accepts_loss && needs_log)) {
    co_return rebuilt;
  }
  co_return refuse_loss(state_.context, rebuilt);
}

Task<Result<RebuiltLayer>> LayerRebuilder::replace_keys(LayerPtr layer,
                                                        std::vector<FailedKey> failures) {
  CO_RETURN_IF_ERROR(
      co_await replay_log(layer->info, find_next_start_lsn(*state_.get_layers(), layer)));
  const Lsn prepared_lsn = state_.versions.get_prepared_lsn();
  const Lsn required_lsn = get_last_required_image_lsn(state_);
  absl::flat_hash_map<DirectoryId, bool> has_bases_by_copy;
  for (const Barrier& copy : list_copies()) {
    has_bases_by_copy[copy.key.relation.directory] |=
        can_hold_copied_base(*state_.get_layers(), layer->info, copy);
  }
  std::vector<OmittedKey> keys;
  bool affects_retention = false;
  for (const FailedKey& failure : failures) {
    const auto copy = has_bases_by_copy.find(failure.key.relation.directory);
    const bool is_copied = copy != has_bases_by_copy.end();
    const bool needs_images = (is_copied && copy->second) ||
                              (is_dependent(failure.key) && layer->info.min_lsn <= prepared_lsn);
    if (needs_images && failure.first_lsn <= required_lsn) {
      co_return make_error(ErrorCode::kLsnTooOld,
                           "layer={} can hold an image of key={} that the log cannot reproduce",
                           layer->info.get_name(), failure.key);
    }
    keys.push_back({failure.key, needs_images ? required_lsn : Lsn{}});
    affects_retention |= is_copied || is_dependent(failure.key);
  }
  CO_ASSIGN_OR_RETURN(RebuiltLayer rebuilt, co_await merge_layer(layer, true, std::move(keys)));
  if (!rebuilt.lost_ranges.empty()) co_return refuse_loss(state_.context, rebuilt);
  if (affects_retention) rebuilt.checked_prepared_lsn = prepared_lsn;
  co_return rebuilt;
}

Task<Result<std::vector<LayerPtr>>> LayerRebuilder::build_from_log(LogPosition start,
                                                                   uint64_t end_index) {
  uploads_replayed_layers_ = true;
  discard_replayed_layers();  // They can remain of a failed call.
  if (state_.host.is_branch() && start.index < kInheritedLogIndex) {
    CO_ASSIGN_OR_RETURN(start.lsn, co_await replay_ancestor_logs());
    start.index = kInheritedLogIndex;
  }
  CO_RETURN_IF_ERROR(co_await replay_section(
      {.start_index = start.index, .end_index = end_index, .start_lsn = start.lsn}));
  co_return std::exchange(replayed_layers_, {});
}

Task<Result<std::shared_ptr<const BarrierSet>>> LayerRebuilder::replay_barriers(
    LayerInfo info, Lsn next_start_lsn) {
  CO_RETURN_IF_ERROR(co_await replay_log(std::move(info), next_start_lsn));
  BarrierSet::Builder builder;
  for (const LayerPtr& layer : replayed_layers_) {
    BarrierSet::Reader reader({layer->barriers.get()});
    while (const Barrier* const barrier = reader.read_barrier()) builder.add_barrier(*barrier);
    CO_RETURN_IF_ERROR(reader.get_status());
  }
  co_return builder.finish_set();
}

}  // namespace pagestore::storage
