#include "client/shard_caller.h"

namespace pagestore {
namespace {

constexpr Duration kSuspicionDuration = 1s;

}  // namespace

const Address* ShardCaller::find_next_replica(ShardId shard_id, const AddressSet& excluded) {
  if (!suspicions_.empty()) {
    const TimePoint now = runtime_.get_time();
    std::erase_if(suspicions_, [&](const Suspicion& entry) { return entry.end_time <= now; });
  }
  const Address* suspected_address = nullptr;
  for (const Address* address : routes_.get_replica_addresses(shard_id)) {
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
