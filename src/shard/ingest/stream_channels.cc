#include "shard/ingest/stream_channels.h"

#include <absl/cleanup/cleanup.h>

#include "base/log.h"
#include "net/byte_stream.h"
#include "protocol/stream_messages.h"
#include "shard/padded_probe.h"

namespace pagestore {
namespace {

constexpr Duration kProbeInterval = 500ms;
// An unused address is reported for this long, so that the controller does not move shards back.
constexpr Duration kReportDuration = 5min;
// Thousands of waiting streams would otherwise saturate the log servers for which they wait.
constexpr Duration kProbeTokenInterval = 4ms;
constexpr int kMaxProbeTokenCount = 128;
// The small probe takes the middle third of the padded one's time, so that a log server that
// pauses or resumes answers both or neither.
constexpr Duration kSmallProbeTimeout = 1s;
constexpr Duration kPaddedProbeTimeout = 3 * kSmallProbeTimeout;
// One read from a socket can hold hundreds of times its size in pieces. So a channel yields to the
// other events after this much from decompression or from catch-ups, whose frames are large.
constexpr size_t kYieldIntervalBytes = 128 * kKiB;
constexpr size_t kMinLargeFrameBytes = kMiB;
constexpr Duration kMaxReceiveGap =
    1s;  // Within a frame; above TCP's usual retransmission timeout.

void reject_malformed_frame(const Error& error, RpcChannel& channel) {
  log_error("stream_frame_malformed", {{"error", error}});
  channel.close();
}

}  // namespace

StreamChannels::StreamChannels(Runtime& runtime, RpcEndpoint& endpoint, CloseHandler on_close,
                               StreamMerger::FrameHandler on_frame, SharedStreamLink link)
    : runtime_(runtime),
      endpoint_(endpoint),
      on_close_(std::move(on_close)),
      on_frame_(std::move(on_frame)),
      link_(std::move(link)),
      monitor_(runtime, endpoint) {
  handlers_.handle_notification<StreamFrame>(std::bind_front(&StreamChannels::receive_frame, this));
  handlers_.handle_notification<StreamFramePart>(
      std::bind_front(&StreamChannels::receive_frame_part, this));
  handlers_.handle_notification<SharedStreamOffer>(
      std::bind_front(&StreamChannels::accept_offer, this));
  handlers_.handle_notification<StreamFence>(std::bind_front(&StreamChannels::receive_fence, this));
}

void StreamChannels::receive_frame(StreamFrame frame, const RpcChannelPtr& channel) {
  const size_t received_bytes = count_piece_bytes(frame);
  const Status status = decompress_batches(frame);
  if (!status) return reject_malformed_frame(status.error(), *channel);
  bytes_since_yield_ += count_piece_bytes(frame) - (frame.is_live ? received_bytes : 0);
  if (bytes_since_yield_ >= kYieldIntervalBytes) {
    bytes_since_yield_ = 0;
    // No fence can pause the channel meanwhile, and none has paused it now.
    channel->set_reading_paused(true);
    runtime_.post_after_poll([channel] { channel->set_reading_paused(false); });
  }
  on_frame_(std::move(frame), channel);
}

void StreamChannels::receive_frame_part(const StreamFramePart& part, const RpcChannelPtr& channel) {
  Result<std::optional<StreamFrame>> frame = frame_assembler_.add_part(*channel, part);
  if (!frame) return reject_malformed_frame(frame.error(), *channel);
  if (frame->has_value()) receive_frame(std::move(**frame), channel);
}

void StreamChannels::accept_offer(const SharedStreamOffer& offer, const RpcChannelPtr& channel) {
  const auto entry =
      std::ranges::find(channels_, channel, &decltype(channels_)::value_type::second);
  if (link_.receiver == nullptr || entry == channels_.end()) return;
  const auto merger =
      std::make_shared<StreamMerger>(runtime_, *link_.receiver, channel, offer.token, on_frame_);
  mergers_[channel->get_id()] = merger;
  merger->start(entry->first, link_.post_to_worker);
}

void StreamChannels::receive_fence(const StreamFence& fence, const RpcChannelPtr& channel) {
  const auto merger = mergers_.find(channel->get_id());
  if (merger == mergers_.end()) {
    return reject_malformed_frame({ErrorCode::kCorruption, "a StreamFence precedes the offer"},
                                  *channel);
  }
  merger->second->add_fence(fence);
}

RpcChannelPtr StreamChannels::get_channel(const Address& address) {
  RpcChannelPtr channel = endpoint_.get_channel(address);
  if (std::exchange(channels_[address], channel) != channel) {
    close_times_.erase(address);
    tasks_.spawn(monitor_channel(address, channel));
  }
  return channel;
}

bool StreamChannels::take_probe_token() {
  const TimePoint now = runtime_.get_time();
  if (probe_token_time_ >= now + kMaxProbeTokenCount * kProbeTokenInterval) return false;
  probe_token_time_ = std::max(probe_token_time_, now) + kProbeTokenInterval;
  return true;
}

bool StreamChannels::is_transferring_frame(const Address& address) const {
  const auto entry = channels_.find(address);
  if (entry == channels_.end()) return false;
  if (const auto merger = mergers_.find(entry->second->get_id());
      merger != mergers_.end() && merger->second->is_receiving_awaited_frames(kMaxReceiveGap)) {
    return true;
  }
  ByteStream* const stream = find_byte_stream(*entry->second);
  return stream != nullptr &&
         (frame_assembler_.has_partial_frame(*entry->second) ||
          stream->get_incomplete_frame_bytes() >= kMinLargeFrameBytes) &&
         stream->has_received_within(kMaxReceiveGap);
}

bool StreamChannels::is_unreachable(const Address& address, Duration min_duration) {
  const PeerMonitor::Outage* outage = monitor_.find_outage(address);
  const auto loss = large_packet_losses_.find(address);
  return ((outage != nullptr && runtime_.get_time() - outage->start_time >= min_duration) ||
          (loss != large_packet_losses_.end() && loss->second)) &&
         !is_transferring_frame(address);
}

std::vector<Address> StreamChannels::list_unreachable_addresses(Duration min_duration) {
  const TimePoint oldest_time = runtime_.get_time() - kReportDuration;
  absl::erase_if(close_times_, [&](const auto& entry) { return entry.second < oldest_time; });
  std::vector<Address> addresses;
  if (!monitor_.has_outage() && large_packet_losses_.empty()) return addresses;
  for (const auto& [address, channel] : channels_) addresses.push_back(address);
  for (const auto& [address, close_time] : close_times_) addresses.push_back(address);
  std::erase_if(addresses,
                [&](const Address& address) { return !is_unreachable(address, min_duration); });
  return addresses;
}

Task<> StreamChannels::monitor_channel(Address address, RpcChannelPtr channel) {
  TaskGroup probe_task;
  probe_task.spawn(send_probes(address));
  co_await channel->wait_until_closed();
  if (const auto entry = channels_.find(address);
      entry != channels_.end() && entry->second == channel) {
    channels_.erase(entry);
    close_times_[address] = runtime_.get_time();
  }
  monitor_.report_failure(address, *channel, {ErrorCode::kUnavailable, "the channel is closed"});
  if (large_packet_losses_.emplace(address, false).second) {
    tasks_.spawn(check_large_packets(address));
  }
  frame_assembler_.remove_channel(*channel);
  mergers_.erase(channel->get_id());
  on_close_(address, *channel);
}

// A lost large packet stalls its connection until that is closed, and the next connection answers
// the monitor's small probes again.
Task<> StreamChannels::check_large_packets(Address address) {
  do {
    co_await sleep_for(runtime_, kProbeInterval);
    const RpcChannelPtr channel = endpoint_.open_channel(address);
    const absl::Cleanup close_channel = [&] { channel->close(); };
    // A partition that ends during the probes would otherwise look like the loss.
    if (!co_await channel->call(ProbeRequest{}, kSmallProbeTimeout)) break;
    bool has_small_reply = false;
    TaskGroup small_probe;
    small_probe.spawn(send_small_probe(address, has_small_reply));
    if (co_await send_padded_probe(channel, 0, kPaddedProbeTimeout) || channel->is_closed()) break;
    large_packet_losses_[address] = has_small_reply;
  } while (large_packet_losses_[address] &&
           (channels_.contains(address) || close_times_.contains(address)));
  large_packet_losses_.erase(address);
}

Task<> StreamChannels::send_small_probe(Address address, bool& has_reply) {
  co_await sleep_for(runtime_, kSmallProbeTimeout);
  const RpcChannelPtr channel = endpoint_.open_channel(address);
  const absl::Cleanup close_channel = [&] { channel->close(); };
  has_reply = (co_await channel->call(ProbeRequest{}, kSmallProbeTimeout)).has_value();
}

Task<> StreamChannels::send_probes(Address address) {
  while (true) {
    co_await sleep_for(runtime_, kProbeInterval);
    // The endpoint closes the channel if the probe times out with nothing received.
    monitor_.check_silence(address);
  }
}

}  // namespace pagestore
