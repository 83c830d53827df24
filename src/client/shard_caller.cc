#include "client/shard_caller.h"

namespace pagestore {
namespace {

constexpr Duration kSuspicionDuration = 1s;
// Periodic refreshes are at least this many calls and this much time apart.
constexpr uint64_t kCallsPerRefresh = 512;
constexpr Duration kRefreshInterval = 2s;

}  // namespace

void ShardCaller::count_call() {
  if (++call_count_ % kCallsPerRefresh != 0 || runtime_.get_time() < next_refresh_time_) return;
  next_refresh_time_ = runtime_.get_time() + kRefreshInterval;
  routes_.request_refresh();
}

const Address* ShardCaller::find_next_replica(ShardId shard_id, const AddressSet& excluded) {
  if (!suspicions_.empty()) {
    const TimePoint now = runtime_.get_time();
    std::erase_if(suspicions_, [&](const Suspicion& entry) { return entry.end_time <= now; });
  }
  const Address* suspected_address = nullptr;
  RouteCache::AddressList addresses = routes_.get_replica_addresses(shard_id);
  if (addresses.size() > 1 && routes_.get_route().find_placement(shard_id)->hot_stripe_hash) {
    std::ranges::rotate(addresses, addresses.begin() + runtime_.get_random() % addresses.size());
  }
  for (const Address* address : addresses) {
    if (std::ranges::find(excluded, *address) != excluded.end()) continue;
    if (std::ranges::find(suspicions_, *address, &Suspicion::address) == suspicions_.end()) {
      return address;
    }
    if (suspected_address == nullptr) suspected_address = address;
  }
  return suspected_address;
}

bool ShardCaller::is_shard_superseded(const ReadTarget& target) const {
  const ShardInfo* shard = routes_.get_route().map.find_shard(target.shard_id);
  return shard == nullptr || !shard->owns_lsn(target.lsn);
}

Failure ShardCaller::make_unplaced_error(const ReadTarget& target) {
  return make_error(ErrorCode::kUnavailable, "shard_id={} has no server", target.shard_id);
}

void ShardCaller::suspect(const Address& address) {
  std::erase_if(suspicions_, [&](const Suspicion& entry) { return entry.address == address; });
  suspicions_.push_back({address, runtime_.get_time() + kSuspicionDuration});
  routes_.request_refresh();
}

}  // namespace pagestore
