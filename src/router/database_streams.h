#pragma once

#include <memory>
#include <vector>

#include "log/log_source.h"
#include "protocol/stream_messages.h"
#include "router/live_cursor.h"
#include "router/log_watches.h"
#include "router/writer_limit.h"

namespace pagestore {

struct StreamOptions {
  // A live subscriber whose channel has queued more than this moves to a cursor of its own.
  size_t max_queued_bytes = 64 * kMiB;
  // A serving shard may lag by this much, or by WriterLimit::kMaxLagDuration if that is more.
  // Below the 8 MiB between two reports of a shard, a throttled writer waits for the last to
  // expire.
  uint64_t min_lag_limit_bytes = 24 * kMiB;
  // Log bytes that a catch-up cursor routes, on the thread pool, for one frame; up to 16 times
  // as many while it is far behind.
  size_t catch_up_step_bytes = 512 * kKiB;
  // The live cursor routes an entry of this size on another thread. A smaller one does
  // not repay the wakeup.
  size_t min_parallel_entry_bytes = 16 * kKiB;
  TailLimits tail_limits;
};

// The subscribers of one log replica.
//
// Live subscribers are all at the commit position and share one cursor, which routes an entry
// while the log replicates it. Any other subscriber has its own cursor on the stored log, and
// becomes live when that reaches the commit position. The children of a live subscriber are live
// from the entry that seals it.
class DatabaseStreams {
 public:
  // The logs of a worker share large_step_mutex.
  DatabaseStreams(Scheduler& scheduler, LogSource& source, DatabaseId database_id,
                  uint32_t stripe_size_pages, const StreamOptions& options,
                  Semaphore& large_step_mutex);

  // request.position is at or below the commit position.
  void subscribe(const SubscribeRequest& request, const RpcChannelPtr& channel);
  void unsubscribe(const RpcChannel& channel, ShardId shard_id, bool is_temporary);
  void apply_progress(const RpcChannel& channel, const StreamProgress& report);
  void remove_channel(const RpcChannel& channel);
  void end_all_streams(const Error& cause);
  [[nodiscard]] bool has_subscribers() const { return !subscribers_.empty(); }

  // As in LogObserver.
  void on_append(const LogEntryPtr& entry);
  void on_commit(const std::vector<LogEntryPtr>& entries);
  [[nodiscard]] bool should_throttle();

  // Frees the live cursor if no entry was committed since the last call. Returns true if it is
  // free.
  bool release_idle_cursor();

 private:
  enum class Mode : uint8_t { kCatchingUp, kLive, kPaused, kEnded };

  struct Subscriber {
    ShardId shard_id = ShardId::kNone;
    HashRange range;
    RpcChannelPtr channel;
    Mode mode = Mode::kCatchingUp;
    LogPosition position;  // Of the last frame sent; not maintained while live.
    // Where the stream of a child has started, until the child confirms or ends it.
    std::optional<LogPosition> unconfirmed_position;
    WriterLimit writer_limit;
    size_t target_index = 0;  // Into the live cursor's batches.
  };
  using SubscriberPtr = std::shared_ptr<Subscriber>;

  struct CatchUpCursor {
    std::shared_ptr<Router> router;
    // Read while the previous entries are routed.
    std::optional<Future<Result<std::vector<LogEntryPtr>>>> next_entries;
    TaskGroup read_task;
  };

  [[nodiscard]] SubscriberPtr find_subscriber(const RpcChannel& channel, ShardId shard_id) const;
  void set_mode(Subscriber& subscriber, Mode mode);
  void end_stream(Subscriber& subscriber, const Error& cause);
  // Replaces subscriber, whose last frame has ended with map, by its children, if it has any.
  void finish_stream(Subscriber& subscriber, const ShardMap& map);
  void start_catch_up(const SubscriberPtr& subscriber);
  Task<> catch_up(SubscriberPtr subscriber);
  Future<Result<std::vector<LogEntryPtr>>> start_read(CatchUpCursor& cursor,
                                                      const LogPosition& from);
  Task<Result<StreamFrame>> route_next_step(CatchUpCursor& cursor, const Subscriber& subscriber);
  [[nodiscard]] bool is_congested(const Subscriber& subscriber) const;
  Task<Semaphore::Permit> wait_for_large_step(const Subscriber& subscriber);
  void update_live_targets();
  [[nodiscard]] size_t get_prepared_count() const {
    return live_cursor_ ? live_cursor_->get_entry_count() : 0;
  }
  void prepare_entry(const LogEntryPtr& entry);
  void send_live_entry(const LogEntry& entry, const std::vector<RoutedBatch>& batches);
  void discard_live_cursor();

  Scheduler& scheduler_;
  LogSource& source_;
  const DatabaseId database_id_;
  const uint32_t stripe_size_pages_;
  const StreamOptions& options_;
  Semaphore& large_step_mutex_;

  std::vector<SubscriberPtr> subscribers_;
  AppendedEnd appended_end_;

  // Derived from subscribers_ by update_live_targets.
  bool are_live_targets_current_ = true;
  std::vector<SubscriberPtr> live_subscribers_;  // Grouped by channel.
  std::vector<HashRange> live_ranges_;

  LogPosition live_position_;
  std::unique_ptr<LiveCursor> live_cursor_;  // Its entries follow live_position_.
  bool has_recent_commit_ = false;
  TaskGroup catch_up_tasks_;
};

}  // namespace pagestore
