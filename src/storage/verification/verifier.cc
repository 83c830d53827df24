#include "storage/verification/verifier.h"

#include "storage/verification/version_check.h"

namespace pagestore::storage {
namespace {

constexpr size_t kMaxQueuedSampleCount = 16384;  // Of a worker.
constexpr size_t kMaxSuspectCount = 1024;        // Of a store.
// Of a store that follows another replica, and must not skip what that has verified. This is twice
// the number of whole pages in StorageOptions::max_unflushed_log_bytes.
constexpr size_t kMaxRepeatedSampleCount = 262144;
// The next store verifies fewer versions again in less time than a manifest is worth.
constexpr size_t kMinVersionCountForNewManifest = 256;
constexpr Duration kRetryDelay = 1s;

PageKey remove_directory(PageKey key) {
  key.relation.directory = {};
  return key;
}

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

bool Verifier::VersionOrder::operator()(const PendingVersion& left,
                                        const PendingVersion& right) const {
  const auto get_sort_key = [](const PendingVersion& version) {
    const auto& [relation, fork, block] = version.key;
    return std::tuple(relation.relation_number, fork, block, relation.directory, version.lsn);
  };
  return get_sort_key(left) < get_sort_key(right);
}

void Verifier::queue_sample(const Piece& piece) {
  if (!kVerifiesReplay || is_dependent(piece.key)) return;
  const bool is_primary = state_.versions.is_primary();
  const bool has_space = state_.context.queued_verification_count < kMaxQueuedSampleCount;
  if (piece.digests) {
    // Digests are checked by every read and image, so a sample of them suffices.
    // A longer queue verifies no more, but delays suspects and keeps idle stores open.
    constexpr size_t kMaxQueueSeconds = 2;
    const size_t max_queued_count =
        std::clamp(kMaxQueueSeconds * state_.context.options.verified_versions_per_second,
                   2 * kRoundSize, kMaxQueuedSampleCount);
    if (!is_primary || state_.context.queued_verification_count >= max_queued_count ||
        charged_count_ >= kRoundSize + round_size_)
      return;
    digest_samples_.push_back({piece.key, piece.lsn});
  } else {
    if (!has_image_evidence(piece)) return;
    const bool is_repeated = !is_primary || state_.host.is_catching_up();
    if (is_repeated ? pending_versions_.size() >= kMaxRepeatedSampleCount : !has_space) {
      state_.context.metrics.unverified_images.Increment();
      return;
    }
    pending_versions_.insert(make_pending_version(piece));
  }
  update_task();
}

void Verifier::add_suspect(const PendingVersion& version) {
  if (!kVerifiesReplay || is_dependent(version.key) || suspects_.size() >= kMaxSuspectCount) return;
  suspects_.insert(version);
  pending_versions_.insert(version);
  update_task();
}

void Verifier::add_failure(FailedKey failure, Lsn first_wrong_lsn) {
  if (suspects_.size() < kMaxSuspectCount) {
    add_suspect({failure.key, failure.last_lsn + 1});
    failure.first_lsn = std::min(first_wrong_lsn, failure.last_lsn);
  }
  state_.quarantine_key(std::move(failure));
}

void Verifier::queue_own_versions(std::span<const PendingVersion> versions) {
  const ShardIdentity& shard = state_.identity;
  for (const PendingVersion& version : versions) {
    if (shard.range.contains(compute_stripe_hash(version.key, shard.stripe_size_pages))) {
      pending_versions_.insert(pending_versions_.end(), version);
    }
  }
  update_task();
}

void Verifier::restore_pending_versions() {
  const PendingVersionsPtr& versions = state_.get_layers()->pending_versions;
  if (!versions || versions == restored_versions_.lock()) return;
  restored_versions_ = versions;
  if (!state_.versions.is_primary()) {
    // The manifest has the results of all others.
    absl::erase_if(pending_versions_, [&](const PendingVersion& version) {
      return version.lsn <= state_.get_pointer().position.lsn && !suspects_.contains(version);
    });
  }
  queue_own_versions(*versions);
}

void Verifier::inherit_pending_versions(const Verifier& parent) {
  pending_versions_ = suspects_;
  queue_own_versions(parent.list_pending_versions());
}

std::vector<PendingVersion> Verifier::find_versions(const PageKey& key) const {
  const PageKey first_key = remove_directory(key);
  std::vector<PendingVersion> versions;
  for (auto version = pending_versions_.lower_bound({first_key});
       version != pending_versions_.end() && remove_directory(version->key) == first_key;
       ++version) {
    versions.push_back(*version);
  }
  return versions;
}

bool Verifier::can_affect_read(const PageKey& key, Lsn lsn) const {
  return !pending_versions_.empty() &&
         std::ranges::any_of(find_versions(key), [&](const PendingVersion& version) {
           return version.key != key || can_affect_lsn(version, lsn);
         });
}

Task<Status> Verifier::verify_value(const PageKey& key, const Value& value) {
  std::vector<CopySource> histories = state_.get_layers()->list_copy_sources(key, value);
  histories.push_back({.key = key, .history_start_lsn = value.history_start_lsn});
  std::vector<PendingVersion> versions = find_versions(key);
  std::erase_if(versions, [&](const PendingVersion& version) {
    return std::ranges::none_of(histories, [&](const CopySource& history) {
      return history.key == version.key ? can_affect_history(version, history.history_start_lsn)
                                        : state_.get_layers()->is_copy_source(
                                              history.key, history.history_start_lsn, version.lsn);
    });
  });
  return verify_pending_versions(std::move(versions));
}

Task<Status> Verifier::verify_expiring_versions(Lsn lsn) {
  std::vector<PendingVersion> versions = list_pending_versions();
  std::erase_if(versions, [lsn](const PendingVersion& version) { return version.lsn > lsn; });
  for (auto next = versions.begin(); next != versions.end();) {
    const auto end = next + std::min<ptrdiff_t>(kRoundSize, versions.end() - next);
    const Status status = co_await verify_pending_versions({std::exchange(next, end), end});
    if (!status && !is_damage(status.error())) co_return status;
  }
  co_return {};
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
    std::ranges::copy_if(find_versions(key), std::back_inserter(versions), can_affect_key);
  }
  return verify_pending_versions(std::move(versions));
}

Task<Status> Verifier::verify_pending_versions(std::vector<PendingVersion> versions) {
  for (auto next = versions.begin(); next != versions.end();) {
    std::vector<PendingVersion> round;
    for (; next != versions.end() && round.size() < kRoundSize; ++next) {
      if (pending_versions_.contains(*next)) round.push_back(*next);
    }
    CO_RETURN_IF_ERROR(co_await verify_round(std::move(round)));
  }
  co_return {};
}

bool Verifier::has_background_work() const { return !suspects_.empty() || charged_count_ > 0; }

void Verifier::update_task() {
  const size_t count = round_size_ + digest_samples_.size() +
                       (state_.versions.is_primary() ? pending_versions_.size() : 0);
  state_.context.queued_verification_count += count - std::exchange(charged_count_, count);
  if (has_background_work() && !std::exchange(has_task_, true)) tasks_.spawn(run_rounds());
}

std::vector<PendingVersion> Verifier::take_round() {
  VersionSet round;
  while (round.size() < kRoundSize && !suspects_.empty()) {
    round.insert(suspects_.extract(suspects_.begin()));
  }
  for (; round.size() < kRoundSize && !digest_samples_.empty(); digest_samples_.pop_back()) {
    round.insert(digest_samples_.back());
  }
  if (state_.versions.is_primary()) {
    auto next = pending_versions_.upper_bound(cursor_);
    if (next == pending_versions_.end()) next = pending_versions_.begin();
    for (; round.size() < kRoundSize && next != pending_versions_.end(); ++next) {
      cursor_ = *next;
      round.insert(cursor_);
    }
  }
  return {round.begin(), round.end()};
}

Task<> Verifier::run_rounds() {
  StorageContext& context = state_.context;
  Runtime& runtime = context.runtime;
  const Duration version_interval = Duration(1s) / context.options.verified_versions_per_second;
  co_await yield_to_io(runtime);
  while (has_background_work()) {
    std::vector<PendingVersion> versions = take_round();
    round_size_ = versions.size();
    update_task();
    const TimePoint now = runtime.get_time();
    context.next_verification_time =
        std::max(context.next_verification_time, now) + version_interval * std::ssize(versions);
    co_await sleep_for(runtime, std::max<Duration>(context.next_verification_time - now,
                                                   context.verification_budget.get_delay(now)));
    round_size_ = 0;
    update_task();
    std::ignore = co_await verify_round(versions);
    const auto is_pending = [this](const auto& version) {
      return pending_versions_.contains(version);
    };
    if (std::ranges::all_of(versions, is_pending)) co_await sleep_for(runtime, kRetryDelay);
  }
  has_task_ = false;
}

Task<Status> Verifier::verify_round(std::vector<PendingVersion> versions) {
  StorageContext& context = state_.context;
  Status status;
  std::vector<VersionCheck> checks;
  std::vector<PendingVersion> checked_versions;
  size_t batch_bytes = 0;
  for (const PendingVersion& version : versions) {
    if (batch_bytes > context.chain_budget.get_max_batch_bytes()) {
      co_await run_version_checks(state_, std::exchange(checks, {}));
      batch_bytes = 0;
    }
    Result<VersionCheck> check =
        co_await state_.read_layers<VersionCheck>([&](const LayerSet& layers) {
          return load_version_check(state_, layers, version.key, version.lsn);
        });
    const LayerSet& layers = *state_.get_layers();
    const bool awaits_repair =
        !layers.is_loaded ||
        std::ranges::any_of(layers.layers, &Layer::is_damaged, &StoredLayerEntry::layer);
    if (check) {
      context.verification_budget.add_reads(context.runtime.get_time(),
                                            check->chain.device_read_count);
      batch_bytes += count_owned_bytes(check->chain) + count_owned_bytes(check->next_chain);
      checks.push_back(std::move(*check));
      checked_versions.push_back(version);
    } else if (version.lsn <= layers.oldest_lsn || version.lsn > state_.get_position().lsn ||
               (!awaits_repair && (check.error().code == ErrorCode::kCorruption ||
                                   check.error().code == ErrorCode::kLsnTooOld))) {
      // It has expired, is lost or quarantined, or will be ingested again after a rewind.
      pending_versions_.erase(version);
    } else {
      status = Failure(check.error());
    }
    co_await yield_to_io(context.runtime);
  }
  co_await run_version_checks(state_, std::move(checks));
  for (const PendingVersion& version : checked_versions) {
    pending_versions_.erase(version);
    suspects_.erase(version);
  }
  update_task();
  const PendingVersionsPtr& stored_versions = state_.get_layers()->pending_versions;
  if (pending_versions_.empty() && state_.versions.is_primary() && stored_versions &&
      stored_versions->size() >= kMinVersionCountForNewManifest) {
    state_.versions.request_new_manifest();
    state_.notify_change();
  }
  co_return status;
}

}  // namespace pagestore::storage
