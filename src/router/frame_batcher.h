// A send costs the same for one small frame as for ten, and a busy log has dozens of channels. So
// only a channel on which reads wait gets each live frame at once. See journal/stream-fan-out.md.
#pragma once

#include <map>
#include <vector>

#include "net/side_channel.h"
#include "protocol/stream_messages.h"
#include "runtime/synchronization.h"

namespace pagestore {

class FrameBatcher {
 public:
  static constexpr Duration kMaxDelay = 12ms;

  explicit FrameBatcher(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Sends the frames of each channel in order, and within kMaxDelay.
  void add_frame(const SideChannelPtr& channel, const StreamFrame& frame);
  void record_demand(const SideChannelPtr& channel, const StreamDemand& demand);
  [[nodiscard]] bool needs_early_frames(const SideChannel& channel, TimePoint now) const;
  // Returns true if any channel may need them.
  [[nodiscard]] bool needs_early_frames() const {
    return scheduler_.get_time() < early_demand_expiry_time_;
  }
  // Must precede any other message about a live stream of channel.
  void flush_channel(const SideChannel& channel);
  void remove_channel(uint64_t channel_id) { queues_.erase(channel_id); }

 private:
  struct Queue {
    Queue(Scheduler& scheduler, SideChannelPtr channel)
        : channel(std::move(channel)), timer(scheduler) {}

    SideChannelPtr channel;
    Timer timer;  // Runs while frames is not empty.
    std::vector<StreamFrame> frames;
    size_t byte_count = 0;  // Of the pieces in frames.
    TimePoint next_send_time;
    TimePoint demand_expiry_time;
    TimePoint early_demand_expiry_time;  // Of the demands with has_proof.
  };

  Queue& get_queue(const SideChannelPtr& channel);
  void flush_queue(Queue& queue);

  Scheduler& scheduler_;
  std::map<uint64_t, Queue> queues_;    // By channel ID.
  TimePoint early_demand_expiry_time_;  // The latest of any queue.
};

}  // namespace pagestore
