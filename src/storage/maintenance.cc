#include "storage/maintenance.h"

#include <algorithm>
#include <cmath>

#include "base/log.h"
#include "base/test_hook.h"
#include "storage/compaction/layer_builder.h"
#include "storage/compaction/retention.h"
#include "storage/verification/verifier.h"

namespace pagestore::storage {
namespace {

constexpr Duration kFirstRetryDelay = 20ms;
constexpr Duration kMaxRetryDelay = 2s;
constexpr Duration kCompactionRetryDelay = 5s;
constexpr uint32_t kMaxCompactionCount = 3;
constexpr uint8_t kMaxDeferredFlushCount = 60;
// The cost of replaying a log entry, apart from its records.
constexpr uint64_t kEntryOverheadBytes = 1 * kKiB;
constexpr size_t kEarlyClaimBytes = 256 * kKiB;
// A shard with less than this fraction of the hash space multiplies max_unflushed_log_bytes
// accordingly, by up to kMaxLogLimitFactor. So the number of a database's flushes follows its
// bytes, and not its shards. See journal/requests-follow-bytes.md.
constexpr uint64_t kMaxFlushesPerLogLimit = 48;
constexpr uint64_t kMaxLogLimitFactor = 8;

// Counts one waiter or task for the lifetime of a coroutine frame.
template <typename Count>
class ScopedIncrement {
 public:
  explicit ScopedIncrement(Count& count) : count_(++count) {}
  ScopedIncrement(const ScopedIncrement&) = delete;
  ~ScopedIncrement() { --count_; }

