#pragma once

#include <memory>
#include <vector>

#include "protocol/stream_messages.h"
#include "router/batch_builder.h"
#include "router/live_sender.h"
#include "router/stream_demands.h"

namespace pagestore {

// The stream of one shard on one channel.
struct Subscriber {
  enum class Mode : uint8_t { kCatchingUp, kLive, kEnded };

  ShardId shard_id = ShardId::kNone;
  HashRange range;
  SideChannelPtr channel;
  LiveSenderPtr sender;       // Of channel.
  bool is_secondary = false;  // At its subscription, and until it reports progress.
  Mode mode = Mode::kCatchingUp;
  LogPosition position;  // Of the last frame sent; not maintained while live.
  // Where the stream of a child has started, until the child confirms or ends it.
  std::optional<LogPosition> unconfirmed_position;
  // The end of the early frames above the commit position, which all have one epoch.
  std::optional<LogPosition> early_position;

  // Returns true if map seals or aborts the shard.
  [[nodiscard]] bool is_ended_by(const ShardMap& map) const;
};
using SubscriberPtr = std::shared_ptr<Subscriber>;

// The subscribers of one cursor. Replicas of one shard share a batch, and the shards of one channel
// share a frame.
class SubscriberGroup {
 public:
  SubscriberGroup() = default;
  explicit SubscriberGroup(std::vector<SubscriberPtr> subscribers);

  [[nodiscard]] const std::vector<SubscriberPtr>& get_subscribers() const { return subscribers_; }
  // Returns the targets of the cursor's Router.
  [[nodiscard]] const std::vector<HashRange>& get_ranges() const { return ranges_; }

  // Completes frame for each channel and sends it. batches has one element for each range. Omits
  // the subscribers that have ended. A live frame needs demands.
  void send_frames(StreamFrame frame, const std::vector<RoutedBatch>& batches,
                   const StreamDemands* demands = nullptr, TimePoint now = {}) const;
  // The same for an early frame, which goes to the subscribers that need it next.
  void send_early_frames(StreamFrame frame, const std::vector<RoutedBatch>& batches,
                         const StreamDemands& demands, const LogPosition& commit_position,
                         TimePoint now) const;
  // Makes that offer on each channel whose server has another one in this group.
  void offer_shared_connections() const;

 private:
  // Sends frame and empties its lists of shards, if the subscriber is the last of its channel.
  void finish_subscriber(size_t index, StreamFrame& frame, const StreamDemands* demands,
                         TimePoint now) const;

  std::vector<SubscriberPtr> subscribers_;  // Grouped by channel.
  std::vector<size_t> range_indexes_;       // Of each subscriber.
  std::vector<HashRange> ranges_;
};

// Copies the map or the finding of last_entry, if it has one, to frame.
void add_control_entry(const LogEntry& last_entry, StreamFrame& frame);

}  // namespace pagestore
