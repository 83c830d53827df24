#include "storage/fsm/dependent_reader.h"

namespace pagestore::storage {
namespace {

// Returns the store's present layers if they are loaded and reach lsn, and null otherwise.
LayerSetPtr find_current_layers(const StoreState& state, Lsn lsn) {
  return state.can_read_at(lsn) ? state.get_layers() : nullptr;
}

class DependentCopySourceReader final : public CopySourceReader {
 public:
  explicit DependentCopySourceReader(StoreState& state) : state_(state) {}

  Task<Result<CopyLink>> find_copy_link(const LayerSet& layers, PageKey key, Lsn lsn) override {
    const LayerSetPtr current_layers =
        layers.omits_memory_layers ? find_current_layers(state_, lsn) : nullptr;
    const LayerSet& source = current_layers ? *current_layers : layers;
    if (source.omits_memory_layers) co_return CopyLink{};
    co_return co_await state_.reader.find_copy_link(source, key, lsn);
  }
  Task<Result<ValuePtr>> read_copied_value(const LayerSet& layers, PageKey key, Lsn lsn,
                                           ValuePtr copy_source) override {
    return read_dependent_value(state_, layers, key, lsn, false, {}, std::move(copy_source));
  }

 private:
  StoreState& state_;
};

// As LayerSet::check_value for the result of chain, without its replay. A quarantined FSM key gets
// no image, so that replay can need the expired history of other keys.
Status check_chain_base(const LayerSet& layers, const PageKey& key, Lsn lsn, const Chain& chain) {
  const std::shared_ptr<Value> base = make_initial_value(key, chain).value_or(nullptr);
  const bool is_valid = base && (!chain.base_piece || redo_piece(*chain.base_piece, *base));
  return is_valid ? layers.check_value(key, lsn, *base) : Status();  // Replay reports the others.
}

// The replay can wait long for other shards, so the chain keeps no layer alive.
Task<Status> load_dependent_chain(StoreState& state, const LayerSet& layers, bool is_long,
                                  VersionRead& read) {
  const TimePoint start_time = state.context.runtime.get_time();
  // The replay of this chain needs other reads, so the permit ends before it.
  std::unique_ptr<ChainBudget::Permit> permit;
  if (is_long) permit = co_await state.context.chain_budget.acquire_permit();
  while (true) {
    // A long chain has waited for its lock, whose previous holder can have added images to a new
    // layer.
    const LayerSetPtr current_layers =
        is_long || layers.omits_memory_layers ? find_current_layers(state, read.lsn) : nullptr;
    const LayerSet& source = current_layers ? *current_layers : layers;
    if (source.omits_memory_layers) {
      co_return make_error(ErrorCode::kUnavailable, "the store has rewound: key={} lsn={}",
                           read.key, read.lsn);
    }
    CO_RETURN_IF_ERROR(check_history(source, read.key, read.lsn));
    const std::optional<Status> status = co_await state.context.snapshots.run_read(
        source, start_time, state.reader.gather_versions(source, is_long, read));
    if (!status) continue;
    convert_materialized_copy_to_drop(source, read.lsn, read.chain);
    if (*status && !is_long && !read.chain.is_partial) detach_payloads(read.chain);
    co_return *status;
  }
}

Task<Result<ValuePtr>> replay_dependent_chain(StoreState& state, PageKey key, Lsn lsn,
                                              const Chain& chain, ReadOptions options,
                                              std::optional<StoreKeyMutexes::Lock>& lock) {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<Value> value, make_initial_value(key, chain));
  std::span<const Piece> pieces = chain.pieces;
  if (!pieces.empty() && pieces.front().kind == PieceKind::kImage) {
    CO_RETURN_IF_ERROR(apply_pieces(pieces.first(1), *value));
    pieces = pieces.subspan(1);
  }
  // The background continues if this read is cancelled.
  if (pieces.size() >= 2 * state.context.options.dependent_image_piece_count ||
      std::ranges::count_if(pieces, is_truncation, &Piece::kind) > 1) {
    state.report_event(LongDependentChainEvent{key});
  }
  // A truncation reads other keys at its LSN. Their images then end those reads.
  for (auto truncation = std::ranges::find_if(pieces, is_truncation, &Piece::kind);
       truncation != pieces.end();
       truncation = std::ranges::find_if(pieces, is_truncation, &Piece::kind)) {
    const std::span<const Piece> prefix(pieces.begin(), truncation + 1);
    const Lsn truncation_lsn = truncation->lsn;
    CO_RETURN_IF_ERROR(co_await state.host.apply_dependent_pieces(key, prefix, truncation_lsn,
                                                                  {options.deadline}, *value));
    seal_value(*value);
    const ValuePtr image = std::make_shared<const Value>(*value);
    state.reader.cache_value(key, {image, truncation_lsn, truncation_lsn});
    state.report_event(ResolvedTruncationEvent{key, truncation_lsn, image});
    state.context.metrics.resolved_truncations.Increment();
    pieces = pieces.subspan(prefix.size());
  }
  // The rate limit of a background replay must not delay reads, or the preparation of retention.
  if (options.is_background) lock.reset();
  if (!pieces.empty()) {
    CO_RETURN_IF_ERROR(
        co_await state.host.apply_dependent_pieces(key, pieces, lsn, options, *value));
  }
  seal_value(*value);
  co_return value;
}

}  // namespace

Task<Result<ValuePtr>> read_dependent_value(StoreState& state, const LayerSet& layers, PageKey key,
                                            Lsn lsn, bool is_entry_end, ReadOptions options,
                                            ValuePtr copy_source) {
  CHECK(is_dependent(key), "key={}", key);
  CO_RETURN_IF_ERROR(check_history(layers, key, lsn));
  VersionRead read{key, lsn};
  Chain& chain = read.chain;
  CO_RETURN_IF_ERROR(co_await load_dependent_chain(state, layers, /*is_long=*/false, read));
  std::optional<StoreKeyMutexes::Lock> lock;
  if (chain.is_partial || std::ranges::any_of(chain.pieces, is_truncation, &Piece::kind)) {
    chain = {};
    lock.emplace(co_await state.reader.acquire_replay_lock(key, lsn));
    CO_RETURN_IF_ERROR(co_await load_dependent_chain(state, layers, /*is_long=*/true, read));
    // The source can in turn be a copy of an earlier version of this key.
    if (chain.barrier && chain.barrier->is_copy()) lock.reset();
  }
  if (ValuePtr value = state.reader.prepare_replay(layers, read)) co_return value;
  // A dependent piece can take effect at any later LSN of its log entry.
  if (!chain.pieces.empty() && chain.pieces.back().kind != PieceKind::kImage) {
    read.first_lsn = lsn;
    read.is_cacheable = is_entry_end;
  }
  DependentCopySourceReader sources(state);
  CO_RETURN_IF_ERROR(
      co_await resolve_copy(state.context.runtime, sources, layers, key, chain, copy_source));
  if (layers.quarantine) CO_RETURN_IF_ERROR(check_chain_base(layers, key, lsn, chain));
  Result<ValuePtr> value = co_await replay_dependent_chain(state, key, lsn, chain, options, lock);
  lock.reset();
  value = state.reader.finish_read(layers, read, std::move(value));
  if (!value || *value) co_return value;
  co_return co_await read_dependent_value(state, layers, key, lsn, is_entry_end, options);
}

}  // namespace pagestore::storage
