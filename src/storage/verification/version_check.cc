#include "storage/verification/version_check.h"

#include "postgres/page.h"
#include "storage/verification/evidence.h"
#include "storage/verification/evidence_scanner.h"
#include "storage/verification/verifier.h"

namespace pagestore::storage {
namespace {

Task<Result<Chain>> load_stored_chain(StoreState& state, const LayerSet& layers, PageKey key,
                                      Lsn lsn) {
  CO_ASSIGN_OR_RETURN(Chain chain, co_await state.reader.gather_chain(layers, key, lsn));
  if (!chain.barrier || !chain.barrier->is_copy()) co_return chain;
  co_return co_await state.reader.load_chain(layers, key, lsn);
}

// Returns true if chain starts with an image at lsn that can describe the previous version.
Result<bool> needs_previous_version(const LayerSet& layers, const PageKey& key, Lsn lsn,
                                    const Chain& chain) {
  const std::optional<Piece>& base = chain.base_piece;
  if (!base || base->kind != PieceKind::kBlockBase || base->lsn != lsn) return false;
  ASSIGN_OR_RETURN(const auto barrier, layers.find_barrier(key, lsn - 1, lsn));
  return !barrier;
}

using VersionChecks = std::vector<std::optional<VersionCheck>>;

Task<VersionChecks> load_checks_together(StoreState& state, LayerSetPtr layers,
                                         std::span<const PendingVersion> versions) {
  std::vector<PageVersion> loaded_versions;
  for (const PendingVersion& version : versions) {
    loaded_versions.push_back({version.key, version.lsn});
    if (version.affects_only_earlier_lsns)
      loaded_versions.push_back({version.key, version.lsn - 1});
  }
  ChainBatch batch =
      co_await state.reader.load_chains(layers, loaded_versions, /*uses_page_cache=*/false);
  state.context.jobs.verification_budget.add_reads(state.context.runtime.get_time(),
                                                   static_cast<int64_t>(batch.device_read_count));
  VersionChecks checks;
  checks.reserve(versions.size());
  auto next_chain = batch.chains.begin();
  for (const auto& [key, lsn, has_previous_chain] : versions) {
    std::optional<Chain> chain = std::move(*next_chain++);
    std::optional<Chain> previous_chain =
        has_previous_chain ? std::move(*next_chain++) : std::nullopt;
    std::optional<VersionCheck>& check = checks.emplace_back();
    if (!chain || lsn <= layers->oldest_lsn) continue;
    if (!needs_previous_version(*layers, key, lsn, *chain)) {
      check = {key, std::move(*chain), {}, layers->memory_layers};
    } else if (previous_chain) {
      check = {key, std::move(*previous_chain), std::move(*chain), layers->memory_layers};
    }
  }
  co_return checks;
}

struct FailedVersion {
  FailedKey failure;
  ValuePtr value;  // Null unless an image of the page before its record contradicts it.
};

// A page that has not changed since a database copy is the same version in the copy's source.
void quarantine_copy_sources(StoreState& state, const LayerSet& layers,
                             const FailedVersion& version) {
  const auto& [failure, value] = version;
  if (!value || !value->page) return;
  for (const CopySource& source : layers.list_copy_sources(failure.key, *value)) {
    if (postgres::get_page_lsn(*value->page) > source.lsn) return;
    state.quarantine_key({source.key, source.history_start_lsn + 1, source.lsn, failure.cause,
                          false, failure.traits});
  }
}

std::vector<FailedVersion> find_failures(const std::vector<VersionCheck>& checks) {
  std::vector<FailedVersion> failures;
  for (const VersionCheck& check : checks) {
    const std::optional<Piece>& base = check.next_chain.base_piece;
    auto failure = verify_chain(check.key, check.chain, base ? &*base : nullptr);
    if (base && !failure) failure = verify_chain(check.key, check.next_chain, nullptr);
    if (!failure) continue;
    failures.push_back({{check.key, failure->first_lsn, failure->last_lsn, failure->cause, false,
                         failure->traits}});
    if (base && failure->last_lsn == base->lsn - 1 && failure->traits.contradicts_image) {
      failures.back().value = replay_chain(check.key, check.chain).value_or(nullptr);
    }
  }
  return failures;
}

}  // namespace

Task<Result<VersionCheck>> load_version_check(StoreState& state, const LayerSet& layers,
                                              PageKey key, Lsn lsn) {
  if (lsn > state.get_position().lsn) co_return co_await state.refuse_future_lsn<VersionCheck>(lsn);
  co_return co_await gather_version_check(state, layers, key, lsn);
}

Task<Result<VersionCheck>> gather_version_check(StoreState& state, const LayerSet& layers,
                                                PageKey key, Lsn lsn) {
  // This is not kLsnTooOld, for which read_layers would consult etcd.
  if (lsn <= layers.oldest_lsn) {
    co_return make_error(ErrorCode::kUnavailable, "version has expired: key={} lsn={}", key, lsn);
  }
  VersionCheck check{.key = key, .payload_owners = layers.memory_layers};
  CO_ASSIGN_OR_RETURN(check.chain, co_await load_stored_chain(state, layers, key, lsn));
  CO_ASSIGN_OR_RETURN(const bool needs_previous,
                      needs_previous_version(layers, key, lsn, check.chain));
  if (needs_previous) {
    check.next_chain = std::move(check.chain);
    CO_ASSIGN_OR_RETURN(check.chain, co_await load_stored_chain(state, layers, key, lsn - 1));
  }
  co_return check;
}

Task<VersionChecks> load_version_checks(StoreState& state,
                                        std::span<const PendingVersion> versions) {
  for (const PendingVersion& version : versions) {
    if (!state.can_read_at(version.lsn)) co_return VersionChecks(versions.size());
  }
  state.is_recently_used = true;
  state.context.trim_caches();
  const LayerSetPtr layers = state.get_layers();
  std::optional<VersionChecks> checks = co_await state.context.snapshots.run_read(
      *layers, state.context.runtime.get_time(), load_checks_together(state, layers, versions));
  co_return checks ? std::move(*checks) : VersionChecks(versions.size());
}

Task<> run_version_checks(StoreState& state, std::vector<VersionCheck> checks,
                          const LayerSet* layers, bool is_ingested) {
  const size_t check_count = checks.size();
  if (check_count == 0) co_return;
  std::vector<FailedVersion> failures = co_await run_offloaded(
      state.context.runtime, std::bind_front(find_failures, std::move(checks)));
  state.context.metrics.verified_versions.Increment(check_count);
  for (FailedVersion& version : failures) {
    version.failure.is_rebuild_attempted = !is_ingested;
    state.quarantine_key(version.failure);
    quarantine_copy_sources(state, layers != nullptr ? *layers : *state.get_layers(), version);
  }
}

Task<Status> verify_layer(StoreState& state, const LayerSet& layers, LayerPtr layer) {
  EvidenceScanner scanner(state, std::move(layer), layers.oldest_lsn, kMaxLsn);
  while (!scanner.is_finished()) {
    CO_ASSIGN_OR_RETURN(const auto versions, co_await scanner.read_next_versions());
    std::vector<VersionCheck> checks;
    for (const PendingVersion& version : versions) {
      Result<VersionCheck> check =
          co_await load_version_check(state, layers, version.key, version.lsn);
      if (check) {
        checks.push_back(std::move(*check));
      } else {
        // It stays queued until the store has its layers, and can repair them.
        state.get_verifier().add_suspect(version);
      }
    }
    co_await run_version_checks(state, std::move(checks), &layers);
  }
  co_return {};
}

}  // namespace pagestore::storage
