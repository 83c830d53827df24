#include "shard/stream_channels.h"

#include "protocol/stream_messages.h"

namespace pagestore {
namespace {

constexpr Duration kProbeInterval = 500ms;
constexpr Duration kProbeTimeout = 1500ms;

}  // namespace

RpcChannelPtr StreamChannels::get_channel(const Address& address) {
  RpcChannelPtr channel = endpoint_.get_channel(address);
  if (std::exchange(channels_[address], channel) != channel) {
    tasks_.spawn(monitor_channel(address, channel));
  }
  return channel;
}

Task<> StreamChannels::monitor_channel(Address address, RpcChannelPtr channel) {
  TaskGroup probe_task;
  probe_task.spawn(send_probes(channel));
  co_await channel->wait_until_closed();
  if (const auto entry = channels_.find(address);
      entry != channels_.end() && entry->second == channel) {
    channels_.erase(entry);
  }
  on_close_(address, *channel);
}

Task<> StreamChannels::send_probes(RpcChannelPtr channel) {
  while (true) {
    co_await sleep_for(scheduler_, kProbeInterval);
    // The endpoint closes the channel if the call times out with nothing received.
    std::ignore = co_await channel->call(ProbeStreamRequest{}, kProbeTimeout);
  }
}

}  // namespace pagestore
