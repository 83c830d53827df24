#include "client/shard_caller.h"

#include <algorithm>

namespace pagestore {
namespace {

constexpr Duration kDivertedRefreshInterval = 100ms;
constexpr uint64_t kResumedCallsPerYield = 32;

constexpr Duration kMinTrialInterval = 1ms;
constexpr Duration kMaxTrialInterval = 50ms;
constexpr Duration kHedgePauseDuration = 250ms;
// The first replica has the warmest caches, so one stall diverts its reads only briefly.
constexpr size_t kLaggingRaceCount = 4;
constexpr Duration kMinLaggingDuration = 20ms;
constexpr Duration kMaxLaggingDuration = 1s;
// The duration doubles if the replica lags again within this time.
constexpr Duration kLaggingRepetitionInterval = 200ms;

}  // namespace

void ShardCaller::Replica::record_refusal(Error error, TimePoint now) {
  if (!std::exchange(refusal, std::move(error))) {
    trial_interval = kMinTrialInterval;
    next_trial_time = now + trial_interval;
  }
}

void ShardCaller::Replica::record_trial(TimePoint now) {
  trial_interval = std::min(2 * trial_interval, kMaxTrialInterval);
  next_trial_time = now + trial_interval;
}

void ShardCaller::Replica::record_declined_hedge(Lsn lowest_lsn, TimePoint now) {
  declined_lsn = now < hedge_resume_time ? std::min(declined_lsn, lowest_lsn) : lowest_lsn;
  hedge_resume_time = now + kHedgePauseDuration;
}

void ShardCaller::Replica::record_lost_race(TimePoint now) {
  if (is_lagging(now) || ++lost_race_count < kLaggingRaceCount) return;
  lost_race_count = 0;
  lagging_duration = now < lagging_end_time + kLaggingRepetitionInterval
                         ? std::min(2 * lagging_duration, kMaxLaggingDuration)
                         : kMinLaggingDuration;
  lagging_end_time = now + lagging_duration;
}

void ShardCaller::Replica::record_missed_lsn(TimePoint now) {
  lagging_duration = kMaxLaggingDuration;
  lagging_end_time = now + kMaxReplayWait;
}

ShardCaller::Replica* ShardCaller::find_replica(ShardId shard_id, const Address& address) {
  if (shards_.empty()) return nullptr;
  const auto shard = shards_.find(shard_id);
  if (shard == shards_.end()) return nullptr;
  const auto replica = std::ranges::find(shard->second.replicas, address, &Replica::address);
  return replica == shard->second.replicas.end() ? nullptr : &*replica;
}

ShardCaller::Replica& ShardCaller::get_replica(ShardId shard_id, const Address& address) {
  if (Replica* replica = find_replica(shard_id, address)) return *replica;
  std::vector<Replica>& replicas = shards_[shard_id].replicas;
  const RouteCache::AddressList addresses = context_.routes.get_replica_addresses(shard_id);
  std::erase_if(replicas, [&](const Replica& replica) {
    return std::ranges::none_of(addresses,
                                [&](const Address* listed) { return *listed == replica.address; });
  });
  return replicas.emplace_back(Replica{address});
}

bool ShardCaller::count_resumed_call() {
  return ++resumed_call_count_ % kResumedCallsPerYield == 0;
}

void ShardCaller::count_diverted_call(TimePoint now) {
  if (now < last_refresh_time_ + kDivertedRefreshInterval) return;
  last_refresh_time_ = now;
  context_.routes.request_refresh();
}

}  // namespace pagestore
