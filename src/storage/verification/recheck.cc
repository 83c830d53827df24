#include "storage/verification/recheck.h"

#include <algorithm>

#include "storage/compaction/retention.h"
#include "storage/verification/evidence.h"

namespace pagestore::storage {
namespace {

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
  if (lsn == failure.last_lsn && lsn < state.get_position().lsn &&
      !layers->find_barrier(key, lsn, lsn + 1)) {
    CO_ASSIGN_OR_RETURN(next_chain, co_await state.reader.gather_chain(*layers, key, lsn + 1));
  }
  co_return co_await run_offloaded(
      state.context.runtime,
      [key, lsn, last_lsn = failure.last_lsn, chain = std::move(chain),
       next_chain = std::move(next_chain), payload_owners = layers->memory_layers] {
        if (has_evidence_at(next_chain, lsn + 1)) {
          return matches_all_evidence(key, chain, &next_chain.pieces.back());
        }
        if (has_evidence_at(chain, last_lsn)) return matches_all_evidence(key, chain, nullptr);
        // The quarantine has ended below the oldest readable LSN.
        const Result<ValuePtr> value = replay_chain(key, chain);
        return value && (*value)->history_start_lsn >= last_lsn;
      });
}

// Returns the number of removed entries.
Task<Result<size_t>> remove_false_alarms(StoreState& state, uint64_t term) {
  size_t removed_count = 0;
  const Quarantine quarantine = copy_quarantine(state.get_layers()->quarantine);
  for (const FailedKey& failure : quarantine.failed_keys) {
    if (!is_image_failure(failure.cause)) continue;
    const Result<bool> is_false = co_await is_false_alarm(state, state.get_layers(), failure);
    if (!is_false && is_transient(is_false.error().code)) co_return Failure(is_false.error());
    if (!is_false.value_or(false)) continue;
    CO_RETURN_IF_ERROR(state.apply_edit(term, {.key_rebuild = {{failure, true}}}));
    state.context.findings.report_repair(FindingTarget::kPage, state.identity.database_id,
                                         to_string(failure.key), "superseded");
    ++removed_count;
  }
  co_return removed_count;
}

}  // namespace

bool needs_quarantine_recheck(const StoreState& state) {
  const QuarantinePtr& quarantine = state.get_layers()->quarantine;
  return quarantine && !state.is_quarantine_rechecked && state.versions.is_primary() &&
         std::ranges::any_of(quarantine->failed_keys, is_image_failure, &FailedKey::cause);
}

Task<Status> recheck_quarantine(StoreState& state, uint64_t term) {
  const QuarantinePtr previous = state.get_layers()->quarantine;
  // A page of a copied database is unreadable until the entry of its source has been removed.
  for (size_t removed_count = 1; removed_count > 0;) {
    CO_ASSIGN_OR_RETURN(removed_count, co_await remove_false_alarms(state, term));
  }
  state.is_quarantine_rechecked = true;
  if (previous == state.get_layers()->quarantine) co_return {};
  state.notify_change();
  co_return co_await restore_dependent_images(state, term);
}

}  // namespace pagestore::storage
