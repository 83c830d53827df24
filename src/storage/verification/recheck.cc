#include "storage/verification/recheck.h"

#include <algorithm>

#include "storage/compaction/compaction_policy.h"
#include "storage/compaction/retention.h"
#include "storage/verification/evidence.h"

namespace pagestore::storage {
namespace {

using enum QuarantineCheck::Stage;

bool has_evidence_at(const Chain& chain, Lsn lsn) {
  return std::ranges::any_of(chain.pieces, [&](const Piece& piece) {
    return piece.lsn == lsn && has_image_evidence(piece);
  });
}

// The image that failure contradicts is in the record at last_lsn, or in the base just after it. If
// neither is stored any longer, the entry stays.
Task<Result<bool>> is_false_alarm(StoreState& state, LayerSetPtr layers, FailedKey failure) {
  const PageKey key = failure.key;
  const Lsn lsn = std::max(failure.last_lsn, layers->oldest_lsn);
  if (lsn > state.get_position().lsn) co_return false;
  CO_ASSIGN_OR_RETURN(Chain chain, co_await state.reader.load_chain(*layers, key, lsn));
  Chain next_chain;
  CO_ASSIGN_OR_RETURN(const auto barrier, layers->find_barrier(key, lsn, lsn + 1));
  if (lsn == failure.last_lsn && lsn < state.get_position().lsn && !barrier) {
    CO_ASSIGN_OR_RETURN(next_chain, co_await state.reader.gather_chain(*layers, key, lsn + 1));
  }
  co_return co_await run_offloaded(
      state.context.runtime,
      [key, lsn, last_lsn = failure.last_lsn, chain = std::move(chain),
       next_chain = std::move(next_chain), payload_owners = layers->memory_layers] {
        if (has_evidence_at(next_chain, lsn + 1)) {
          return matches_all_evidence(key, chain, &next_chain.pieces.back());
        }
        return has_evidence_at(chain, last_lsn) && matches_all_evidence(key, chain, nullptr);
      });
}

// A compaction of the oldest layer can remove the database copies that have kept an entry.
Lsn get_gc_cutoff_lsn(const LayerSet& layers) {
  return layers.layers.empty() ? Lsn{} : layers.layers.front().layer->info.gc_cutoff_lsn;
}

Lsn get_expired_lsn(const StoreState& state) {
  return std::max(state.get_layers()->oldest_lsn,
                  std::min(state.retention_lsn, state.get_pointer().prepared_lsn));
}

// Returns a lower bound of the Value::history_start_lsn of key at lsn, without replay of deltas.
Task<Result<Lsn>> find_history_start(StoreState& state, const LayerSet& layers, PageKey key,
                                     Lsn lsn) {
  CO_ASSIGN_OR_RETURN(const Chain chain, co_await state.reader.gather_chain(layers, key, lsn));
  if (chain.barrier && chain.barrier->is_copy()) co_return Lsn{};
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<Value> value, make_initial_value(key, chain));
  if (chain.base_piece) CO_RETURN_IF_ERROR(redo_piece(*chain.base_piece, *value));
  co_return value->history_start_lsn;
}

// Returns true if the quarantine has ended at or below lsn, for the key and for its copies.
Task<Result<bool>> has_expired(StoreState& state, LayerSetPtr layers, FailedKey failure, Lsn lsn) {
  const PageKey key = failure.key;
  if (failure.last_lsn >= lsn || lsn > state.get_position().lsn) co_return false;
  if (is_dependent(key)) {
    // Only a logged image or a barrier ends its quarantine, and replay would need other shards.
    CO_ASSIGN_OR_RETURN(const Lsn end_lsn, co_await find_history_start(state, *layers, key, lsn));
    co_return end_lsn >= failure.last_lsn &&
        !layers->is_copy_source(key, failure.first_lsn, end_lsn);
  }
  CO_ASSIGN_OR_RETURN(Chain chain, co_await state.reader.load_chain(*layers, key, lsn));
  const ValuePtr value = co_await run_offloaded(
      state.context.runtime,
      [key, chain = std::move(chain), payload_owners = layers->memory_layers] {
        return replay_chain(key, chain).value_or(nullptr);
      });
  if (!value) co_return false;
  // Only a page can contradict an image. If it is absent, a barrier has been dropped with it.
  const bool is_removed =
      failure.traits->contradicts_image && !value->page && value->history_start_lsn == Lsn{};
  const Lsn end_lsn = is_removed ? lsn : value->history_start_lsn;
  co_return end_lsn >= failure.last_lsn && !layers->is_copy_source(key, failure.first_lsn, end_lsn);
}

// A split's child inherits the entries of its sibling, which only the sibling can recheck.
Task<Status> remove_foreign_failures(StoreState& state, uint64_t term) {
  const ShardIdentity& shard = state.identity;
  const Quarantine quarantine = copy_quarantine(state.get_layers()->quarantine);
  for (const FailedKey& failure : quarantine.failed_keys) {
    if (shard.range.contains(compute_stripe_hash(failure.key, shard.stripe_size_pages))) continue;
    CO_RETURN_IF_ERROR(state.apply_edit(term, {.key_rebuilds = {{failure, true}}}));
    co_await yield_to_io(state.context.runtime);
  }
  co_return {};
}

// Returns the number of removed entries.
Task<Result<size_t>> remove_false_alarms(StoreState& state, uint64_t term) {
  size_t removed_count = 0;
  const Quarantine quarantine = copy_quarantine(state.get_layers()->quarantine);
  const Lsn cutoff_lsn = compute_cutoff_lsn(*state.get_layers(), get_expired_lsn(state));
  for (const FailedKey& failure : quarantine.failed_keys) {
    Result<bool> has_ended = co_await has_expired(state, state.get_layers(), failure, cutoff_lsn);
    // The failed versions are stored until a compaction, and the manifest must refuse their LSNs.
    const VersionEdit edit{.oldest_lsn = has_ended.value_or(false) ? cutoff_lsn : Lsn{},
                           .key_rebuilds = {{failure, true}}};
    if (has_ended && !*has_ended && state.quarantine_check.stage != kRechecked &&
        failure.traits->contradicts_image) {
      has_ended = co_await is_false_alarm(state, state.get_layers(), failure);
    }
    if (!has_ended && is_transient(has_ended.error().code)) co_return Failure(has_ended.error());
    if (!has_ended.value_or(false)) continue;
    CO_RETURN_IF_ERROR(state.apply_edit(term, edit));
    state.context.findings.report_repair(FindingTarget::kPage, state.identity.database_id,
                                         to_string(failure.key), "superseded");
    ++removed_count;
  }
  co_return removed_count;
}

}  // namespace

