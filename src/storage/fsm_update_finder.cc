#include "storage/fsm_update_finder.h"

namespace pagestore::storage {
namespace {

Task<Result<std::optional<FsmUpdate>>> replay_update(StoreState& state, PageKey key, Lsn after_lsn,
                                                     Lsn lsn) {
  while (lsn > after_lsn) {
    CO_ASSIGN_OR_RETURN(const ValuePtr value, co_await state.read_value(key, lsn));
    if (value->fsm_update) {
      if (value->fsm_update->lsn <= after_lsn) break;
      co_return value->fsm_update;
    }
    lsn = std::min(value->history_start_lsn, lsn - 1);
  }
  co_return std::optional<FsmUpdate>();
}

// If a batch arrives during the first read, the second starts from the cached page.
Task<> track_page(StoreState& state, PageKey key) {
  for (int attempt = 0; attempt < 2 && state.position.lsn != Lsn{}; ++attempt) {
    const LogPosition position = state.position;
    Result<ValuePtr> value = co_await state.read_value(key, position.lsn);
    if (!value || !(*value)->page) co_return;
    if (state.position != position) continue;
    state.context.fsm_tracker.add_page(state.get_store_id(), position, key, std::move(*value));
    co_return;
  }
}

}  // namespace

Task<Result<FsmUpdateReply>> find_fsm_update(StoreState& state, PageKey key, Lsn after_lsn,
                                             Lsn lsn) {
  using Coverage = FsmUpdateIndex::Coverage;
  StorageContext& context = state.context;
  FsmUpdateIndex::Lookup lookup{Coverage::kHistoryMissing};
  // Replay refuses the versions that have failed a check.
  if (!state.get_layers()->quarantine) {
    lookup = co_await context.fsm_tracker.find_update(state.get_store_id(), key, after_lsn, lsn);
  }
  if (lookup.coverage == Coverage::kCovered) {
    context.metrics.tracked_fsm_lookups.Increment();
    co_return FsmUpdateReply{lookup.update};
  }
  context.metrics.replayed_fsm_lookups.Increment();
  CO_ASSIGN_OR_RETURN(const auto update, co_await replay_update(state, key, after_lsn, lsn));
  if (lookup.coverage == Coverage::kPageMissing) co_await track_page(state, key);
  co_return FsmUpdateReply{.update = update, .is_replayed = true};
}

}  // namespace pagestore::storage
