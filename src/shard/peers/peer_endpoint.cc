#include "shard/peers/peer_endpoint.h"

#include <algorithm>
#include <ranges>

#include "shard/padded_probe.h"
#include "shard/peers/relay_channel.h"

namespace pagestore {
namespace {

// A channel that is used and then receives nothing for this long is probed.
constexpr Duration kSilenceDuration = 250ms;
// A slow or paused peer answers on both paths within this time of each other.
constexpr Duration kDirectReplyMargin = 200ms;
constexpr Duration kProbeInterval = 250ms;
constexpr Duration kDirectProbeTimeout = 2s;
constexpr Duration kRelayProbeTimeout = 1s;
// The probes end if the peer is unused for this long. The second applies with a working relay.
constexpr Duration kIdleTimeout = 3s;
constexpr Duration kRelayIdleTimeout = 60s;
// The workers spread their first attempts over this many relays: the members of one log.
constexpr size_t kPreferredRelayCount = 3;

Task<bool> probe_channel(RpcChannelPtr channel, Duration timeout) {
  return send_padded_probe(std::move(channel), PaddedProbeRequest::kPaddingBytes, timeout);
}

}  // namespace

PeerEndpoint::PeerEndpoint(const WorkerContext& context) : context_(context) {
  handlers_.handle_request<PaddedProbeRequest>(tasks_, answer_padded_probe);
}

void PeerEndpoint::set_handler(uint16_t type, FrameHandler /*handler*/) {
  CHECK(false, "register the handler of type={} with the worker's endpoint", type);
}

void PeerEndpoint::apply_route(const DatabaseRoute& route) {
  remove_database(route.database_id);
  bool is_hosted = false;
  for (const ShardPlacement& placement : route.shards) {
    for (const WorkerLocation& location : placement.replicas) {
      is_hosted |= location.node_name == context_.node.name;
      if (location.node_name != context_.node.name) peers_.try_emplace(location.address);
    }
  }
  if (!is_hosted) return;
  for (const LogMember& member : std::views::reverse(route.log.members)) {
    const Address& address = member.location.address;
    const auto count = member_counts_.try_emplace(address).first;
    if (count->second++ == 0) relay_addresses_.push_back(address);
    log_members_[route.database_id].push_back(count);
    const auto position = std::ranges::find(relay_addresses_, address);
    std::rotate(relay_addresses_.begin(), position, position + 1);
  }
}

void PeerEndpoint::remove_database(DatabaseId database_id) {
  const auto members = log_members_.extract(database_id);
  if (!members) return;
  for (const MemberCounts::iterator count : members.mapped()) {
    if (--count->second > 0) continue;
    std::erase(relay_addresses_, count->first);
    member_counts_.erase(count);
  }
}

RpcChannelPtr PeerEndpoint::get_channel(const Address& address) {
  const auto entry = peers_.find(address);
  if (entry == peers_.end()) return context_.endpoint.get_channel(address);
  Peer& peer = entry->second;
  peer.last_use_time = context_.runtime.get_time();
  if (peer.relay_channel && !peer.relay_channel->is_closed()) return peer.relay_channel;
  RpcChannelPtr channel = context_.endpoint.get_channel(address);
  if (!std::exchange(peer.is_monitored, true)) tasks_.spawn(monitor_link(address, peer, channel));
  return channel;
}

Task<> PeerEndpoint::monitor_link(Address address, Peer& peer, RpcChannelPtr channel) {
  Runtime& runtime = context_.runtime;
  const uint64_t frame_count = channel->get_received_frame_count();
  co_await sleep_for(runtime, kSilenceDuration);
  if (channel->get_received_frame_count() == frame_count && !relay_addresses_.empty()) {
    TaskGroup relay_task;
    relay_task.spawn(maintain_relay(address, peer));
    while (runtime.get_time() <
           peer.last_use_time + (peer.relay_channel ? kRelayIdleTimeout : kIdleTimeout)) {
      channel = context_.endpoint.get_channel(address);
      if (co_await probe_channel(channel, kDirectProbeTimeout)) {
        peer.relay_attempt_count = 0;
        break;
      }
      co_await sleep_for(runtime, kProbeInterval);
    }
  }
  peer.relay_channel = nullptr;
  peer.is_monitored = false;
}

// Runs until it is cancelled.
Task<> PeerEndpoint::maintain_relay(Address address, Peer& peer) {
  Runtime& runtime = context_.runtime;
  while (true) {
    co_await sleep_for(runtime, kProbeInterval);
    if (relay_addresses_.empty()) continue;
    size_t index = peer.relay_attempt_count++ % relay_addresses_.size();
    const size_t preferred_count = std::min(kPreferredRelayCount, relay_addresses_.size());
    if (index < preferred_count) index = (index + context_.worker_index) % preferred_count;
    const auto channel = std::make_shared<RelayChannel>(
        runtime, context_.endpoint.open_channel(relay_addresses_[index]), address);
    if (!co_await probe_channel(channel, kRelayProbeTimeout)) continue;
    co_await sleep_for(runtime, kDirectReplyMargin);
    peer.relay_channel = channel;
    context_.endpoint.get_channel(address)->close();  // Its callers repeat their requests.
    while (co_await probe_channel(channel, kDirectProbeTimeout + kRelayProbeTimeout)) {
      co_await sleep_for(runtime, kRelayProbeTimeout);
    }
    peer.relay_channel = nullptr;
    channel->close();
  }
}

}  // namespace pagestore
