// A send costs the same for one small frame as for ten. So a live frame that no read needs waits
// for the next frame of any log on its channel, and the channels of one shard server share a
// connection. See journal/one-stream-per-server.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "net/side_channel.h"
#include "protocol/stream_messages.h"

namespace pagestore {

// Sends the live frames of all logs on the channel of one shard worker, in order.
class LiveSender {
 public:
  // The first frame after a pause of this length is not delayed, so that a flush can include it.
  static constexpr Duration kMaxDelay = 12ms;
  // Below the interval at which a shard with waiting reads checks its source.
  static constexpr Duration kMaxConfirmationDelay = 40ms;

  LiveSender(Scheduler& scheduler, SideChannelPtr channel)
      : scheduler_(scheduler),
        channel_(std::move(channel)),
        token_(scheduler.get_random()),
        timer_(scheduler) {}

  // May delay frame, unless is_needed.
  void send_live_frame(const StreamFrame& frame, bool is_needed);
  void send_delayed_frames();
  // The worker handles all live frames so far before the next message on the channel, and all later
  // ones after that message.
  void order_with_channel();

  // As in SubscribeRequest.
  [[nodiscard]] uint64_t get_server_id() const { return server_id_; }
  // Asks the worker to use the shared connection of its server. Only the first call has an effect.
  void offer_shared_connection();

 private:
  friend class LiveSenderTable;

  struct SharedConnection {
    SideChannelPtr channel;
    std::vector<LiveSender*> senders;
  };

  void delay_frame(const StreamFrame& frame);
  void send_delayed_frames_of_server();
  void send_on_best_connection(StreamFrame frame);
  void select_connection(bool uses_shared_connection);
  void set_shared_connection(SharedConnection* connection);

  Scheduler& scheduler_;
  const SideChannelPtr channel_;
  const uint64_t token_;
  uint64_t server_id_ = 0;

  std::vector<StreamFrame> delayed_frames_;
  size_t delayed_bytes_ = 0;
  TimePoint next_send_time_;
  Timer timer_;                       // Runs while delayed_frames_ is not empty.
  TimePoint deadline_ = kNoDeadline;  // Of timer_.

  bool has_offered_ = false;
  SharedConnection* shared_connection_ = nullptr;
  bool uses_shared_connection_ = false;  // Since the last fence.
  uint64_t fence_count_ = 0;
  uint64_t shared_frame_count_ = 0;
};

using LiveSenderPtr = std::shared_ptr<LiveSender>;

// The senders and the shared connections of one stream loop.
class LiveSenderTable {
 public:
  explicit LiveSenderTable(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Returns the sender of channel, which the table keeps until remove_channel.
  LiveSenderPtr add_channel(const SideChannelPtr& channel, uint64_t server_id);
  // Applies a SharedStreamState that has arrived on connection.
  void set_shared_state(const SideChannelPtr& connection, uint64_t token, bool is_enabled);
  // channel_id can also be that of a shared connection.
  void remove_channel(uint64_t channel_id);

 private:
  Scheduler& scheduler_;
  std::map<uint64_t, LiveSender::SharedConnection> shared_connections_;  // By channel ID.
  absl::flat_hash_map<uint64_t, LiveSenderPtr> senders_;                 // By channel ID.
  absl::flat_hash_map<uint64_t, LiveSender*> senders_by_token_;
};

}  // namespace pagestore
