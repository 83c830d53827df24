#include "storage/fsm/fsm_update_finder.h"

#include <algorithm>
#include <bitset>

#include "storage/fsm/fsm_entry_reader.h"
#include "storage/fsm/heap_page_replay.h"
#include "storage/verification/recheck.h"
#include "storage/verification/verifier.h"

namespace pagestore::storage {
namespace {

constexpr size_t kPagesPerReplay = 64;
// Limits a worker's background replay to about 10,000 pages a second.
constexpr Duration kPausePerBackgroundPage = 50us;
constexpr Duration kLongTurnWait = 50ms;

using SlotSet = std::bitset<postgres::kSlotsPerFsmPage>;

size_t get_slot(BlockNumber heap_block) { return heap_block % postgres::kSlotsPerFsmPage; }

// Visits the entries of a range from the newest to the oldest.
class GroupSearch {
 public:
  enum class Goal : uint8_t { kLastUpdates, kAllUpdates, kResolution };

  GroupSearch(StoreState& state, const GroupRange& range, const SlotSet& slots, Goal goal,
              bool is_background)
      : state_(state), range_(range), slots_(slots), goal_(goal), is_background_(is_background) {}

  Task<Result<std::vector<FsmSlotUpdate>>> run() {
    while (range_.lsn > range_.after_lsn && slots_.any()) {
      CO_ASSIGN_OR_RETURN(EntryWindow window, co_await read_window());
      if (!window.is_listed) {
        if (goal_ != Goal::kResolution) CO_RETURN_IF_ERROR(co_await replay_unlisted_range());
        break;
      }
      state_.context.metrics.fsm_entries_read.Increment(static_cast<double>(window.entries.size()));
      if (const std::vector<PageVersion> versions = find_unverified_versions(window);
          !versions.empty()) {
        CO_RETURN_IF_ERROR(co_await verify_versions(versions));
        // A failure resets the outcomes of its page.
        CO_ASSIGN_OR_RETURN(window, co_await read_window());
        if (!window.is_listed) continue;
      }
      if (!find_unresolved_versions(window).empty()) {
        remove_unneeded_entries(window);
        CO_RETURN_IF_ERROR(co_await resolve_window(window));
      }
      for (const FsmEntry& entry : window.entries) {
        if (entry.is_update()) add_update(entry.heap_block, entry.lsn, uint8_t(entry.outcome));
      }
      range_.lsn = window.range.after_lsn;
      if (range_.lsn > range_.after_lsn) co_await yield_to_io(state_.context.runtime);
    }
    co_return std::move(updates_);
  }

 private:
  // One search at a time replays a group's pages, so that the others find its results.
  struct ReplayTurn {
    std::optional<Semaphore::Permit> background_permit;
    std::optional<StoreKeyMutexes::Lock> lock;
  };

  // Nearly all lookups up to target_lsn come from the preparation of retention.
  Task<Result<EntryWindow>> read_window() {
    return read_entry_window(state_, range_, is_background_ || lookup_lsn_ <= state_.target_lsn);
  }

  Task<> begin_turn(ReplayTurn& turn) {
    if (is_background_) {
      turn.background_permit.emplace(
          co_await state_.context.jobs.background_replay_permits.acquire());
    }
    turn.lock.emplace(co_await state_.context.jobs.slot_group_mutexes.acquire_lock(
        {state_.get_store_id(), range_.group}));
  }

  Task<> end_turn(ReplayTurn& turn, size_t page_count) {
    turn.lock.reset();
    if (is_background_ && page_count > 0) {
      Runtime& runtime = state_.context.runtime;
      co_await sleep_for(runtime,
                         page_count * kPausePerBackgroundPage +
                             state_.context.jobs.fsm_replay_budget.get_delay(runtime.get_time()));
    }
  }

