#include "controller/retention/retention_rules.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <set>

#include "base/quote.h"
#include "metadata/backup.h"
#include "protocol/copy_lease.h"
#include "protocol/retention_messages.h"

namespace pagestore {
namespace {

// History is kept for up to one sample interval longer than the window.
constexpr int kSamplesPerWindow = 16;
constexpr Duration kMinSampleInterval = 500ms;
constexpr size_t kMaxSampleCount = 4 * kSamplesPerWindow;
constexpr size_t kMaxLeasedLsnCount = 256;
constexpr size_t kMaxLeaseCount = 1024;
constexpr uint64_t kMaxRetentionSeconds = 100ULL * 365 * 24 * 3600;

bool ends_below(const DatabaseRecord& database, const ShardRecord& shard, Lsn lsn) {
  return database.map.find_shard(shard.shard_id)->end_lsn < lsn;
}

void remove_expired_leases(DatabaseRecord& database, uint64_t now_ms, LeaseExpiry expiry) {
  for (LeaseRecord& lease : database.leases) {
    if (lease.renewal_deadline_ms != kEstimatedExpiryMarker) continue;
    lease.expiry_unix_time_ms = now_ms + 1000 * kMaxUnsavedLeaseSeconds;
    lease.renewal_deadline_ms = 0;
  }
  std::erase_if(database.leases, [&](const LeaseRecord& lease) {
    return lease.expiry_unix_time_ms <= now_ms && may_expire(lease, expiry);
  });
}

bool is_process_holder(std::string_view holder) {
  return holder == kCommandLeaseHolder || holder == kPrimaryLeaseHolder ||
         holder == kReplicaLeaseHolder || holder == kWalServerLeaseHolder;
}

// The leases of each kind of process are counted separately, so that no others can displace them.
Status check_lease_limits(const DatabaseRecord& database, const LeaseRecord& new_lease) {
  std::set<Lsn> lsns{new_lease.lsn};
  size_t lease_count = 1;
  for (const LeaseRecord& lease : database.leases) {
    if (lease.holder != new_lease.holder &&
        (is_process_holder(lease.holder) || is_process_holder(new_lease.holder))) {
      continue;
    }
    lsns.insert(lease.lsn);
    ++lease_count;
  }
  if (lsns.size() <= kMaxLeasedLsnCount && lease_count <= kMaxLeaseCount) return {};
  return make_error(
      ErrorCode::kConflict,
      "the database has too many leases: lsn_count={} (at most {}) lease_count={} (at most {})",
      lsns.size(), kMaxLeasedLsnCount, lease_count, kMaxLeaseCount);
}

// Makes existing retain everything that lease would.
void extend_lease(LeaseRecord& existing, const LeaseRecord& lease) {
  existing.lsn = std::min(existing.lsn, lease.lsn);
  existing.expiry_unix_time_ms = std::max(existing.expiry_unix_time_ms, lease.expiry_unix_time_ms);
  existing.renewal_deadline_ms = lease.renewal_deadline_ms;
  existing.max_duration_seconds =
      std::max(existing.max_duration_seconds, lease.max_duration_seconds);
  existing.grant_id = lease.grant_id;
}

// Applies the last request of a mount, whose copy can have finished. See kCopyLeaseHolderPrefix.
void shorten_copy_lease(LeaseRecord& existing, const LeaseRecord& lease, uint64_t now_ms) {
  if (!lease.holder.starts_with(kCopyLeaseHolderPrefix) || lease.renewal_deadline_ms != 0) return;
  const uint64_t seconds = std::max(lease.max_duration_seconds, kMinShortenedLeaseSeconds);
  existing.expiry_unix_time_ms = std::min(existing.expiry_unix_time_ms, now_ms + 1000 * seconds);
  existing.max_duration_seconds = std::min(existing.max_duration_seconds, seconds);
}

// Returns the holder's highest lease below lease.lsn, or else its lowest. It must have one.
LeaseRecord& find_nearest_lease(DatabaseRecord& database, const LeaseRecord& lease) {
  return *std::ranges::min_element(database.leases, {}, [&](const LeaseRecord& other) {
    const auto [low_lsn, high_lsn] = std::minmax(other.lsn, lease.lsn);
    return std::tuple(other.holder != lease.holder, other.lsn > lease.lsn, high_lsn - low_lsn);
  });
}

// A holder may renew a lease that precedes the limit, because a mount's overlay is useless without.
Status check_lease_duration(const DatabaseRecord& database, const LeaseRecord& new_lease) {
  const uint64_t limit = database.limits->max_lease_seconds;
  const auto is_renewed = [&](const LeaseRecord& lease) {
    return !lease.holder.empty() && lease.holder == new_lease.holder &&
           lease.lsn == new_lease.lsn &&
           lease.max_duration_seconds >= new_lease.max_duration_seconds;
  };
  if (limit == 0 || new_lease.max_duration_seconds <= limit ||
      std::ranges::any_of(database.leases, is_renewed)) {
    return {};
  }
  return make_error(ErrorCode::kConflict,
                    "duration_seconds={} exceeds max_lease_seconds={}, the limit of database {}",
                    new_lease.max_duration_seconds, limit, quote_text(database.name));
}

// Either the sample's clock was ahead, or the present one is behind. Such a sample is kept for the
// second case. It delays no later sample, for which a whole window passes on the present clock.
bool is_future_sample(const RetentionRecord& retention, const TimedLsn& sample, uint64_t now_ms) {
  return sample.unix_time_ms > now_ms + get_sample_interval(retention) / 1ms;
}

// A sample that predates a plausible earlier one is from a clock that was behind.
void remove_backdated_samples(RetentionRecord& retention, uint64_t now_ms) {
  uint64_t min_time_ms = 0;
  for (const TimedLsn& sample : std::exchange(retention.samples, {})) {
    if (sample.unix_time_ms < min_time_ms) continue;
    if (!is_future_sample(retention, sample, now_ms)) min_time_ms = sample.unix_time_ms;
    retention.samples.push_back(sample);
  }
}

// Thins out the older half. Retention can advance only to a sample below the oldest lease.
void remove_densest_sample(std::vector<TimedLsn>& samples) {
  const auto get_gap_ms = [](auto sample) {
    return sample[1].unix_time_ms - sample[-1].unix_time_ms;
  };
  auto densest = samples.begin() + 1;
  for (auto sample = densest; sample < samples.begin() + std::ssize(samples) / 2; ++sample) {
    if (get_gap_ms(sample) < get_gap_ms(densest)) densest = sample;
  }
  samples.erase(densest);
}

}  // namespace

bool has_unplaced_merge(const DatabaseRecord& database) {
  return database.merge && database.find_shard(database.merge->stage.merge_id) == nullptr;
}

ManifestPointer find_pointer(const std::vector<ShardPointer>& pointers, ShardId shard_id) {
  const auto entry = std::ranges::find(pointers, shard_id, &ShardPointer::shard_id);
  return entry != pointers.end() ? entry->pointer : ManifestPointer{};
}

Status validate_retention_seconds(uint64_t retention_seconds) {
  if (retention_seconds <= kMaxRetentionSeconds) return {};
  return make_error(ErrorCode::kInvalidArgument, "retention_seconds={} is above {}",
                    retention_seconds, kMaxRetentionSeconds);
}

Duration get_sample_interval(const RetentionRecord& retention) {
  const Duration window = std::chrono::seconds(retention.window_seconds);
  return std::max(window / kSamplesPerWindow, kMinSampleInterval);
}

bool needs_sample(const RetentionRecord& retention, Lsn commit_lsn) {
  return commit_lsn >
         (retention.samples.empty() ? retention.target_lsn : retention.samples.back().lsn);
}

void add_sample(RetentionRecord& retention, TimedLsn sample) {
  std::vector<TimedLsn>& samples = retention.samples;
  remove_backdated_samples(retention, sample.unix_time_ms);
  if (samples.empty() || !is_future_sample(retention, samples.back(), sample.unix_time_ms)) {
    if (!needs_sample(retention, sample.lsn)) return;
    const uint64_t interval_ms = get_sample_interval(retention) / 1ms;
    if (!samples.empty() && sample.unix_time_ms < samples.back().unix_time_ms + interval_ms) return;
  } else if (sample.lsn < samples.back().lsn) {
    return;
  }
  // Samples accumulate behind a lease or a slow shard. Dropping one only keeps history longer.
  if (samples.size() == kMaxSampleCount) remove_densest_sample(samples);
  samples.push_back(sample);
}

Status add_lease(DatabaseRecord& database, LeaseRecord lease, uint64_t now_ms, LeaseExpiry expiry) {
  if (lease.holder.size() > kMaxLeaseHolderBytes ||
      !std::ranges::all_of(lease.holder, absl::ascii_isprint)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "holder must have at most {} printable ASCII characters",
                      kMaxLeaseHolderBytes);
  }
  if (lease.lsn < database.retention.lsn) {
    return make_error(ErrorCode::kLsnTooOld, "lsn={} is below retention_lsn={}", lease.lsn,
                      database.retention.lsn);
  }
  // A process also leases WAL, which can start before that point.
  if (!is_process_holder(lease.holder) && lease.lsn < database.validation->first_readable_lsn)
    return check_readable_at(*database.validation, database.name, lease.lsn);
  remove_expired_leases(database, now_ms, expiry);
  RETURN_IF_ERROR(check_lease_duration(database, lease));
  for (LeaseRecord& existing : database.leases) {
    if (existing.lsn != lease.lsn || existing.holder != lease.holder) continue;
    extend_lease(existing, lease);
    shorten_copy_lease(existing, lease, now_ms);
    return {};
  }
  if (Status status = check_lease_limits(database, lease); !status) {
    if (!is_process_holder(lease.holder) || lease.max_duration_seconds > kMinLeaseLimitSeconds)
      return status;
    extend_lease(find_nearest_lease(database, lease), lease);
    return {};
  }
  database.leases.push_back(std::move(lease));
  return {};
}

