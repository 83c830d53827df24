#include "storage/fsm/heap_page_replay.h"

#include <algorithm>

#include "runtime/concurrency.h"
#include "storage/fsm/fsm_entry_reader.h"
#include "storage/verification/evidence.h"

namespace pagestore::storage {
namespace {

constexpr size_t kConcurrentLoadCount = 16;
constexpr Duration kStallCheckInterval = 100ms;

// Owns everything that it uses, so it runs on the thread pool.
struct ReplayJob {
  PageVersion version;
  Chain chain;
  std::vector<MemoryLayerEntry> payload_owners;
  QuarantinePtr quarantine;
  std::optional<FsmResolver::ReplayedPage> continuation;
  bool is_for_outline = false;  // Its LSN is the store's position when it is loaded.
  bool is_loaded = false;       // And has not run yet.
  bool has_been_loaded = false;
  std::optional<ReplayedUpdates> result;
  postgres::HeapOutline outline;
  Lsn outline_lsn = version.lsn;
  std::vector<FsmEntry> entries;  // Of the chain and of the continuation.
};

// value is the state at lsn. updates start with the last one of the base, which is at base_lsn.
ReplayedUpdates make_result(std::vector<FsmUpdate> updates, Lsn base_lsn, const Value& value,
                            Lsn lsn) {
  const bool has_base_update = !updates.empty() && updates.front().lsn <= base_lsn;
  const Lsn after_lsn = has_base_update ? updates.front().lsn - 1 : value.history_start_lsn;
  return {std::min(after_lsn, lsn - 1), std::move(updates)};
}

// Redo on the outline resolves the page's later entries too, so that it is loaded only once.
void resolve_later_entries(ReplayJob& job, OutlineTable& table) {
  constexpr uint64_t kStoreId = 0;
  if (!job.continuation || !table.add_page(kStoreId, job.version.key, job.outline)) return;
  const std::vector<Piece> pieces = job.continuation->copy_later_pieces();
  for (const Piece& piece : pieces) {
    const FsmOutcome outcome = table.apply_piece(kStoreId, piece);
    if (outcome != FsmOutcome::kUnresolved && has_fsm_entry(piece)) {
      job.entries.push_back({piece.lsn, piece.key.block, outcome});
    }
  }
  postgres::HeapOutline outline = table.remove_page(kStoreId, job.version.key);
  if (outline.is_empty() || pieces.empty()) return;
  job.outline = std::move(outline);
  job.outline_lsn = pieces.back().lsn;
}

Status run_job(ReplayJob& job, OutlineTable& table) {
  const auto& [key, lsn] = job.version;
  const Chain chain = std::move(job.chain);
  ASSIGN_OR_RETURN(const std::shared_ptr<Value> value, make_initial_value(key, chain));
  std::vector<FsmUpdate> updates;
  if (value->fsm_update) updates.push_back(*value->fsm_update);
  RETURN_IF_ERROR(apply_pieces(chain.pieces, *value, &updates));
  if (job.quarantine)
    RETURN_IF_ERROR(job.quarantine->check_history(key, lsn, value->history_start_lsn));
  job.result = make_result(std::move(updates), chain.after_lsn, *value, lsn);
  for (const Piece& piece : chain.pieces) {
    if (!has_fsm_entry(piece)) continue;
    job.entries.push_back({piece.lsn, key.block, job.result->find_outcome(piece.lsn)});
  }
  if (value->page) job.outline.assign(*value->page);
  resolve_later_entries(job, table);
  return {};
}

// Returns the page without its outline, if the in-memory layers have all of its later pieces.
std::optional<FsmResolver::ReplayedPage> find_continuation(const StoreState& state,
                                                           const PageVersion& version) {
  const LayerSet& layers = *state.get_layers();
  const auto& [key, lsn] = version;
  const auto has_later_pieces = [&](const StoredLayerEntry& entry) {
    return entry.layer->info.max_lsn > lsn;
  };
  if (!layers.is_loaded || lsn > state.get_position().lsn || lsn < layers.oldest_lsn ||
      std::ranges::any_of(layers.select_live_layers(), has_later_pieces) ||
      layers.may_have_barrier(key, lsn, kMaxLsn)) {
    return std::nullopt;
  }
  FsmResolver::ReplayedPage page{key, lsn};
  for (const MemoryLayerEntry& entry : layers.memory_layers) {
    page.piece_lists.emplace_back(entry.layer, entry.layer->get_pieces(key, kMaxLsn));
  }
  return page;
}

struct JobBatch {
  std::span<ReplayJob> remaining_jobs;
  size_t chain_bytes = 0;
};

void set_chain(StoreState& state, const LayerSet& layers, Chain chain, ReplayJob& job) {
  job.chain = std::move(chain);
  job.payload_owners = layers.memory_layers;
  job.quarantine = layers.quarantine;
  job.continuation = find_continuation(state, job.version);
  job.is_loaded = job.has_been_loaded = true;
}

void charge_device_reads(StorageContext& context, size_t read_count) {
  const TimePoint now = context.runtime.get_time();
  context.jobs.fsm_replay_budget.add_reads(now, static_cast<int64_t>(read_count));
  context.jobs.retention_budget.add_reads(now, static_cast<int64_t>(read_count));
}

Task<> load_jobs_together(StoreState& state, std::span<ReplayJob> jobs) {
  const LayerSetPtr layers = state.get_layers();
  std::vector<PageVersion> versions;
  for (ReplayJob& job : jobs) {
    if (job.is_for_outline) job.version.lsn = job.outline_lsn = state.get_position().lsn;
    if (!state.can_read_at(job.version.lsn)) co_return;
    versions.push_back(job.version);
  }
  // A read can be waiting for them.
  ChainBatch batch =
      co_await state.reader.load_chains(layers, versions, /*uses_page_cache=*/true, IoClass::kRead);
  charge_device_reads(state.context, batch.device_read_count);
  for (size_t index = 0; index < jobs.size(); ++index) {
    if (!batch.chains[index]) continue;
    co_await state.context.background_slicer.wait_for_turn();
    set_chain(state, *layers, std::move(*batch.chains[index]), jobs[index]);
  }
}

Task<Status> load_next_job(StoreState& state, JobBatch& batch) {
  // Each further batch waits for the thread pool, which delays the recovery after an outage.
  if (batch.chain_bytes > state.context.chain_budget.get_max_batch_bytes() &&
      state.context.options.is_under_memory_pressure()) {
    co_return {};
  }
  ReplayJob& job = batch.remaining_jobs.front();
  batch.remaining_jobs = batch.remaining_jobs.subspan(1);
  if (job.has_been_loaded) co_return {};
  co_await state.context.background_slicer.wait_for_turn();
  if (job.is_for_outline) job.version.lsn = job.outline_lsn = state.get_position().lsn;
  const LayerSetPtr layers = state.get_layers();
  const auto& [key, lsn] = job.version;
  if (!layers->is_loaded || lsn > state.get_position().lsn) co_return {};
  Result<Chain> chain = co_await state.reader.load_chain(*layers, key, lsn);
  if (!chain) co_return {};
  charge_device_reads(state.context, chain->device_read_count);
  batch.chain_bytes += count_owned_bytes(*chain);
  set_chain(state, *layers, std::move(*chain), job);
  co_return {};
}

// Releases permit once no load of the jobs ends while fetches are in progress, as in an outage of
// the object store. From then on the ChainBudget bounds the loaded chains. Runs until cancelled.
Task<> release_permit_on_stall(StorageContext& context, std::span<const ReplayJob> jobs,
                               std::optional<Semaphore::Permit>& permit) {
  const auto count_loaded_jobs = [&] { return std::ranges::count_if(jobs, &ReplayJob::is_loaded); };
  ChainBudget::Account account(context.chain_budget);
  for (size_t charged_bytes = 0;;) {
    const auto previous_count = count_loaded_jobs();
    co_await sleep_for(context.runtime, kStallCheckInterval);
    if (count_loaded_jobs() == previous_count && context.disk_cache.get_fetch_count() > 0 &&
        context.chain_budget.has_spare_bytes() && !context.options.is_under_memory_pressure()) {
      permit.reset();
    }
    if (permit) continue;
    size_t byte_count = 0;
    for (const ReplayJob& job : jobs) byte_count += count_owned_bytes(job.chain);
    account.add_held_bytes(byte_count - std::exchange(charged_bytes, byte_count));
  }
}

Task<> load_and_run_jobs(StoreState& state, std::vector<ReplayJob>& jobs) {
  Runtime& runtime = state.context.runtime;
  Semaphore& permits = state.context.jobs.fsm_replay_permits;
  std::optional<Semaphore::Permit> permit(co_await permits.acquire());
  co_await load_jobs_together(state, jobs);
  for (size_t remaining_count = jobs.size(); remaining_count > 0;) {
    JobBatch batch{std::span(jobs).last(remaining_count)};
    TaskGroup stall_check;
    stall_check.spawn(release_permit_on_stall(state.context, jobs, permit));
    (void)co_await run_concurrently(runtime, remaining_count, kConcurrentLoadCount,
                                    [&](size_t /*index*/) { return load_next_job(state, batch); });
    if (!permit) {
      Semaphore::Permit next_permit = co_await permits.acquire();
      permit.emplace(std::move(next_permit));
    }
    stall_check.cancel_all();
    remaining_count = batch.remaining_jobs.size();
    jobs = co_await run_offloaded(runtime, [jobs = std::move(jobs)]() mutable {
      OutlineTable table(SIZE_MAX);
      for (ReplayJob& job : jobs) {
        if (std::exchange(job.is_loaded, false)) (void)run_job(job, table);
      }
      return std::move(jobs);
    });
  }
}

// A version below the last flush leaves no outline. Lookups that lag by more than a flush would so
// have to replay the page for each of its later changes too, and would never catch up.
void add_outline_jobs(StoreState& state, std::span<const PageVersion> versions,
                      std::vector<ReplayJob>& jobs) {
  if (state.is_sealed || state.get_layers()->memory_layers.empty()) return;
  for (const PageVersion& version : versions) {
    // A change that is about to expire says nothing about the next ones.
    if (version.lsn > state.target_lsn && !find_continuation(state, version) &&
        state.context.fsm_resolver.take_outline_request(state.get_store_id(), version.key)) {
      jobs.push_back({.version = version, .is_for_outline = true});
    }
  }
}

void keep_results(StoreState& state, ReplayJob& job) {
  const LayerSet& layers = *state.get_layers();
  if (has_failed_by(layers, job.version.key, kMaxLsn)) return;
  const PageKey group = get_slot_group(job.version.key, state.identity.stripe_size_pages);
  for (const FsmEntry& entry : job.entries) resolve_in_memory(layers, group, entry);
  if (auto page = find_continuation(state, {job.version.key, job.outline_lsn});
      page && !job.outline.is_empty()) {
    page->outline = std::move(job.outline);
    state.context.fsm_resolver.add_page(state.get_store_id(), state.get_position(),
                                        std::move(*page));
  }
}

// An ordinary read retries, repairs and reports what has made a job fail.
Task<Result<ReplayedUpdates>> read_last_update(StoreState& state, PageVersion version) {
  CO_ASSIGN_OR_RETURN(const ValuePtr value, co_await state.read_value(version.key, version.lsn));
  std::vector<FsmUpdate> updates;
  if (value->fsm_update) updates.push_back(*value->fsm_update);
  co_return make_result(std::move(updates), version.lsn, *value, version.lsn);
}

bool has_lost_pieces(const StoreState& state, const LayerSet& layers, const PageVersion& version,
                     Lsn base_lsn) {
  const LayerKey key = make_layer_key(version.key, state.identity.stripe_size_pages);
  return layers.quarantine && !layers.quarantine->check_pieces(key, base_lsn, version.lsn);
}

Result<ReplayedUpdates> redo_without_evidence(const PageVersion& version, const Chain& chain,
                                              const QuarantinePtr& quarantine) {
  ASSIGN_OR_RETURN(const std::shared_ptr<Value> value, make_initial_value(version.key, chain));
  std::vector<FsmUpdate> updates;
  if (value->fsm_update) updates.push_back(*value->fsm_update);
  for (const Piece& piece : chain.pieces) {
    value->fsm_update.reset();
    if (const Status status = redo_piece(piece, *value); !status) {
      if (quarantine)
        RETURN_IF_ERROR(
            quarantine->check_history(version.key, version.lsn, value->history_start_lsn));
      return Failure(status.error());
    }
    if (value->fsm_update) updates.push_back(*value->fsm_update);
  }
  if (quarantine) {
    RETURN_IF_ERROR(select_unconfirmed_free_space(quarantine->select_failures({&version.key, 1}))
                        .check_history(version.key, version.lsn, value->history_start_lsn));
  }
  ReplayedUpdates result = make_result(std::move(updates), chain.after_lsn, *value, version.lsn);
  result.is_quarantined = true;
  return result;
}

Task<Result<ReplayedUpdates>> replay_from_layers(StoreState& state, const LayerSet& layers,
                                                 PageVersion version) {
  LayerSet unchecked_layers = layers;
  unchecked_layers.quarantine = nullptr;
  CO_ASSIGN_OR_RETURN(
      Chain chain, co_await state.reader.gather_chain(unchecked_layers, version.key, version.lsn));
  // The source of a copy can be quarantined too.
  if (has_lost_pieces(state, layers, version, chain.after_lsn) ||
      (chain.barrier && chain.barrier->is_copy())) {
    co_return make_error(ErrorCode::kCorruption,
                         "key={} is quarantined at lsn={}, and its free space is unknown",
                         version.key, version.lsn);
  }
  co_return co_await run_offloaded(
      state.context.runtime, [version, chain = std::move(chain), quarantine = layers.quarantine,
                              payload_owners = layers.memory_layers] {
        return redo_without_evidence(version, chain, quarantine);
      });
}

}  // namespace

FsmOutcome ReplayedUpdates::find_outcome(Lsn lsn) const {
  if (lsn <= after_lsn) return FsmOutcome::kUnresolved;
  const auto update = std::ranges::lower_bound(updates, lsn, {}, &FsmUpdate::lsn);
  return update != updates.end() && update->lsn == lsn ? FsmOutcome{update->value}
                                                       : FsmOutcome::kNoUpdate;
}

Task<std::vector<Result<ReplayedUpdates>>> replay_heap_pages(
    StoreState& state, std::span<const PageVersion> versions) {
  StorageContext& context = state.context;
  context.metrics.replayed_fsm_lookups.Increment(static_cast<double>(versions.size()));
  std::vector<ReplayJob> jobs;
  for (const PageVersion& version : versions) jobs.push_back({version});
  add_outline_jobs(state, versions, jobs);
  co_await load_and_run_jobs(state, jobs);
  std::vector<Result<ReplayedUpdates>> results;
  std::optional<Error> outage;  // Every further read would wait for it too.
  for (ReplayJob& job : jobs) {
    co_await context.background_slicer.wait_for_turn();
    if (job.result) keep_results(state, job);
    if (job.is_for_outline) continue;
    if (job.result) {
      results.emplace_back(std::move(*job.result));
    } else if (outage) {
      results.emplace_back(Failure(*outage));
    } else {
      const auto& result = results.emplace_back(co_await read_last_update(state, job.version));
      if (!result && is_transient(result.error().code)) outage = result.error();
    }
  }
  co_return results;
}

Task<bool> has_quarantine_ended(StoreState& state, PageVersion version, Lsn lookup_lsn) {
  if (const LayerSet& layers = *state.get_layers();
      !has_failed_by(layers, version.key, version.lsn) &&
      !has_lost_pieces(state, layers, version, {})) {
    co_return false;
  }
  // A sealed shard never sees the page's next image, and retention is about to drop the history
  // that a later lookup would need.
  if (state.is_sealed || lookup_lsn <= state.target_lsn) co_return true;
  for (const Lsn lsn : {lookup_lsn, state.get_position().lsn}) {
    if (co_await state.read_value(version.key, lsn)) co_return true;
  }
  co_return false;
}

Task<Result<ReplayedUpdates>> replay_quarantined_version(StoreState& state, PageVersion version) {
  return state.read_layers<ReplayedUpdates>([&state, version](const LayerSet& layers) {
    if (version.lsn > state.get_position().lsn) {
      return state.refuse_future_lsn<ReplayedUpdates>(version.lsn);
    }
    return replay_from_layers(state, layers, version);
  });
}

}  // namespace pagestore::storage