  Task<std::vector<Result<ReplayedUpdates>>> replay_versions(
      std::span<const PageVersion> versions) {
    auto results = co_await replay_heap_pages(state_, versions);
    for (size_t index = 0; index < results.size() && goal_ != Goal::kResolution; ++index) {
      if (results[index] || results[index].error().code != ErrorCode::kCorruption) continue;
      if (!co_await has_quarantine_ended(state_, versions[index], lookup_lsn_)) break;
      results[index] = co_await replay_quarantined_version(state_, versions[index]);
    }
    co_return results;
  }

  void add_update(BlockNumber heap_block, Lsn lsn, uint8_t value) {
    if (goal_ == Goal::kResolution || !slots_[get_slot(heap_block)]) return;
    updates_.push_back({lsn, heap_block, value});
    if (goal_ == Goal::kLastUpdates) slots_.reset(get_slot(heap_block));
  }

  [[nodiscard]] bool needs_verification(const PageKey& key, Lsn lsn) const {
    const Verifier* const verifier = state_.find_verifier();
    return !is_background_ && verifier != nullptr && verifier->has_indexed_evidence(key, lsn);
  }

  // Returns the versions from which a slot can come, and against which evidence is queued.
  [[nodiscard]] std::vector<PageVersion> find_unverified_versions(const EntryWindow& window) const {
    std::vector<PageVersion> versions;
    if (is_background_) return versions;
    SlotSet slots = slots_;
    for (const FsmEntry& entry : window.entries) {
      const size_t slot = get_slot(entry.heap_block);
      if (!slots[slot]) continue;
      if (goal_ == Goal::kLastUpdates && entry.is_update()) slots.reset(slot);
      const PageKey key{range_.group.relation, Fork::kMain, entry.heap_block};
      if (needs_verification(key, entry.lsn)) versions.push_back({key, entry.lsn});
    }
    return versions;
  }

  Task<Status> verify_versions(std::span<const PageVersion> versions) {
    for (const PageVersion& version : versions) {
      const Status status =
          co_await state_.get_verifier().verify_keys({&version.key, 1}, version.lsn);
      // A resolved entry does not need the damaged block.
      if (!status && !is_damage(status.error())) co_return status;
    }
    co_return {};
  }

  // Each replay passes over the window several times.
  void remove_unneeded_entries(EntryWindow& window) const {
    std::erase_if(window.entries, [this](const FsmEntry& entry) {
      if (!slots_[get_slot(entry.heap_block)]) return true;
      return entry.is_resolved() && (!entry.is_update() || goal_ == Goal::kResolution);
    });
  }

  // Returns the newest unresolved entry that the goal needs, for the first kPagesPerReplay pages
  // that have one. Neighbors share their blocks and device reads.
  [[nodiscard]] std::vector<PageVersion> find_unresolved_versions(const EntryWindow& window) const {
    std::vector<PageVersion> versions;
    SlotSet slots = slots_;
    for (const FsmEntry& entry : window.entries) {
      const size_t slot = get_slot(entry.heap_block);
      if (!slots[slot]) continue;
      if (entry.is_resolved()) {
        slots[slot] = goal_ != Goal::kLastUpdates || !entry.is_update();
        continue;
      }
      slots.reset(slot);
      versions.push_back({{range_.group.relation, Fork::kMain, entry.heap_block}, entry.lsn});
    }
    if (versions.size() > kPagesPerReplay) {
      std::ranges::nth_element(versions, versions.begin() + kPagesPerReplay, {},
                               [](const PageVersion& version) { return version.key.block; });
      versions.resize(kPagesPerReplay);
    }
    return versions;
  }

  Task<Status> resolve_window(EntryWindow& window) {
    co_await state_.context.fsm_resolver.wait_until_applied(state_.get_store_id(),
                                                            window.range.lsn);
    CO_RETURN_IF_ERROR(co_await refresh_entry_window(state_, window));
    for (bool has_yielded = false; !find_unresolved_versions(window).empty();) {
      ReplayTurn turn;
      const TimePoint wait_start_time = state_.context.runtime.get_time();
      co_await begin_turn(turn);
      // After a long wait the refresh reads new layers. Under the lock, that would keep the wait of
      // every later search as long.
      const bool yields_turn = !has_yielded && !is_background_ &&
                               state_.context.runtime.get_time() - wait_start_time > kLongTurnWait;
      if (yields_turn) turn.lock.reset();
      CO_RETURN_IF_ERROR(co_await refresh_entry_window(state_, window));
      has_yielded = yields_turn;
      if (yields_turn) continue;
      const std::vector<PageVersion> versions = find_unresolved_versions(window);
      if (versions.empty()) break;
      const auto results = co_await replay_versions(versions);
      CO_RETURN_IF_ERROR(store_outcomes(versions, results, window));
      co_await end_turn(turn, versions.size());
    }
    co_return {};
  }

