#include "shard/peers/replica_peers.h"

#include <algorithm>

#include "storage/format/manifest.h"

namespace pagestore {
namespace {

constexpr Duration kFormerPeerLifetime = 1h;
constexpr Duration kRemovalInterval = 1min;
constexpr size_t kMaxAskedPeerCount = 3;
constexpr Duration kPeerTimeout = 2s;
constexpr Duration kSilenceCheckInterval = 5ms;
// A prefetch or a merge can wait for a silent peer, and so saves the object store a request.
constexpr Duration kMaxBackgroundOutage = 200ms;
// A peer whose cache has none of the ranges is asked rarely, since each request costs it CPU time.
constexpr size_t kMaxMissCount = 32;
constexpr Duration kTrialInterval = 20ms;

Task<Result<Buffer>> await_reply(Future<Result<Buffer>> reply) { co_return co_await reply; }

}  // namespace

void ReplicaPeers::apply_route(const DatabaseRoute& route) {
  remove_expired_peers();
  const auto is_self = std::bind_front(&WorkerContext::is_at, &context_);
  std::vector<Peer> peers;
  for (const ShardPlacement& placement : route.shards) {
    if (placement.replicas.size() < 2 || std::ranges::none_of(placement.replicas, is_self))
      continue;
    const ShardInfo* shard = route.map.find_shard(placement.shard_id);
    if (shard == nullptr) continue;
    std::vector<ShardId> writer_ids;
    for (const ShardInfo& other : route.map.shards) {
      const bool overlaps =
          other.range.first <= shard->range.last && shard->range.first <= other.range.last;
      if (overlaps) writer_ids.push_back(other.id);
    }
    for (const WorkerLocation& location : placement.replicas) {
      if (!is_self(location)) peers.push_back({location.address, writer_ids});
    }
  }
  if (auto previous = peers_.extract(route.database_id)) {
    const TimePoint expiry_time = context_.runtime.get_time() + kFormerPeerLifetime;
    for (Peer& former : previous.mapped()) {
      const bool is_present = std::ranges::any_of(peers, [&](const Peer& peer) {
        return peer.address == former.address && peer.writer_ids == former.writer_ids;
      });
      former.expiry_time = std::min(former.expiry_time, expiry_time);
      if (!is_present) peers.push_back(std::move(former));
    }
  }
  if (!peers.empty()) peers_[route.database_id] = std::move(peers);
}

void ReplicaPeers::remove_expired_peers() {
  const TimePoint now = context_.runtime.get_time();
  if (now < next_removal_time_) return;
  next_removal_time_ = now + kRemovalInterval;
  for (auto& [database_id, peers] : peers_) {
    std::erase_if(peers, [&](const Peer& peer) { return peer.expiry_time < now; });
  }
  absl::erase_if(peers_, [](const auto& entry) { return entry.second.empty(); });
}

std::vector<Address> ReplicaPeers::list_holders(const std::string& object_name) const {
  std::vector<Address> addresses;
  const auto peers = peers_.find(storage::parse_database_id(object_name));
  const std::optional<storage::ObjectId> object = storage::parse_object_name(object_name);
  if (peers == peers_.end() || !object) return addresses;
  for (const Peer& peer : peers->second) {
    if (peer.expiry_time > context_.runtime.get_time() && addresses.size() < kMaxAskedPeerCount &&
        std::ranges::count(peer.writer_ids, object->shard_id) > 0 &&
        std::ranges::count(addresses, peer.address) == 0) {
      addresses.push_back(peer.address);
    }
  }
  return addresses;
}

Task<Result<Buffer>> ReplicaPeers::read_range(ReadCachedRangeRequest request, bool is_urgent) {
  for (const Address& address : list_holders(request.name)) {
    // The object store has the same bytes, and does not take them from the link of a busy server.
    const auto link = copy_links_.find(address);
    if (!is_urgent && link != copy_links_.end() && link->second.is_congested()) continue;
    if (MissSeries& series = miss_series_[address]; series.count >= kMaxMissCount) {
      if (context_.runtime.get_time() < series.next_trial_time) continue;
      series.next_trial_time = context_.runtime.get_time() + kTrialInterval;
    }
    Result<Buffer> bytes = co_await call_peer(address, request, is_urgent);
    if (bytes && bytes->size() >= request.min_bytes && bytes->size() <= request.max_bytes) {
      miss_series_.erase(address);
      co_return bytes;
    }
    if (!bytes && bytes.error().code == ErrorCode::kNotFound) ++miss_series_[address].count;
  }
  co_return make_error(ErrorCode::kNotFound, "no peer has object={} at offset={}", request.name,
                       request.offset);
}

Task<Result<Buffer>> ReplicaPeers::call_peer(Address address, const ReadCachedRangeRequest& request,
                                             bool is_urgent) {
  const Promise<Result<Buffer>> promise(context_.runtime);
  TaskGroup tasks;
  tasks.spawn(fail_on_outage(address, is_urgent ? 0s : kMaxBackgroundOutage, promise));
  if (promise.has_value()) co_return co_await promise.get_future();
  const RpcChannelPtr channel = context_.endpoint.get_channel(address);
  if (is_urgent) {
    tasks.spawn(forward_result(await_reply(channel->call(request, kPeerTimeout)), promise));
  } else {
    CopyLink& link =
        copy_links_.try_emplace(address, context_.runtime, chunk_bytes_, scan_bytes_).first->second;
    tasks.spawn(forward_result(link.copy_range(channel, request, kPeerTimeout), promise));
  }
  co_return co_await promise.get_future();
}

Task<> ReplicaPeers::fail_on_outage(Address address, Duration max_outage_duration,
                                    Promise<Result<Buffer>> promise) {
  while (true) {
    const PeerMonitor::Outage* outage = monitor_.find_outage(address);
    if (outage != nullptr &&
        (!outage->is_silent ||
         context_.runtime.get_time() - outage->start_time >= max_outage_duration)) {
      co_return promise.set_value(Failure(outage->error));
    }
    co_await sleep_for(context_.runtime, kSilenceCheckInterval);
    monitor_.check_silence(address);
  }
}

}  // namespace pagestore
