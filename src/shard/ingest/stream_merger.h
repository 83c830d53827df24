#pragma once

#include <deque>

#include "shard/ingest/shared_stream_receiver.h"

namespace pagestore {

// Delivers a worker's frames from the shared connection in the order that the fences on its own
// channel give. Closes that channel if the shared connection fails.
class StreamMerger : public std::enable_shared_from_this<StreamMerger> {
 public:
  using FrameHandler = std::function<void(StreamFrame, const RpcChannelPtr&)>;

  // scheduler, receiver and on_frame outlive the merger.
  StreamMerger(Scheduler& scheduler, SharedStreamReceiver& receiver, RpcChannelPtr channel,
               uint64_t token, const FrameHandler& on_frame)
      : scheduler_(scheduler),
        receiver_(receiver),
        channel_(std::move(channel)),
        token_(token),
        on_frame_(on_frame) {}
  ~StreamMerger() { receiver_.remove_sink(token_); }

  // address is the peer of the channel.
  void start(const Address& address, CallbackPoster post_to_worker);
  // Pauses the channel until the frames before fence are delivered.
  void add_fence(const StreamFence& fence);
  // Returns true if the channel is paused, and the last shared frame arrived within duration.
  [[nodiscard]] bool is_receiving_awaited_frames(Duration duration) const {
    return awaited_frame_count_ && scheduler_.get_time() < arrival_time_ + duration;
  }

 private:
  void add_frame(SharedStreamFrame shared);
  void deliver_frames();

  Scheduler& scheduler_;
  SharedStreamReceiver& receiver_;
  const RpcChannelPtr channel_;
  const uint64_t token_;
  const FrameHandler& on_frame_;
  const std::shared_ptr<SharedStreamReceiver::Sink> sink_ =
      std::make_shared<SharedStreamReceiver::Sink>();
  std::deque<SharedStreamFrame> frames_;  // Their fences have not been passed yet.
  TimePoint arrival_time_;
  uint64_t delivered_frame_count_ = 0;
  uint64_t passed_fence_count_ = 0;
  std::optional<uint64_t> awaited_frame_count_;  // Of the fence at which the channel is paused.
};

}  // namespace pagestore