bool has_unconfirmed_failures(const StoreState& state) {
  const QuarantinePtr& quarantine = state.get_layers()->quarantine;
  return quarantine && state.quarantine_check.stage == kUnchecked &&
         std::ranges::any_of(quarantine->failed_keys, [&](const FailedKey& failure) {
           return failure.traits->contradicts_image &&
                  !state.versions.get_unpublished_failures().includes(failure);
         });
}

Task<Status> confirm_failures(StoreState& state) {
  if (!has_unconfirmed_failures(state)) co_return {};
  const QuarantinePtr quarantine = state.get_layers()->quarantine;
  for (const FailedKey& failure : quarantine->failed_keys) {
    if (state.quarantine_check.stage != kUnchecked) co_return {};
    if (!failure.traits->contradicts_image) continue;
    const Result<bool> is_false = co_await is_false_alarm(state, state.get_layers(), failure);
    if (!is_false && is_transient(is_false.error().code)) co_return Failure(is_false.error());
    if (is_false.value_or(false)) co_return {};
  }
  state.quarantine_check.stage = std::max(state.quarantine_check.stage, kConfirmed);
  state.host.on_failures_changed();
  co_return {};
}

bool needs_quarantine_recheck(const StoreState& state) {
  const LayerSet& layers = *state.get_layers();
  if (!layers.quarantine || !state.versions.is_primary()) return false;
  return !layers.quarantine->failed_keys.empty() &&
         (state.quarantine_check.stage != kRechecked ||
          state.quarantine_check.expired_lsn < get_expired_lsn(state) ||
          state.quarantine_check.gc_cutoff_lsn < get_gc_cutoff_lsn(layers));
}

Task<Status> recheck_quarantine(StoreState& state, uint64_t term) {
  CO_RETURN_IF_ERROR(co_await state.load_layers());
  const QuarantinePtr previous = state.get_layers()->quarantine;
  const Lsn expired_lsn = get_expired_lsn(state);
  const Lsn gc_cutoff_lsn = get_gc_cutoff_lsn(*state.get_layers());
  CO_RETURN_IF_ERROR(co_await remove_foreign_failures(state, term));
  // A page of a copied database is unreadable until the entry of its source has been removed.
  for (size_t removed_count = 1; removed_count > 0;) {
    CO_ASSIGN_OR_RETURN(removed_count, co_await remove_false_alarms(state, term));
  }
  if (std::exchange(state.quarantine_check.stage, kRechecked) != kRechecked) {
    state.host.on_failures_changed();
  }
  state.quarantine_check.expired_lsn = expired_lsn;
  state.quarantine_check.gc_cutoff_lsn = gc_cutoff_lsn;
  if (previous == state.get_layers()->quarantine) co_return {};
  state.notify_change();
  co_return co_await restore_dependent_images(state, term);
}

}  // namespace pagestore::storage