  Status store_outcomes(std::span<const PageVersion> versions,
                        std::span<const Result<ReplayedUpdates>> results, EntryWindow& window) {
    Status status;
    absl::flat_hash_map<BlockNumber, size_t> indexes;
    for (size_t index = 0; index < versions.size(); ++index) {
      if (results[index]) {
        indexes.emplace(versions[index].key.block, index);
      } else if (goal_ == Goal::kResolution && !is_transient(results[index].error().code)) {
        slots_.reset(get_slot(versions[index].key.block));
      } else {
        status = Failure(results[index].error());
      }
    }
    std::vector<FsmEntry> resolved_entries;
    for (FsmEntry& entry : window.entries) {
      const auto found = entry.is_resolved() ? indexes.end() : indexes.find(entry.heap_block);
      if (found == indexes.end() || entry.lsn > versions[found->second].lsn) continue;
      entry.outcome = results[found->second]->find_outcome(entry.lsn);
      if (entry.is_resolved()) resolved_entries.push_back(entry);
    }
    store_resolved_entries(state_, range_.group, resolved_entries);
    return status;
  }

  // Without entries, each selected page is replayed from range_.lsn downwards.
  Task<Status> replay_unlisted_range() {
    std::vector<PageVersion> pending_versions;
    std::vector<PageVersion> unverified_versions;
    const uint32_t stripe_size_pages = state_.identity.stripe_size_pages;
    for (PageKey key = range_.group;
         !key.is_size_key() && get_slot_group(key, stripe_size_pages) == range_.group;
         ++key.block) {
      if (!slots_[get_slot(key.block)]) continue;
      pending_versions.push_back({key, range_.lsn});
      // The slot can come from any version in the range.
      const Lsn first_lsn = range_.after_lsn + 1;
      if (needs_verification(key, first_lsn)) unverified_versions.push_back({key, first_lsn});
    }
    CO_RETURN_IF_ERROR(co_await verify_versions(unverified_versions));
    while (!pending_versions.empty()) {
      const size_t count = std::min(pending_versions.size(), kPagesPerReplay);
      const std::vector<PageVersion> versions(pending_versions.end() - count,
                                              pending_versions.end());
      pending_versions.resize(pending_versions.size() - count);
      ReplayTurn turn;
      co_await begin_turn(turn);
      auto results = co_await replay_versions(versions);
      for (size_t index = 0; index < count; ++index) {
        const PageKey& key = versions[index].key;
        CO_ASSIGN_OR_RETURN(const ReplayedUpdates replayed, std::move(results[index]));
        for (auto update = replayed.updates.rbegin();
             update != replayed.updates.rend() && update->lsn > range_.after_lsn; ++update) {
          add_update(key.block, update->lsn, update->value);
        }
        if (slots_[get_slot(key.block)] && replayed.after_lsn > range_.after_lsn) {
          pending_versions.push_back({key, replayed.after_lsn});
        }
      }
      co_await end_turn(turn, count);
    }
    co_return {};
  }

