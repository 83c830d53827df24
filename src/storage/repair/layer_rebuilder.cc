#include "storage/repair/layer_rebuilder.h"

#include <algorithm>

#include "storage/repair/layer_salvager.h"

namespace pagestore::storage {
namespace {

Status insert_pieces(MemoryLayer& layer, ByteSpan pieces, Lsn start_lsn,
                     uint32_t stripe_size_pages) {
  Piece piece;
  for (PieceReader reader(pieces); !reader.is_at_end();) {
    RETURN_IF_ERROR(reader.read(piece));
    if (piece.lsn <= start_lsn) continue;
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

}  // namespace

LayerRebuilder::~LayerRebuilder() {
  for (const LayerPtr& layer : replayed_layers_) discard_layer(state_.context, layer);
}

MergeJob LayerRebuilder::make_job() {
  return {.writer_term = writer_term_,
          .allocate_name = std::bind_front(&Publisher::allocate_name, &publisher_),
          .creates_images = false};
}

Task<Status> LayerRebuilder::replay_log(LayerInfo info) {
  replay_position_ = {.index = info.start_index, .lsn = info.start_lsn};
  if (info.start_index >= info.end_index) co_return {};
  CO_RETURN_IF_ERROR(co_await state_.host.replay_log(
      info.start_index + 1, info.end_index,
      std::bind_front(&LayerRebuilder::add_pieces, this, info.start_lsn)));
  co_return co_await flush_pieces();
}

Task<Status> LayerRebuilder::add_pieces(Lsn start_lsn, LogPosition position, Buffer pieces) {
  if (!memory_layer_) memory_layer_ = std::make_shared<MemoryLayer>(replay_position_);
  replay_position_ = position;
  memory_layer_->set_end_index(position.index);
  CO_RETURN_IF_ERROR(co_await run_offloaded(
      state_.context.runtime, [layer = memory_layer_, pieces, start_lsn, shard = state_.identity] {
        return insert_pieces(*layer, pieces, start_lsn, shard.stripe_size_pages);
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
  CO_ASSIGN_OR_RETURN(LayerPtr layer, co_await build_layer(state_, std::move(job)));
  if (layer) replayed_layers_.push_back(std::move(layer));
  co_return {};
}

bool LayerRebuilder::may_hold_copied_keys(const Layer& layer) const {
  LayerSet layers = *state_.get_layers();
  for (const LayerPtr& replayed : replayed_layers_) layers.layers.push_back({replayed});
  const Lsn lsn = layer.info.max_lsn;
  return std::ranges::any_of(layers.get_copies(lsn), [&](const Barrier& copy) {
    return layers.is_materialized(copy, lsn);
  });
}

Task<Result<RebuiltLayer>> LayerRebuilder::merge_layer(LayerPtr layer, bool uses_log,
                                                       std::vector<PageKey> keys) {
  LayerSalvager salvager(state_, layer);
  MergeJob job = make_job();
  job.stored_inputs = {{layer}};
  job.is_compaction = true;
  job.salvager = &salvager;
  job.omitted_keys = std::move(keys);
  if (uses_log) job.replayed_layers = replayed_layers_;
  RebuiltLayer rebuilt;
  CO_ASSIGN_OR_RETURN(rebuilt.layer, co_await build_layer(state_, std::move(job)));
  if (!uses_log || may_hold_copied_keys(*layer)) rebuilt.lost_ranges = salvager.get_lost_ranges();
  rebuilt.source = salvager.has_used_peer() ? "replica" : "local_copy";
  if (uses_log) rebuilt.source = "log";
  co_return rebuilt;
}

Task<Result<RebuiltLayer>> LayerRebuilder::repair_layer(LayerPtr layer, bool accepts_loss) {
  CO_ASSIGN_OR_RETURN(const bool needs_log, co_await has_lost_block(state_, layer));
  bool uses_log = false;
  if (needs_log) {
    const Status status = co_await replay_log(layer->info);
    if (!status && (!accepts_loss || (status.error().code != ErrorCode::kLsnTooOld &&
                                      status.error().code != ErrorCode::kCorruption))) {
      co_return make_error(ErrorCode::kUnavailable,
                           "no copy of layer={} is intact, and the log cannot be read: {}",
                           layer->info.get_name(), status.error());
    }
    uses_log = status.has_value();
  }
  CO_ASSIGN_OR_RETURN(RebuiltLayer rebuilt, co_await merge_layer(layer, uses_log, {}));
  if (rebuilt.lost_ranges.empty() || (accepts_loss && needs_log)) {
    co_return rebuilt;
  }
  discard_layer(state_.context, rebuilt.layer);
  co_return make_error(ErrorCode::kUnavailable, "a block of object={} has no intact copy",
                       rebuilt.lost_ranges.front().object_name);
}

Task<Result<RebuiltLayer>> LayerRebuilder::replace_keys(LayerPtr layer, std::vector<PageKey> keys) {
  CO_RETURN_IF_ERROR(co_await replay_log(layer->info));
  if (may_hold_copied_keys(*layer)) {
    co_return make_error(ErrorCode::kLsnTooOld, "layer={} can hold images of a copied database",
                         layer->info.get_name());
  }
  co_return co_await merge_layer(layer, true, std::move(keys));
}

Task<Result<std::vector<LayerPtr>>> LayerRebuilder::build_from_log(LogPosition start,
                                                                   uint64_t end_index) {
  uploads_replayed_layers_ = true;
  memory_layer_ = nullptr;  // These two can remain of a failed call.
  for (const LayerPtr& layer : std::exchange(replayed_layers_, {}))
    discard_layer(state_.context, layer);
  CO_RETURN_IF_ERROR(co_await replay_log(
      {.start_lsn = start.lsn, .start_index = start.index, .end_index = end_index}));
  co_return std::exchange(replayed_layers_, {});
}

Task<Result<std::shared_ptr<const BarrierSet>>> LayerRebuilder::replay_barriers(LayerInfo info) {
  CO_RETURN_IF_ERROR(co_await replay_log(std::move(info)));
  auto barriers = std::make_shared<BarrierSet>();
  for (const LayerPtr& layer : replayed_layers_) {
    for (const Barrier& barrier : layer->barriers->get_barriers()) barriers->add(barrier);
  }
  co_return std::shared_ptr<const BarrierSet>(std::move(barriers));
}

}  // namespace pagestore::storage
