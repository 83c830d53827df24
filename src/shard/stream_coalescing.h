#pragma once

#include <map>

#include "net/rpc.h"
#include "protocol/coalescing_message.h"

namespace pagestore {

// Each frame costs the log server a send and this worker a wakeup, but only a read needs it at
// once. So a worker without reads, such as one with only warm replicas, lets its frames coalesce.
// The next read ends that, and waits for at most one more round trip.
class StreamCoalescing {
 public:
  void record_frame(const RpcChannelPtr& channel, TimePoint now) {
    if (now - read_time_ < kMinDurationWithoutReads) return;
    const auto [entry, is_new] = channels_.try_emplace(channel->get_id(), channel);
    if (++entry->second.frame_count == kMinFrameCount) channel->notify(SetStreamCoalescing{true});
    if (is_new)
      std::erase_if(channels_, [](const auto& item) { return item.second.channel.expired(); });
  }

  void record_read(TimePoint now) {
    read_time_ = now;
    for (const auto& [id, state] : std::exchange(channels_, {})) {
      const RpcChannelPtr channel = state.channel.lock();
      if (channel && state.frame_count >= kMinFrameCount)
        channel->notify(SetStreamCoalescing{false});
    }
  }

 private:
  static constexpr Duration kMinDurationWithoutReads = 5ms;
  // Bounds the notifications to a fraction of the frames.
  static constexpr uint64_t kMinFrameCount = 10;

  struct ChannelState {
    std::weak_ptr<RpcChannel> channel;
    uint64_t frame_count = 0;  // Without a read.
  };

  TimePoint read_time_;
  std::map<uint64_t, ChannelState> channels_;  // By channel ID.
};

}  // namespace pagestore
