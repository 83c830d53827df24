#include "storage/verification/verifier.h"

#include "base/test_hook.h"
#include "runtime/concurrency.h"
#include "storage/verification/evidence_scanner.h"
#include "storage/verification/version_check.h"

namespace pagestore::storage {
namespace {

constexpr size_t kRoundSize = 64;
// Of a worker. More samples would raise its rate, delay suspects and keep idle stores open.
constexpr size_t kMaxQueuedSampleCount = 24;
constexpr size_t kConcurrentLoadCount = 8;
// The versions of one read, or samples alone, do not pay for further wakeups of other threads.
constexpr size_t kMinBatchSize = kMaxQueuedSampleCount + 1;
// The next store repeats fewer reads in less time than a manifest is worth.
constexpr size_t kMinReadCountForNewManifest = 256;
constexpr Duration kRetryDelay = 1s;

// Returns true if a failure of version could quarantine a value of its key.
bool can_affect_history(const PendingVersion& version, Lsn history_start_lsn) {
  return version.lsn > history_start_lsn + (version.affects_only_earlier_lsns ? 1 : 0);
}

bool can_affect_lsn(const PendingVersion& version, Lsn lsn) {
  return lsn < version.lsn || !version.affects_only_earlier_lsns;
}

// A failure extends to the copies of its page, to its sources, and so to their other copies.
bool can_affect_other_directory(const LayerSet& layers, const PendingVersion& version,
                                const PageKey& key, Lsn lsn) {
  absl::btree_set<PageKey> origins{key};
  for (const CopySource& source : layers.list_possible_sources(key, lsn)) {
    if (source.key == version.key && can_affect_lsn(version, source.lsn)) return true;
    origins.insert(source.key);
  }
  if (origins.contains(version.key)) return false;  // The copy has the image of version.
  return std::ranges::any_of(
      layers.list_possible_sources(version.key, version.lsn),
      [&](const CopySource& source) { return origins.contains(source.key); });
}

}  // namespace

Verifier::Verifier(StoreState& state)
    : state_(state),
      indexed_lsn_(state.get_position().lsn),
      ingested_lsn_(indexed_lsn_),
      scan_mutex_(state.context.runtime, 1) {
  update_ranges();
}

void Verifier::add_evidence(const Piece& piece) {
  if (!kVerifiesReplay || is_dependent(piece.key)) return;
  if (has_image_evidence(piece)) return index_.add_version(make_pending_version(piece));
  if (piece.digests && state_.versions.is_primary() && charged_count_ < kMaxSampleCount &&
      state_.context.jobs.queued_verification_count < kMaxQueuedSampleCount) {
    digest_samples_.push_back({piece.key, piece.lsn});
    update_task();
  }
}

void Verifier::add_suspect(const PendingVersion& version) {
  if (!kVerifiesReplay || is_dependent(version.key) || version.lsn == Lsn{}) return;
  suspects_.insert(version);
  index_.add_version(version);
  update_task();
}

void Verifier::add_failure(FailedKey failure, Lsn first_wrong_lsn) {
  add_suspect({failure.key, failure.last_lsn + 1});
  failure.first_lsn = std::min(first_wrong_lsn, failure.last_lsn);
  state_.quarantine_key(std::move(failure));
}

Lsn Verifier::get_verified_lsn() const {
  return std::min(scanned_lsn_ < indexed_lsn_ ? scanned_lsn_ : ingested_lsn_,
                  index_.get_first_lsn() - 1);
}

void Verifier::rebuild_index(const EvidenceIndex& source, Lsn after_lsn) {
  const ShardIdentity& shard = state_.identity;
  EvidenceIndex index;
  for (const PendingVersion& version : suspects_) index.add_version(version);
  const EvidenceIndex::VersionsByLsn& versions = source.get_versions();
  for (auto version = versions.lower_bound({.lsn = after_lsn + 1});
       version != versions.end() && version->lsn <= state_.get_position().lsn; ++version) {
    if (shard.range.contains(compute_stripe_hash(version->key, shard.stripe_size_pages))) {
      index.add_version(*version);
    }
  }
  std::swap(index, index_);
  if (index.get_versions().size() > kRoundSize) {
    state_.context.retire(std::make_shared<EvidenceIndex>(std::move(index)));
  }
}

void Verifier::extend_scan_range(Lsn lsn) {
  if (lsn <= indexed_lsn_) return;
  scanned_lsn_ = std::max(scanned_lsn_, get_verified_lsn());
  indexed_lsn_ = lsn;
  if (index_.get_first_lsn() <= lsn) rebuild_index(index_, lsn);
}

void Verifier::update_ranges() {
  const LayerSet& layers = *state_.get_layers();
  const Lsn position_lsn = state_.get_position().lsn;
  if (position_lsn < ingested_lsn_) {
    // After a rewind, only the manifest tells what is verified.
    scanned_lsn_ = {};
    scan_ = {};
    indexed_lsn_ = position_lsn;
    rebuild_index(index_, position_lsn);
  } else if (position_lsn > ingested_lsn_) {
    extend_scan_range(position_lsn);
  } else if (charged_count_ > kRoundSize && state_.context.jobs.queued_verification_count >
                                                state_.context.options.max_indexed_image_count) {
    extend_scan_range(state_.versions.get_flushed_position().lsn);
  }
  ingested_lsn_ = position_lsn;

  last_unscanned_lsn_ = {};
  if (layers.is_loaded) {
    // Releases before 0.3.0 prepared unverified LSNs, which are readable down to retention_lsn.
    const Lsn stored_lsn =
        layers.get_verified_lsn(std::min(state_.versions.get_prepared_lsn(), state_.retention_lsn));
    if (stored_lsn > scanned_lsn_) {
      scanned_lsn_ = stored_lsn;
      if (index_.get_first_lsn() <= stored_lsn) rebuild_index(index_, stored_lsn);
    }
    // A secondary would otherwise index the whole backlog of its primary.
    if (index_.get_versions().size() > state_.context.options.max_indexed_image_count) {
      extend_scan_range(state_.versions.get_flushed_position().lsn);
    }
    for (const StoredLayerEntry& entry : layers.layers) {
      const LayerInfo& info = entry.layer->info;
      if (!kVerifiesReplay || !can_have_evidence(info, scanned_lsn_, indexed_lsn_)) continue;
      last_unscanned_lsn_ = std::min(indexed_lsn_, info.get_last_evidence_lsn());
    }
    if (!needs_scan()) scanned_lsn_ = std::max(scanned_lsn_, indexed_lsn_);
  }
  update_task();
}

void Verifier::inherit_ranges(const Verifier& parent) {
  scanned_lsn_ = parent.scanned_lsn_;
  indexed_lsn_ = parent.indexed_lsn_;
  scan_ = {};
  rebuild_index(parent.index_, {});
  update_ranges();
}

Task<Status> Verifier::scan_next_layer() {
  const Semaphore::Permit lock = co_await scan_mutex_.acquire();
  if (!needs_scan()) co_return {};
  const LayerPtr layer = find_layer_with_evidence(*state_.get_layers(), scanned_lsn_, indexed_lsn_);
  CHECK(layer != nullptr, "scanned_lsn={} indexed_lsn={}", scanned_lsn_, indexed_lsn_);
  // After a failure, the scan continues in whichever layer has its range now.
  if (scan_.after_lsn != scanned_lsn_ || scan_.last_lsn <= scanned_lsn_) {
    scan_ = {scanned_lsn_, indexed_lsn_};
  }
  const Lsn last_lsn = std::min(scan_.last_lsn, layer->info.get_last_evidence_lsn());
  scan_.last_lsn = last_lsn;
  EvidenceScanner scanner(state_, layer, scan_.after_lsn, last_lsn, scan_.first_hash);
  while (!scanner.is_finished()) {
    const Semaphore::Permit permit = co_await state_.context.jobs.evidence_scan_permits.acquire();
    state_.is_recently_used = true;
    Result<std::vector<PendingVersion>> versions = co_await scanner.read_next_versions();
    if (!versions) {
      if (versions.error().code == ErrorCode::kNotFound) {
        CO_RETURN_IF_ERROR(co_await state_.refresh_pointer());
      }
      const bool is_replaced =
          std::ranges::count(state_.get_layers()->layers, layer, &StoredLayerEntry::layer) == 0;
      co_return is_replaced ? Status() : Failure(versions.error());
    }
    ++unpublished_read_count_;
    CO_RETURN_IF_ERROR(co_await verify_versions(std::move(*versions)));
    if (scan_.last_lsn != last_lsn || !state_.versions.is_primary()) co_return {};
    scan_.first_hash = scanner.get_resume_hash();
  }
  scanned_lsn_ = std::max(scanned_lsn_, last_lsn);
  update_ranges();
  publish_progress();
  co_return {};
}

Task<Status> Verifier::finish_scan() {
  while (needs_scan()) {
    if (!state_.versions.is_primary()) {
      co_return make_error(ErrorCode::kUnavailable,
                           "the primary of shard_id={} has not published its scan for evidence",
                           state_.identity.shard_id);
    }
    const Status status = co_await scan_next_layer();
    if (!status) co_return is_damage(status.error()) ? Status() : status;
  }
  co_return {};
}

bool Verifier::has_copies(const PageKey& key, Lsn lsn) const {
  const LayerSet& layers = *state_.get_layers();
  return get_key_class(key) == KeyClass::kPage && (layers.is_copy_source(key, {}, kMaxLsn) ||
                                                   !layers.list_possible_sources(key, lsn).empty());
}

Task<Status> Verifier::verify_through(Lsn lsn) {
  while (scanned_lsn_ < std::min(lsn, indexed_lsn_)) {
    if (!state_.versions.is_primary()) {
      co_return make_error(ErrorCode::kNotLeader, "only the primary of shard_id={} scans layers",
                           state_.identity.shard_id);
    }
    CO_RETURN_IF_ERROR(co_await state_.load_layers());
    CO_RETURN_IF_ERROR(co_await scan_next_layer());
  }
  CO_RETURN_IF_ERROR(co_await verify_index(lsn));
  if (lsn > ingested_lsn_) co_return co_await state_.refuse_future_lsn<void>(lsn);
  // A flush can have moved versions from the index to the scan's range.
  if (scanned_lsn_ < std::min(lsn, indexed_lsn_)) co_return co_await verify_through(lsn);
  co_return {};
}

Task<Status> Verifier::verify_index(Lsn lsn) {
  // A read can add suspects at any time, so each version is visited once.
  Status status;
  for (PendingVersion previous;;) {
    std::vector<PendingVersion> round;
    const EvidenceIndex::VersionsByLsn& versions = index_.get_versions();
    for (auto next = versions.upper_bound(previous);
         next != versions.end() && next->lsn <= lsn && round.size() < kRoundSize; ++next) {
      round.push_back(*next);
    }
    if (round.empty()) break;
    previous = round.back();
    const Status round_status = co_await verify_round(std::move(round));
    if (!round_status && !is_damage(round_status.error())) co_return round_status;
    if (status) status = round_status;
  }
  co_return status;
}

bool Verifier::has_indexed_evidence(const PageKey& key, Lsn lsn) const {
  return !index_.get_versions().empty() &&
         std::ranges::any_of(index_.find_versions(key), [&](const PendingVersion& version) {
           return version.key != key || can_affect_lsn(version, lsn);
         });
}

Task<Status> Verifier::verify_value(const PageKey& key, Lsn lsn, const Value& value) {
  if (needs_scan() && has_copies(key, lsn)) CO_RETURN_IF_ERROR(co_await finish_scan());
  std::vector<CopySource> histories = state_.get_layers()->list_copy_sources(key, value);
  histories.push_back({key, lsn, value.history_start_lsn});
  std::vector<PendingVersion> versions = index_.find_versions(key);
  std::erase_if(versions, [&](const PendingVersion& version) {
    return std::ranges::none_of(histories, [&](const CopySource& history) {
      return history.key == version.key ? can_affect_history(version, history.history_start_lsn)
                                        : state_.get_layers()->is_copy_source(
                                              history.key, history.history_start_lsn, version.lsn);
    });
  });
  if (value.page && can_have_unscanned_evidence(key, lsn)) {
    const auto find_evidence = [&](const LayerSet& layers) {
      return find_stored_evidence(state_, layers, key, std::max(lsn, scanned_lsn_), indexed_lsn_);
    };
    CO_ASSIGN_OR_RETURN(const auto stored_versions,
                        co_await state_.read_layers<std::vector<PendingVersion>>(find_evidence));
    std::ranges::copy(stored_versions, std::back_inserter(versions));
  }
  co_return co_await verify_versions(std::move(versions));
}

Task<Status> Verifier::verify_keys(std::span<const PageKey> keys, Lsn lsn) {
  const LayerSet& layers = *state_.get_layers();
  std::vector<PendingVersion> versions;
  for (const PageKey& key : keys) {
    // The check of any other version can need a damaged block, which must not fail this read.
    const auto can_affect_key = [&](const PendingVersion& version) {
      if (version.key == key) return can_affect_lsn(version, lsn);
      return !layers.is_loaded || can_affect_other_directory(layers, version, key, lsn);
    };
    std::ranges::copy_if(index_.find_versions(key), std::back_inserter(versions), can_affect_key);
  }
  return verify_versions(std::move(versions));
}

Task<Status> Verifier::verify_versions(std::vector<PendingVersion> versions) {
  for (auto next = versions.begin(); next != versions.end();) {
    const auto end = next + std::min<ptrdiff_t>(kRoundSize, versions.end() - next);
    CO_RETURN_IF_ERROR(co_await verify_round({std::exchange(next, end), end}));
  }
  co_return {};
}

bool Verifier::has_background_work() const { return !suspects_.empty() || charged_count_ > 0; }

void Verifier::report_backlog(size_t version_count, uint64_t lag_bytes) {
  state_.context.jobs.queued_verification_count +=
      version_count - std::exchange(charged_count_, version_count);
  if (lag_bytes == reported_lag_bytes_) return;
  state_.context.metrics.verification_lag_bytes.Increment(
      static_cast<double>(lag_bytes) -
      static_cast<double>(std::exchange(reported_lag_bytes_, lag_bytes)));
}

void Verifier::update_task() {
  const bool is_primary = state_.versions.is_primary();
  const size_t indexed_count = is_primary ? index_.get_versions().size() : 0;
  Lsn first_lsn = is_primary ? std::min(index_.get_first_lsn() - 1, ingested_lsn_) : ingested_lsn_;
  if (is_primary && needs_scan()) {
    first_lsn = std::max(get_verified_lsn(), state_.get_layers()->layers[0].layer->info.min_lsn);
  }
  report_backlog(round_size_ + digest_samples_.size() + indexed_count,
                 ingested_lsn_.value - first_lsn.value);
  if (has_background_work() && !std::exchange(has_task_, true)) tasks_.spawn(run_rounds());
}

std::vector<PendingVersion> Verifier::take_round() {
  EvidenceIndex::VersionsByLsn round;
  while (round.size() < kRoundSize && !suspects_.empty()) {
    round.insert(suspects_.extract(suspects_.begin()));
  }
  for (; round.size() < kRoundSize && !digest_samples_.empty(); digest_samples_.pop_back()) {
    round.insert(digest_samples_.back());
  }
  if (state_.versions.is_primary()) {
    const EvidenceIndex::VersionsByLsn& versions = index_.get_versions();
    auto next = versions.upper_bound(last_round_version_);
    if (next == versions.end()) next = versions.begin();
    for (; round.size() < kRoundSize && next != versions.end(); ++next) {
      last_round_version_ = *next;
      round.insert(*next);
    }
    // New evidence would otherwise defer the retry of a version forever.
    if (next == versions.end()) last_round_version_ = {};
  }
  return {round.begin(), round.end()};
}

Task<> Verifier::wait_for_round(size_t version_count) {
  StorageContext& context = state_.context;
  const auto queued_count = static_cast<int64_t>(context.jobs.queued_verification_count);
  const Duration version_interval =
      std::min(Duration(1s) / context.options.verified_versions_per_second,
               context.options.verification_backlog_duration / std::max<int64_t>(queued_count, 1));
  const TimePoint now = context.runtime.get_time();
  context.jobs.next_verification_time = std::max(context.jobs.next_verification_time, now) +
                                        version_interval * static_cast<int64_t>(version_count);
  Duration delay = context.jobs.next_verification_time - now;
  // Only the samples are optional.
  if (index_.get_versions().empty()) {
    delay = std::max(delay, context.jobs.verification_budget.get_delay(now));
  }
  round_size_ = version_count;
  update_task();
  co_await sleep_for(context.runtime, delay);
  while (is_test_hook_active("hold.storage.verification"))
    co_await sleep_for(context.runtime, 20ms);
  round_size_ = 0;
  update_task();
}

Task<> Verifier::run_rounds() {
  Runtime& runtime = state_.context.runtime;
  co_await yield_to_io(runtime);
  while (has_background_work()) {
    const std::vector<PendingVersion> versions = take_round();
    co_await wait_for_round(versions.size());
    std::ignore = co_await verify_round(versions);
    const auto is_pending = [this](const auto& version) {
      return index_.get_versions().contains(version);
    };
    if (std::ranges::all_of(versions, is_pending)) co_await sleep_for(runtime, kRetryDelay);
  }
  has_task_ = false;
  // While evidence keeps arriving, each flush publishes the progress.
  if (state_.get_layers()->memory_layers.empty() && !needs_scan()) publish_progress();
}

void Verifier::publish_progress() {
  const LayerSet& layers = *state_.get_layers();
  if (!find_layer_with_evidence(layers, layers.verified_lsn)) unpublished_read_count_ = 0;
  if (unpublished_read_count_ < kMinReadCountForNewManifest || !state_.versions.is_primary())
    return;
  unpublished_read_count_ = 0;
  state_.versions.request_new_manifest();
  state_.notify_change();
}

// The version, or the source of its database copy, is lost or already quarantined.
bool Verifier::is_unverifiable(const Error& error) const {
  const LayerSet& layers = *state_.get_layers();
  const bool awaits_repair =
      !layers.is_loaded ||
      std::ranges::any_of(layers.layers, &Layer::is_damaged, &StoredLayerEntry::layer);
  return !awaits_repair &&
         (error.code == ErrorCode::kCorruption || error.code == ErrorCode::kLsnTooOld);
}

Task<Status> Verifier::verify_round(std::vector<PendingVersion> versions) {
  StorageContext& context = state_.context;
  Status status;
  std::vector<VersionCheck> checks;
  std::vector<PendingVersion> checked_versions;
  if (versions.size() >= kMinBatchSize) {
    std::vector<std::optional<VersionCheck>> loaded =
        co_await load_version_checks(state_, versions);
    std::vector<PendingVersion> remaining_versions;
    for (size_t index = 0; index < versions.size(); ++index) {
      (loaded[index] ? checked_versions : remaining_versions).push_back(versions[index]);
      if (loaded[index]) checks.push_back(std::move(*loaded[index]));
    }
    versions = std::move(remaining_versions);
    co_await run_version_checks(state_, std::exchange(checks, {}));
  }
  size_t batch_bytes = 0;
  // NOLINTNEXTLINE(cppcoreguidelines-avoid-capturing-lambda-coroutines): outlives its tasks.
  const auto load_version = [&](size_t index) -> Task<Status> {
    const PendingVersion& version = versions[index];
    if (batch_bytes > context.chain_budget.get_max_batch_bytes()) {
      batch_bytes = 0;
      co_await run_version_checks(state_, std::exchange(checks, {}));
    }
    const auto load_check = [&](const LayerSet& layers) {
      return load_version_check(state_, layers, version.key, version.lsn);
    };
    Result<VersionCheck> check = co_await state_.read_layers<VersionCheck>(load_check);
    if (check) {
      context.jobs.verification_budget.add_reads(context.runtime.get_time(),
                                                 check->chain.device_read_count);
      batch_bytes += count_owned_bytes(check->chain) + count_owned_bytes(check->next_chain);
      checks.push_back(std::move(*check));
      checked_versions.push_back(version);
    } else if (version.lsn <= state_.get_layers()->oldest_lsn ||
               version.lsn > state_.get_position().lsn || is_unverifiable(check.error())) {
      // Only a suspect can expire. A version above the position is ingested again.
      index_.remove_version(version);
    } else {
      status = Failure(check.error());
    }
    co_await yield_to_io(context.runtime);
    co_return {};
  };
  CO_RETURN_IF_ERROR(co_await run_concurrently(context.runtime, versions.size(),
                                               kConcurrentLoadCount, load_version));
  co_await run_version_checks(state_, std::move(checks));
  for (const PendingVersion& version : checked_versions) {
    index_.remove_version(version);
    suspects_.erase(version);
    unpublished_read_count_ += version.lsn <= state_.versions.get_flushed_position().lsn;
  }
  update_task();
  co_return status;
}

}  // namespace pagestore::storage
