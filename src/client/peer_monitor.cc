#include "client/peer_monitor.h"

namespace pagestore {
namespace {

// A server is silent after this long, plus two round trips, without a frame.
constexpr Duration kSilenceDuration = 15ms;
constexpr Duration kMinProbeInterval = 4ms;
// Its expiry replaces a silent connection.
constexpr Duration kProbeTimeout = 2s;
// An outage about which no call has asked for this long is forgotten.
constexpr Duration kIdleTimeout = 5s;
// After this long without a probe, the first connection attempt is not delayed.
constexpr Duration kBackoffResetInterval = 1s;

// After a silence of at least the first duration, a server counts as catching up for as long as it
// was silent, and at most for the second.
constexpr Duration kMinCatchUpSilence = 100ms;
constexpr Duration kMaxCatchUpDuration = 2s;

// One pause of the server must not delay the detection of the next, so a sample at most doubles it.
Duration update_round_trip_time(Duration estimate, Duration sample) {
  return sample < estimate ? (estimate + sample) / 2 : std::min(sample, 2 * estimate + 1ms);
}

}  // namespace

const PeerMonitor::Outage* PeerMonitor::look_up_outage(const Address& address) {
  const auto entry = peers_.find(address);
  if (entry == peers_.end() || !entry->second.outage) return nullptr;
  entry->second.last_use_time = runtime_.get_time();
  return &*entry->second.outage;
}

bool PeerMonitor::is_catching_up(const Address& address, TimePoint now) const {
  if (now >= last_catch_up_end_time_) return false;
  const auto entry = peers_.find(address);
  return entry != peers_.end() && now < entry->second.catch_up_end_time;
}

void PeerMonitor::check_silence(const Address& address) {
  Peer& peer = peers_.try_emplace(address, runtime_).first->second;
  peer.last_use_time = runtime_.get_time();
  if (peer.is_probing || peer.last_use_time < peer.last_probe_end_time + kMinProbeInterval) return;
  tasks_.spawn(run_probes(address, peer));
}

bool PeerMonitor::report_failure(const Address& address, const RpcChannel& channel,
                                 const Error& error) {
  const bool is_connection_error =
      error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kUnauthenticated;
  if (!is_connection_error || !channel.is_closed()) return false;
  Peer& peer = peers_.try_emplace(address, runtime_).first->second;
  peer.last_use_time = runtime_.get_time();
  if (!peer.outage) start_outage(peer, error, /*is_silent=*/false);
  if (!peer.is_probing) tasks_.spawn(run_probes(address, peer));
  return true;
}

Task<> PeerMonitor::run_probes(Address address, Peer& peer) {
  peer.is_probing = true;
  if (runtime_.get_time() > peer.last_probe_end_time + kBackoffResetInterval) peer.backoff.reset();
  do {
    if (peer.outage && !peer.outage->is_silent) co_await peer.backoff.sleep();
    const TimePoint send_time = runtime_.get_time();
    const RpcChannelPtr channel = endpoint_.get_channel(address);
    TaskGroup watcher;
    watcher.spawn(watch_frames(address, peer, *channel));
    Result<EmptyResponse> response = co_await channel->call(ProbeRequest{}, kProbeTimeout);
    if (response) {
      peer.round_trip_time =
          update_round_trip_time(peer.round_trip_time, runtime_.get_time() - send_time);
      end_outage(peer);
    } else if (response.error().code != ErrorCode::kTimeout) {
      start_outage(peer, std::move(response.error()), /*is_silent=*/false);
    }
  } while (peer.outage && runtime_.get_time() < peer.last_use_time + kIdleTimeout);
  end_outage(peer);
  peer.last_probe_end_time = runtime_.get_time();
  peer.is_probing = false;
}

Task<> PeerMonitor::watch_frames(const Address& address, Peer& peer, const RpcChannel& channel) {
  while (true) {
    const uint64_t frame_count = channel.get_received_frame_count();
    co_await sleep_for(runtime_, kSilenceDuration + 2 * peer.round_trip_time);
    if (channel.is_closed()) co_return;
    if (channel.get_received_frame_count() != frame_count) {
      end_outage(peer);
    } else if (!peer.outage) {
      start_outage(
          peer, {ErrorCode::kUnavailable, fmt::format("no reply to a probe: address={}", address)},
          /*is_silent=*/true);
    }
  }
}

void PeerMonitor::start_outage(Peer& peer, Error error, bool is_silent) {
  if (!peer.outage) ++outage_count_;
  const TimePoint start_time = peer.outage ? peer.outage->start_time : runtime_.get_time();
  peer.outage = {std::move(error), start_time, is_silent};
}

void PeerMonitor::end_outage(Peer& peer) {
  const std::optional<Outage> outage = std::exchange(peer.outage, std::nullopt);
  if (!outage) return;
  --outage_count_;
  const TimePoint now = runtime_.get_time();
  if (!outage->is_silent || now - outage->start_time < kMinCatchUpSilence) return;
  peer.catch_up_end_time = now + std::min(now - outage->start_time, kMaxCatchUpDuration);
  last_catch_up_end_time_ = std::max(last_catch_up_end_time_, peer.catch_up_end_time);
}

}  // namespace pagestore