  StoreState& state_;
  GroupRange range_;  // That remains to be searched.
  SlotSet slots_;     // The same.
  Lsn lookup_lsn_ = range_.lsn;
  Goal goal_;
  bool is_background_;
  std::vector<FsmSlotUpdate> updates_;
};

// Implements FsmUpdateFilter::checks_evidence_only for one slot group.
Task<Status> check_slot_evidence(StoreState& state, PageKey group, Lsn history_start_lsn, Lsn lsn) {
  if (!state.get_layers()->is_loaded && !has_verified_mark(state.get_pointer())) {
    // Unlike load_layers, this waits for the repair of a damaged manifest.
    CO_RETURN_IF_ERROR(co_await state.read_layers<void>(
        [](const LayerSet& /*layers*/) -> Task<Status> { co_return {}; }));
  }
  if (Verifier* const verifier = state.find_verifier()) {
    CO_RETURN_IF_ERROR(co_await verifier->finish_scan());
    const Lsn after_lsn = std::max(history_start_lsn, state.retention_lsn);
    SlotSet slots;
    for (PageKey key = group;
         !key.is_size_key() && get_slot_group(key, state.identity.stripe_size_pages) == group;
         ++key.block) {
      slots[get_slot(key.block)] = verifier->has_indexed_evidence(key, after_lsn);
    }
    // The search checks the versions from which those slots come.
    GroupSearch search(state, {group, after_lsn, lsn}, slots, GroupSearch::Goal::kLastUpdates,
                       false);
    const auto updates = co_await search.run();
    if (!updates && !is_damage(updates.error())) co_return Failure(updates.error());
    if (updates && history_start_lsn < after_lsn) {
      // The other slots come from expired history, which the oldest retained version continues.
      for (const FsmSlotUpdate& update : *updates) slots.reset(get_slot(update.heap_block));
      std::vector<PageKey> keys;
      for (size_t slot = 0; slot < slots.size(); ++slot) {
        const auto block = static_cast<BlockNumber>(group.block - get_slot(group.block) + slot);
        if (slots[slot]) keys.push_back({group.relation, Fork::kMain, block});
      }
      const Status status = co_await verifier->verify_keys(keys, after_lsn);
      if (!status && !is_damage(status.error())) co_return status;
    }
  }
  // The finding need not have reached the leaf's shard yet.
  const QuarantinePtr quarantine = state.get_layers()->quarantine;
  if (!quarantine || has_unconfirmed_failures(state)) co_return {};
  const PageKey leaf_key{group.relation, Fork::kFsm, postgres::get_fsm_leaf_block(group.block)};
  co_return derive_fsm_failures(*quarantine).check_history(leaf_key, lsn, history_start_lsn);
}

}  // namespace

Task<Result<std::vector<FsmSlotUpdate>>> find_fsm_updates(StoreState& state, PageKey heap_key,
                                                          FsmUpdateFilter filter, Lsn lsn) {
  if (heap_key.fork != Fork::kMain) {
    co_return make_error(ErrorCode::kInvalidArgument, "key={} is not a heap page", heap_key);
  }
  const PageKey group = get_slot_group(heap_key, state.identity.stripe_size_pages);
  if (*filter.checks_evidence_only) {
    CO_RETURN_IF_ERROR(co_await check_slot_evidence(state, group, filter.after_lsn, lsn));
    co_return std::vector<FsmSlotUpdate>();
  }
  SlotSet slots;
  for (const uint16_t slot : filter.slots) {
    if (slot >= slots.size()) {
      co_return make_error(ErrorCode::kInvalidArgument, "slot={} is beyond an FSM leaf", slot);
    }
    slots.set(slot);
  }
  state.context.metrics.listed_fsm_lookups.Increment();
  GroupSearch search(state, {group, filter.after_lsn, lsn}, slots,
                     filter.includes_overwritten ? GroupSearch::Goal::kAllUpdates
                                                 : GroupSearch::Goal::kLastUpdates,
                     filter.is_background);
  co_return co_await search.run();
}

Task<Status> resolve_fsm_entries(StoreState& state, GroupRange range) {
  range.lsn = std::min(range.lsn, state.get_position().lsn);
  range.after_lsn = std::max(range.after_lsn, state.retention_lsn);
  GroupSearch search(state, range, SlotSet().set(), GroupSearch::Goal::kResolution, true);
  const auto result = co_await search.run();
  if (result || !is_transient(result.error().code)) co_return {};
  co_return Failure(result.error());
}

}  // namespace pagestore::storage