void end_lease(DatabaseRecord& database, Lsn lsn, std::string_view holder, uint64_t now_ms,
               LeaseExpiry expiry) {
  remove_expired_leases(database, now_ms, expiry);
  for (LeaseRecord& lease : database.leases) {
    if (lease.lsn != lsn || lease.holder != holder) continue;
    lease.expiry_unix_time_ms = std::min(lease.expiry_unix_time_ms, lease.renewal_deadline_ms);
  }
  remove_expired_leases(database, now_ms, expiry);
}

void advance_retention(DatabaseRecord& database, const std::vector<ShardPointer>& pointers,
                       uint64_t now_ms, LeaseExpiry expiry) {
  RetentionRecord& retention = database.retention;
  remove_expired_leases(database, now_ms, expiry);
  if (has_unplaced_merge(database)) return;
  Lsn leased_lsn = kMaxLsn;
  for (const LeaseRecord& lease : database.leases) leased_lsn = std::min(leased_lsn, lease.lsn);
  const auto is_prepared = [&](const ShardRecord& shard) {
    return ends_below(database, shard, retention.target_lsn) ||
           find_pointer(pointers, shard.shard_id).prepared_lsn >= retention.target_lsn;
  };
  // The target stays fixed until all shards have prepared it: one that skipped it would have no
  // images for the reads between it and the next target.
  if (retention.target_lsn > leased_lsn || !std::ranges::all_of(database.shards, is_prepared))
    return;
  retention.lsn = retention.target_lsn;
  auto first_kept = retention.samples.begin();
  for (auto sample = first_kept; sample != retention.samples.end(); ++sample) {
    if (is_future_sample(retention, *sample, now_ms)) continue;
    if (sample->unix_time_ms + 1000 * retention.window_seconds > now_ms || sample->lsn > leased_lsn)
      break;
    first_kept = std::next(sample);
  }
  if (first_kept == retention.samples.begin()) return;
  retention.target_lsn = std::prev(first_kept)->lsn;
  retention.samples.erase(retention.samples.begin(), first_kept);
}

std::vector<ShardId> retire_sealed_shards(DatabaseRecord& database, size_t max_count) {
  std::vector<ShardId> retired_ids;
  std::erase_if(database.shards, [&](const ShardRecord& shard) {
    if (retired_ids.size() == max_count || !ends_below(database, shard, database.retention.lsn)) {
      return false;
    }
    retired_ids.push_back(shard.shard_id);
    return true;
  });
  return retired_ids;
}

uint64_t find_min_published_index(const DatabaseRecord& database,
                                  const std::vector<ShardPointer>& pointers) {
  if (has_unplaced_merge(database)) return 0;
  uint64_t index = std::numeric_limits<uint64_t>::max();
  for (const ShardRecord& shard : database.shards) {
    index = std::min(index, find_pointer(pointers, shard.shard_id).position.index);
  }
  return index;
}

}  // namespace pagestore
