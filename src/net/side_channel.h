// Lets a side loop send notifications on the accepted channels of its owner.
//
// The connection of such a channel moves to the side loop, which then does all of its I/O. The
// owner keeps the RpcChannel, whose frames the side loop forwards in both directions. So the peer
// notices nothing, and the frames of the two loops keep the order of post_to_side.
#pragma once

#include <absl/container/btree_map.h>

#include "net/rpc.h"
#include "net/version_tracker.h"
#include "runtime/side_loop.h"

namespace pagestore {

class ChannelMover;

// The side loop's end of a channel. The public methods are as in RpcChannel.
class SideChannel {
 public:
  SideChannel(ChannelMover& mover, uint64_t id, VersionTracker versions, size_t queued_bytes);

  template <typename Notification>
  void notify(const Notification& notification) {
    const uint32_t version = get_version();
    send_frame(
        versions_.make_frame(Notification::kType, version, encode_split(notification, version)));
  }
  [[nodiscard]] uint32_t get_version() const { return versions_.get_request_version(); }
  [[nodiscard]] uint64_t get_id() const { return id_; }
  [[nodiscard]] size_t get_queued_bytes() const;
  Future<bool> wait_until_drained();

 private:
  friend class ChannelMover;

  void attach(std::shared_ptr<Connection> connection);
  void send_frame(Frame frame);
  void forward_frame(Frame frame);
  void acknowledge_frames(size_t byte_count);
  void handle_drain();
  void close();

  ChannelMover& mover_;
  const uint64_t id_;
  const VersionTracker versions_;
  std::shared_ptr<Connection> connection_;  // Null until it has moved, and after the closure.
  bool is_closed_ = false;
  std::vector<Frame> unsent_frames_;  // Until the connection has moved.
  size_t unsent_bytes_ = 0;
  size_t undrained_owner_bytes_;     // Of the owner's frames.
  size_t unacknowledged_bytes_ = 0;  // Of the received frames that the owner may not have handled.
  Signal drained_signal_;
};

using SideChannelPtr = std::shared_ptr<SideChannel>;

// Create and destroy it on the owner, and call SideLoop::stop before its destruction. That closes
// the moved channels.
class ChannelMover {
 public:
  ChannelMover(Scheduler& owner, SideLoop& loop) : owner_(owner), loop_(loop) {}
  ~ChannelMover();

  // Call it on the owner, with an open channel of a node. Has no effect if channel has been moved.
  void move_channel(RpcChannel& channel);
  // Call it on the side loop. Returns nullptr once the owner has closed the channel.
  [[nodiscard]] SideChannelPtr find_side_channel(uint64_t channel_id) const;

 private:
  friend class SideChannel;
  class ForwardedConnection;

  // Both run action on the other loop, unless the channel has been closed there.
  template <typename Action>
  void post_to_side_channel(uint64_t channel_id, Action action);
  template <typename Action>
  void post_to_owner_channel(uint64_t channel_id, Action action);

  Scheduler& owner_;
  SideLoop& loop_;
  absl::btree_map<uint64_t, std::shared_ptr<ForwardedConnection>> owner_connections_;
  absl::btree_map<uint64_t, SideChannelPtr> side_channels_;
};

}  // namespace pagestore