 private:
  Count& count_;
};

// Frees the cached index of a replaced layer, which would otherwise stay until the cache is full.
Task<> erase_cached_index(StorageContext& context, LayerPtr layer) {
  constexpr size_t kLeavesBetweenYields = 64;
  for (size_t index = 0; index < layer->info.files.size(); ++index) {
    const IndexCacheKey root_key{layer->files[index]->get_id(),
                                 layer->info.files[index].root.offset};
    const IndexBlockPtr* const cached = context.index_cache.peek(root_key);
    if (cached == nullptr) continue;
    const IndexBlockPtr root = *cached;
    context.index_cache.erase(root_key);
    for (size_t leaf_count = 0; const IndexEntry& leaf : root->unpack_entries()) {
      if (leaf_count++ % kLeavesBetweenYields == 0) co_await yield_to_io(context.runtime);
      context.index_cache.erase({root_key.file_id, leaf.block.offset});
    }
  }
}

}  // namespace

const std::array<Maintenance::Activity, Maintenance::kActivityCount> Maintenance::kActivities{{
    {"publication", &Maintenance::needs_publisher, &Maintenance::publish_or_unpin_layers},
    {"flush", &Maintenance::needs_flush, &Maintenance::flush_oldest_layer},
    {"local merge", &Maintenance::needs_local_merge, &Maintenance::merge_unpublished_layers},
    {"retention", &Maintenance::needs_preparation, &Maintenance::prepare_target},
    {"compaction", &Maintenance::needs_compaction_check, &Maintenance::start_compactions},
    {"repair", &Maintenance::needs_repair, &Maintenance::run_repairs},
    {"verification", &Maintenance::needs_evidence_scan, &Maintenance::scan_evidence},
    {"quarantine load", &Maintenance::needs_quarantine, &Maintenance::load_quarantine},
    {"pointer poll", &Maintenance::needs_polling, &Maintenance::poll_pointer},
}};

void Maintenance::start_tasks() {
  for (size_t index = 0; index < kActivityCount; ++index) {
    if (is_running_[index] || !(this->*kActivities[index].is_needed)()) continue;
    is_running_[index] = true;
    tasks_.spawn(run_activity(index));
  }
  if (state_.versions.is_primary() && !is_age_timer_running_) start_age_timer();
  if (!state_.versions.is_primary() && reported_space_) report_space(nullptr);
}

void Maintenance::report_space(std::unique_ptr<SpaceUsage> usage) {
  const auto add_usage = [&metrics = state_.context.metrics](const SpaceUsage& part, double sign) {
    metrics.stored_bytes.Increment(sign * part.stored_bytes);
    metrics.retained_piece_bytes.Increment(sign * part.retained_bytes);
    metrics.expired_piece_bytes.Increment(sign * part.expired_bytes);
  };
  if (usage) add_usage(*usage, 1);
  if (reported_space_) add_usage(*reported_space_, -1);
  reported_space_ = std::move(usage);
}

Task<> Maintenance::run_activity(size_t index) {
  const Activity& activity = kActivities[index];
  Backoff backoff(state_.context.runtime, kFirstRetryDelay, kMaxRetryDelay);
  co_await yield_to_io(state_.context.runtime);
  while ((this->*activity.is_needed)()) {
    const Status status = co_await (this->*activity.step)();
    if (!status && state_.has_lost_layer()) state_.rewind_to_pointer();
    if (!status) state_.check_damage();
    state_.notify_change();
    if (status) {
      backoff.reset();
    } else {
      report_failure(activity.name, status.error());
      co_await backoff.sleep();
    }
  }
  is_running_[index] = false;
}

void Maintenance::report_failure(const char* activity_name, const Error& error) {
  if (error.code == ErrorCode::kNotLeader) return;
  state_.context.metrics.background_failures.Increment();
  if (is_transient(error.code)) state_.context.disk_cache.record_io_failure();
  get_active_state().last_failure = fmt::format("{} failed: {}", activity_name, error);
  log_warning("maintenance_failed",
              {{"database_id", static_cast<uint64_t>(state_.identity.database_id)},
               {"shard_id", static_cast<uint64_t>(state_.identity.shard_id)},
               {"error", get_active_state().last_failure}});
}

void Maintenance::start_age_timer() {
  const uint64_t index =
      std::max(state_.get_pointer().position.index, publisher_.get_requested_index());
  // Control entries alone, such as a new log leader's, do not make every idle shard publish.
  const bool has_advanced = state_.get_position().index > index &&
                            state_.get_position().lsn > state_.get_pointer().position.lsn;
  if (!has_advanced && state_.versions.find_active_layer() == nullptr) return;
  is_age_timer_running_ = true;
  age_timer_.start(state_.context.options.max_flush_age, [this] {
    is_age_timer_running_ = false;
    if (!state_.versions.is_primary()) return;
    // A shard that is flushed by size has no old data, and restarts the timer.
    if (state_.get_pointer().position.index < aged_index_ ||
        state_.get_position().index == aged_index_) {
      if (is_aged_flush_worthwhile() || ++deferred_flush_count_ >= kMaxDeferredFlushCount) {
        request_flush();
      }
    }
    start_tasks();
  });
  aged_index_ = state_.get_position().index;
}

// The intervals are the same for all shards of a database, so that one backup and one collection
// follow their flushes, and differ between databases.
bool Maintenance::is_aged_flush_worthwhile() const {
  const uint64_t interval_bytes = state_.context.options.log_bytes_per_aged_flush;
  if (state_.get_buffered_bytes() >= interval_bytes) return true;
  const uint64_t offset =
      mix_bits(static_cast<uint64_t>(state_.identity.database_id)) % interval_bytes;
  const auto get_interval_number = [&](const LogPosition& position) {
    const Lsn lsn = position.lsn != Lsn{} ? position.lsn : first_lsn_;
    return (offset + lsn.value + position.index * kEntryOverheadBytes) / interval_bytes;
  };
  return get_interval_number(state_.get_position()) !=
         get_interval_number(state_.get_pointer().position);
}

void Maintenance::limit_unflushed_log() {
  if (first_lsn_ == Lsn{}) first_lsn_ = state_.get_position().lsn;
  const HashRange range = state_.identity.range;
  const uint64_t shard_count = (uint64_t{1} << 32) / (uint64_t{range.last} - range.first + 1);
  const uint64_t half_bytes =
      state_.context.options.max_unflushed_log_bytes / 2 *
      std::clamp(shard_count, kMaxFlushesPerLogLimit, kMaxLogLimitFactor * kMaxFlushesPerLogLimit) /
      kMaxFlushesPerLogLimit;
  // The shard's hashes spread the flushes of one database's shards over time.
  const uint64_t max_bytes = half_bytes + mix_bits(range.last) % half_bytes;
  const Lsn flushed_lsn = std::max(state_.get_pointer().position.lsn, flush_request_lsn_);
  if (state_.versions.is_primary() && state_.get_position().lsn > flushed_lsn + max_bytes)
    request_flush();
}

void Maintenance::request_flush() {
  deferred_flush_count_ = 0;
  flush_request_lsn_ = state_.get_position().lsn;
  state_.versions.freeze_active_layer();
  publisher_.request_publication();
}

void Maintenance::seal() {
  if (std::exchange(state_.is_sealed, true)) return;
  // A frozen layer makes a primary flush, also one that is promoted later.
  state_.versions.freeze_active_layer();
  start_tasks();
}

Task<Result<ManifestPointer>> Maintenance::flush() {
  const ScopedIncrement waiter(flush_waiter_count_);
  const uint64_t index = state_.get_position().index;
  const TimePoint deadline =
      state_.context.runtime.get_time() + state_.context.options.flush_timeout;
  if (state_.versions.is_primary()) request_flush();
  start_tasks();
  while (!has_term() || state_.get_pointer().position.index < index) {
    if (!state_.versions.is_primary()) {
      co_return make_error(ErrorCode::kNotLeader, "cannot flush a secondary: shard_id={}",
                           static_cast<uint64_t>(state_.identity.shard_id));
    }
    if (!co_await state_.changed.wait_until(deadline)) {
      co_return make_error(
          ErrorCode::kTimeout, "flush timed out: index={} published_index={} last_failure=\"{}\"",
          index, state_.get_pointer().position.index, get_active_state().last_failure);
    }
  }
  co_return state_.get_pointer();
}

// A nearly empty store may close without ever flushing.
bool Maintenance::expects_flush() const {
  const auto& memory_layers = state_.get_layers()->memory_layers;
  return !memory_layers.empty() && (memory_layers.front().layer->is_frozen() ||
                                    state_.get_buffered_bytes() >= kEarlyClaimBytes);
}

bool Maintenance::needs_publisher() const {
  if (!state_.versions.is_primary()) return false;
  if (has_term()) return publisher_.needs_publication() || needs_manifest();
  // A claim ahead of the flush avoids orphans in a later outage of etcd.
  return expects_flush() || state_.versions.has_orphan_layer() || flush_waiter_count_ > 0 ||
         publisher_.needs_publication() || has_reached_target() || needs_compaction_check_ ||
         has_repair_work();
}

Task<Status> Maintenance::publish_or_unpin_layers() {
  const Status status = co_await claim_or_publish();
  // The next failure repeats an upload that has failed.
  if (!status) std::ignore = co_await flusher_.unpin_unpublished_layers();
  co_return status;
}

Task<Status> Maintenance::claim_or_publish() {
  if (!has_term()) co_return co_await publisher_.claim_term();
  if (needs_manifest()) co_return co_await state_.load_layers();
  CO_RETURN_IF_ERROR(co_await publisher_.publish_layers());
  needs_compaction_check_ |= !state_.get_layers()->layers.empty();
  co_return {};
}

// It is loaded ahead of the first flush, so that a later outage of the object store causes no
// orphans.
bool Maintenance::needs_manifest() const {
  return !state_.get_layers()->is_loaded && (expects_flush() || state_.versions.has_orphan_layer());
}

bool Maintenance::has_reached_target() const {
  return state_.target_lsn > state_.versions.get_prepared_lsn() &&
         state_.get_position().lsn >= state_.target_lsn;
}

bool Maintenance::needs_preparation() const {
  return has_term() && has_reached_target() && !state_.versions.has_orphan_layer();
}

Task<Status> Maintenance::prepare_target() {
  const ScopedIncrement job(state_.running_job_count);
  const TimePoint now = state_.context.runtime.get_time();
  // A key that is skipped stays unreadable, so its repair gets time first.
  const bool skips_corrupt_keys =
      now - state_.context.options.repair_timeout >= preparation_failure_time_;
  const Status status = co_await prepare_retention(state_, state_.versions.get_writer_term(),
                                                   state_.target_lsn, skips_corrupt_keys);
  if (status) {
    preparation_failure_time_ = TimePoint::max();
  } else if (status.error().code == ErrorCode::kCorruption) {
    preparation_failure_time_ = std::min(preparation_failure_time_, now);
  }
  co_return status;
}

bool Maintenance::needs_compaction_check() const {
  return has_term() && needs_compaction_check_ && !(repairer_ && repairer_->is_rebuilding_keys());
}

MergeLimits Maintenance::get_merge_limits() const {
  return choose_merge_limits(state_.context.options);
}

Lsn Maintenance::get_cutoff_lsn() const {
  return compute_cutoff_lsn(*state_.get_layers(),
                            std::min(state_.retention_lsn, state_.get_pointer().prepared_lsn));
}

std::vector<LayerStatistics> Maintenance::measure_current_layers(
    bool reclaims_barriers_early) const {
  const StorageOptions& options = state_.context.options;
  const Duration time_offset = reclaims_barriers_early ? options.barrier_reclaim_interval : 0s;
  return measure_layers(*state_.get_layers(), state_.identity.range, get_cutoff_lsn(),
                        state_.context.runtime.get_unix_time_ms() + time_offset / 1ms, options);
}

void Maintenance::reclaim_overdue_barriers() {
  const bool is_all_expired = std::ranges::all_of(
      state_.get_layers()->layers, [lsn = get_cutoff_lsn()](const StoredLayerEntry& entry) {
        return entry.layer->info.max_lsn <= lsn;
      });
  if (std::ranges::none_of(measure_current_layers(is_all_expired),
                           &LayerStatistics::has_overdue_barrier)) {
    return;
  }
  reclaims_barriers_early_ = is_all_expired;
  request_compaction_check();
  start_tasks();
}

Task<Status> Maintenance::start_compactions() {
  CO_RETURN_IF_ERROR(co_await state_.load_layers());
  needs_compaction_check_ = false;
  const LayerSetPtr layers = state_.get_layers();
  std::vector<LayerStatistics> all_statistics =
      measure_current_layers(std::exchange(reclaims_barriers_early_, false));
  SpaceUsage usage{.stored_bytes = static_cast<double>(state_.get_stored_bytes())};
  for (const LayerStatistics& statistics : all_statistics) {
    usage.retained_bytes += std::round(statistics.get_byte_count() - statistics.expired_bytes);
    usage.expired_bytes += std::round(statistics.expired_bytes);
  }
  report_space(std::make_unique<SpaceUsage>(usage));
  while (has_term() && !state_.defers_compaction() && compaction_count_ < kMaxCompactionCount) {
    for (size_t index = 0; index < all_statistics.size(); ++index) {
      const Layer* const layer = layers->layers[index].layer.get();
      all_statistics[index].is_available =
          layer->info.end_index <= state_.get_pointer().position.index &&
          std::ranges::all_of(layer->files, &LayerFile::is_uploaded) && !layer->is_damaged() &&
          !get_active_state().compaction_inputs.contains(layer);
    }
    const std::optional<Compaction> compaction = get_active_state().merge_planner.take_compaction(
        *layers, all_statistics, state_.identity.range, get_cutoff_lsn(), get_merge_limits());
    if (!compaction) break;
    const auto first = layers->layers.begin();
    tasks_.spawn(run_compaction(
        {first + compaction->window.begin_index, first + compaction->window.end_index},
        *compaction));
  }
  co_return {};
}

Semaphore& Maintenance::get_merge_permits(double byte_count) const {
  StorageContext& context = state_.context;
  const StorageOptions& options = context.options;
  return byte_count > 2.0 * get_merge_limits().fanout * options.flush_threshold_bytes
             ? context.jobs.large_merge_permits
             : context.jobs.small_merge_permits;
}

Task<> Maintenance::run_compaction(std::vector<StoredLayerEntry> inputs, Compaction compaction) {
  StorageContext& context = state_.context;
  const uint64_t term = state_.versions.get_writer_term();
  ++compaction_count_;
  ++state_.running_job_count;
  for (const StoredLayerEntry& entry : inputs)
    get_active_state().compaction_inputs.insert(entry.layer.get());
  co_await yield_to_io(context.runtime);
  while (is_test_hook_active("hold.storage.compaction"))
    co_await sleep_for(context.runtime, kFirstRetryDelay);
  Status status;
  {
    const Semaphore::Permit permit = co_await get_merge_permits(compaction.byte_count).acquire();
    const ScopedIncrement merge(context.jobs.running_merge_count);
    if (state_.versions.is_writer(term)) status = co_await compact_layers(inputs, term, compaction);
  }
  if (!status) {
    report_failure("compaction", status.error());
    if (state_.has_lost_layer()) state_.rewind_to_pointer();
    state_.check_damage();
    co_await sleep_for(context.runtime, kCompactionRetryDelay);
    // Objects of a replaced writer can be collected.
    if (status.error().code == ErrorCode::kNotFound) (void)co_await state_.refresh_pointer();
  }
  for (const StoredLayerEntry& entry : inputs)
    get_active_state().compaction_inputs.erase(entry.layer.get());
  --compaction_count_;
  --state_.running_job_count;
  needs_compaction_check_ = true;
  state_.notify_change();
}

Task<Status> Maintenance::compact_layers(std::vector<StoredLayerEntry> inputs, uint64_t term,
                                         Compaction compaction) {
  const Publisher::Reservation reservation(publisher_);
  // A summary drops no history that the layers do not already refuse.
  const Lsn cutoff_lsn = compaction.is_summary ? state_.get_layers()->oldest_lsn : get_cutoff_lsn();
  std::vector<LayerPtr> sources;  // Newest first.
  for (const StoredLayerEntry& entry :
       LayerSelection(inputs, compaction.is_summary ? kMaxLsn : cutoff_lsn)) {
    sources.push_back(entry.layer);
  }
  MergeJob job{.stored_inputs = inputs,
               .cutoff_lsn = cutoff_lsn,
               .is_summary = compaction.is_summary,
               .is_compaction = true,
               .is_deferrable = true,
               .writer_term = term,
               .allocate_name = std::bind_front(&Publisher::allocate_name, &publisher_),
               .io_class = compaction.speeds_up_reads ? IoClass::kRecovery : IoClass::kBackground};
  CO_ASSIGN_OR_RETURN(const LayerPtr layer, co_await build_layer(state_, std::move(job)));
  if (compaction.is_summary && !layer) {
    // A manifest cannot name an empty summary, and the inputs can have versions that it hides.
    compaction.is_summary = false;
    co_return co_await compact_layers(std::move(inputs), term, compaction);
  }
  // The output can have a new image of a copied key, on which its materialization would rely.
  const bool has_unmaterialized_copy =
      layer && !std::ranges::all_of(state_.get_layers()->get_copies(layer->info.max_lsn),
                                    [&](const Barrier& copy) {
                                      return state_.get_layers()->is_materialized(copy, cutoff_lsn);
                                    });
  const VersionEdit edit{.replaced_layers = inputs,
                         .output = layer,
                         .oldest_lsn = compaction.is_summary ? Lsn{} : cutoff_lsn,
                         .keeps_summaries = !has_unmaterialized_copy};
  // A repair can have replaced an input.
  if (!state_.apply_edit(term, edit)) co_return {};
  for (const LayerPtr& source : sources) {
    // Another shard of the worker can still use a layer from before a split.
    if (source->info.range != state_.identity.range) continue;
    tasks_.spawn(erase_cached_index(state_.context, source));
  }
  co_return {};
}

bool Maintenance::has_repair_work() const {
  return repairer_ ? repairer_->needs_repair()
                   : state_.damage.has_damage() || state_.get_layers()->quarantine;
}

Task<Status> Maintenance::run_repairs() {
  if (!repairer_)
    repairer_ = std::make_unique<Repairer>(state_, publisher_, [this] { return flush(); });
  co_return repairer_->needs_repair() ? co_await repairer_->run_repairs() : Status();
}

bool Maintenance::needs_evidence_scan() const {
  const Verifier* const verifier = state_.find_verifier();
  return verifier != nullptr && verifier->needs_scan() && state_.versions.is_primary();
}

Task<Status> Maintenance::scan_evidence() {
  while (is_test_hook_active("hold.storage.verification")) {
    co_await sleep_for(state_.context.runtime, kFirstRetryDelay);
  }
  co_return co_await state_.get_verifier().scan_next_layer();
}

// The gauge and the API report only the entries of a loaded manifest.
bool Maintenance::needs_quarantine() const {
  return !state_.get_layers()->is_loaded && state_.versions.is_primary() &&
         !state_.damage.is_manifest_damaged() && has_quarantine_mark(state_.get_pointer());
}

bool Maintenance::needs_polling() const {
  return !state_.versions.is_primary() &&
         (state_.get_buffered_bytes() > 0 || state_.is_tail_dropped() ||
          state_.lacks_retention_images() || state_.versions.has_orphan_layer() ||
          state_.versions.has_unpublished_edits() || state_.versions.has_unpublished_failures());
}

Task<Status> Maintenance::poll_pointer() {
  Runtime& runtime = state_.context.runtime;
  const StorageOptions& options = state_.context.options;
  const TimePoint deadline = runtime.get_time() + options.max_flush_age / 4;
  co_await sleep_for(runtime, options.pointer_poll_interval);
  while (needs_polling() && !state_.is_under_memory_pressure() &&
         !state_.lacks_retention_images()) {
    if (!co_await state_.changed.wait_until(deadline)) break;
  }
  co_return co_await state_.refresh_pointer();
}

}  // namespace pagestore::storage
