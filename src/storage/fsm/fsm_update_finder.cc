#include "storage/fsm/fsm_update_finder.h"

#include <algorithm>

namespace pagestore::storage {
namespace {

using Coverage = FsmUpdateIndex::Coverage;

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
  for (int attempt = 0; attempt < 2 && state.get_position().lsn != Lsn{}; ++attempt) {
    const LogPosition position = state.get_position();
    Result<ValuePtr> value = co_await state.read_value(key, position.lsn);
    if (!value || !(*value)->page) co_return;
    if (state.get_position() != position) continue;
    state.context.fsm_tracker.add_page(state.get_store_id(), position, key, std::move(*value));
    co_return;
  }
}

Task<std::vector<FsmUpdateIndex::Lookup>> search_index(StoreState& state,
                                                       std::span<const PageKey> keys, Lsn after_lsn,
                                                       Lsn lsn) {
  // Replay refuses the versions that have failed a check.
  if (state.get_layers()->quarantine) {
    co_return std::vector<FsmUpdateIndex::Lookup>(keys.size(), {Coverage::kHistoryMissing});
  }
  auto lookups =
      co_await state.context.fsm_tracker.find_updates(state.get_store_id(), keys, after_lsn, lsn);
  state.context.metrics.tracked_fsm_lookups.Increment(
      std::ranges::count(lookups, Coverage::kCovered, &FsmUpdateIndex::Lookup::coverage));
  co_return lookups;
}

}  // namespace

Task<std::vector<std::optional<FsmUpdateReply>>> find_indexed_fsm_updates(
    StoreState& state, std::span<const PageKey> keys, Lsn after_lsn, Lsn lsn) {
  const auto lookups = co_await search_index(state, keys, after_lsn, lsn);
  std::vector<std::optional<FsmUpdateReply>> replies(keys.size());
  for (size_t index = 0; index < keys.size(); ++index) {
    if (lookups[index].coverage == Coverage::kCovered)
      replies[index] = FsmUpdateReply{lookups[index].update};
  }
  co_return replies;
}

Task<Result<FsmUpdateReply>> find_fsm_update(StoreState& state, PageKey key, Lsn after_lsn,
                                             Lsn lsn) {
  const FsmUpdateIndex::Lookup lookup =
      (co_await search_index(state, {&key, 1}, after_lsn, lsn)).front();
  if (lookup.coverage == Coverage::kCovered) co_return FsmUpdateReply{lookup.update};
  state.context.metrics.replayed_fsm_lookups.Increment();
  CO_ASSIGN_OR_RETURN(const auto update, co_await replay_update(state, key, after_lsn, lsn));
  if (lookup.coverage == Coverage::kPageMissing) co_await track_page(state, key);
  co_return FsmUpdateReply{.update = update, .is_replayed = true};
}

}  // namespace pagestore::storage
