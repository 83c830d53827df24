#pragma once

#include <memory>
#include <vector>

#include "router/catch_up_cursors.h"
#include "router/live_cursor.h"

namespace pagestore {

// The subscribers of one log replica, on the stream loop.
//
// Live subscribers are all at the commit position and share one cursor, which routes an entry
// while the log replicates it. Those that demand it get that entry at once, in an early frame. The
// others share cursors on the stored log, and become live when those reach the commit position. The
// children of a live subscriber are live from the entry that seals it.
class DatabaseStreams : private CatchUpObserver {
 public:
  explicit DatabaseStreams(StreamContext context) : context_(std::move(context)) {}

  // request.position is at or below the commit position.
  void subscribe(const SubscribeRequest& request, const SideChannelPtr& channel,
                 LiveSenderPtr sender, LogHead head);
  void unsubscribe(uint64_t channel_id, ShardId shard_id);
  // The shard has reported its progress, so it serves reads. Its stream may be elsewhere.
  void mark_primary(uint64_t channel_id, ShardId shard_id);
  void record_demand(uint64_t channel_id, const StreamDemand& demand);
  void remove_channel(uint64_t channel_id);
  void end_all_streams(const Error& cause);
  [[nodiscard]] bool is_unused() const { return subscribers_.empty(); }

  // As in LogObserver.
  void on_append(const LogEntryPtr& entry);
  void on_commit(LogHead head, const std::vector<LogEntryPtr>& entries);
  // Other entries have replaced those from first_index.
  void drop_uncommitted_entries(uint64_t first_index);

  // Frees the live cursor if no entry was committed since the last call. Returns true if it is
  // free.
  bool release_idle_cursor();
  [[nodiscard]] bool has_live_cursor() const { return live_cursor_ != nullptr; }

 private:
  using Mode = Subscriber::Mode;

  [[nodiscard]] SubscriberPtr find_subscriber(uint64_t channel_id, ShardId shard_id) const;
  void set_mode(Subscriber& subscriber, Mode mode);
  void make_live(Subscriber& subscriber) override;
  void end_stream(Subscriber& subscriber, const Error& cause) override;
  // Replaces subscriber by its children, if it has any.
  void finish_stream(Subscriber& subscriber, const ShardMap& map) override;
  void start_catch_up(const SubscriberPtr& subscriber);
  void start_catch_up_of_live_subscribers();
  void update_live_targets();
  [[nodiscard]] size_t get_prepared_count() const {
    return live_cursor_ ? live_cursor_->get_entry_count() : 0;
  }
  void prepare_entry(const LogEntryPtr& entry);
  void prepare_uncommitted_entries();
  void send_early_frames();
  [[nodiscard]] bool can_send_early(const LiveCursor::RoutedEntry& routed) const;
  void send_live_entry(const LogEntry& entry, const std::vector<RoutedBatch>& batches);
  void discard_live_cursor();

  StreamContext context_;

  std::vector<SubscriberPtr> subscribers_;

  // Derived from subscribers_ by update_live_targets.
  bool are_live_targets_current_ = true;
  SubscriberGroup live_group_;
  StreamDemands demands_;

  LogPosition live_position_;
  std::unique_ptr<LiveCursor> live_cursor_;  // Its entries follow live_position_.
  absl::btree_map<uint64_t, LogEntryPtr> uncommitted_entries_;  // By index.
  bool has_recent_commit_ = false;
  CatchUpCursors catch_up_cursors_{context_, *this};
};

}  // namespace pagestore
