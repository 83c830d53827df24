#pragma once

#include <absl/container/btree_map.h>

#include <list>

#include "router/router.h"
#include "router/stream_log.h"
#include "router/stream_options.h"
#include "router/subscriber.h"
#include "runtime/byte_semaphore.h"

namespace pagestore {

// Bounds the memory of the catch-up cursors of all logs of a worker.
struct CatchUpLimits {
  CatchUpLimits(Scheduler& scheduler, const StreamOptions& options)
      : large_step_mutex(scheduler, 1),
        step_bytes{{{scheduler, options.max_catch_up_bytes},
                    {scheduler, options.max_catch_up_bytes},
                    {scheduler, options.max_catch_up_bytes}}} {}

  [[nodiscard]] ByteSemaphore& get_step_bytes(LogReadClass read_class) {
    return step_bytes[static_cast<size_t>(read_class)];
  }

  Semaphore large_step_mutex;
  // Held from the read of a step until its frames are queued.
  std::array<ByteSemaphore, 3> step_bytes;
};

// What the cursors of one log replica share.
struct StreamContext {
  Scheduler& scheduler;
  StreamLog log;
  const StreamOptions& options;
  CatchUpLimits& limits;
  DatabaseId database_id = DatabaseId::kNone;
  uint32_t stripe_size_pages = 0;
};

// Each call ends the catch-up of its subscriber, and must change the subscriber's mode.
class CatchUpObserver {
 public:
  virtual ~CatchUpObserver() = default;

  // subscriber is at the commit position.
  virtual void make_live(Subscriber& subscriber) = 0;
  // The last frame of subscriber has ended with map, which seals or aborts its shard.
  virtual void finish_stream(Subscriber& subscriber, const ShardMap& map) = 0;
  virtual void end_stream(Subscriber& subscriber, const Error& cause) = 0;
};

// Routes the stored log for the subscribers of one log replica that are behind its commit position.
//
// Subscribers at one position share a cursor. A cursor waits for one behind it, which then absorbs
// it, so the shards of a failed server cost one pass. It does not wait if its own pass is short in
// comparison, or if it has used up its wait budget, and a primary waits for no secondary. See
// journal/new-replicas.md.
class CatchUpCursors {
 public:
  // A cursor does not wait for one with this many times its lag. Such cursors together add at most
  // 1 / (kMaxLagRatio - 1) passes.
  static constexpr uint64_t kMaxLagRatio = 6;
  // A cursor waits for other cursors and for congested channels for this long, plus the time for
  // which it has routed.
  static constexpr Duration kInitialWaitBudget = 1s;

  // Both arguments outlive the object.
  CatchUpCursors(StreamContext& context, CatchUpObserver& observer);

  // The catch-up lasts while the mode of subscriber is kCatchingUp.
  void add_subscriber(SubscriberPtr subscriber);
  [[nodiscard]] bool is_empty() const { return cursors_.empty(); }

 private:
  struct Step {
    Future<Result<std::vector<LogEntryPtr>>> entries;
    ByteSemaphore::Permit permit;
  };

  struct Cursor {
    LogPosition position;
    std::vector<SubscriberPtr> subscribers;
    Duration wait_budget = kInitialWaitBudget;
    // Below this index the cursor has one subscriber, because an entry is too large for several.
    uint64_t exclusive_end_index = 0;
    bool is_routing = false;
    bool has_reached_end = false;  // Its last step ended at the commit position of that time.
    std::optional<TimePoint> congestion_time;  // Since when it waits for its only channel.
    std::shared_ptr<Router> router;
    std::vector<HashRange> router_ranges;
    // Read while the previous entries are routed.
    std::optional<Step> next_step;
    TaskGroup read_task;

    [[nodiscard]] bool is_exclusive() const { return position.index < exclusive_end_index; }
    [[nodiscard]] bool can_merge() const {
      return !is_exclusive() && !is_routing && !congestion_time;
    }
    [[nodiscard]] bool has_primary() const;
    void remove_ended_subscribers();
  };
  using CursorIterator = std::list<Cursor>::iterator;

  Cursor& start_cursor(std::vector<SubscriberPtr> subscribers);
  Task<> run_cursor(CursorIterator cursor);
  // Routes one step, waits briefly, or ends the catch-up of the cursor's subscribers.
  Task<Status> advance_cursor(Cursor& cursor);
  Task<> wait_until_drained(Cursor& cursor);
  void absorb_equal_cursors(Cursor& cursor);
  [[nodiscard]] bool has_cursor_to_await(const Cursor& cursor) const;
  // Returns the index of the nearest cursor ahead that cursor could absorb, or the maximum.
  [[nodiscard]] uint64_t find_merge_index(const Cursor& cursor) const;
  [[nodiscard]] bool is_congested(const SubscriberPtr& subscriber) const;
  void detach_congested_channel(Cursor& cursor);
  // Gives each subscriber but one a cursor of its own up to end_index.
  void make_exclusive(Cursor& cursor, uint64_t end_index);
  [[nodiscard]] size_t choose_step_bytes(const LogPosition& from) const;
  Task<LogReadEstimate> estimate_step(const LogPosition& from);
  void start_read(Cursor& cursor, const LogPosition& from, ByteSemaphore::Permit permit);
  // Sets cursor.next_step, unless the subscribers cannot take a step once there is memory for it.
  Task<> start_read_in_turn(Cursor& cursor);
  Task<Result<std::vector<LogEntryPtr>>> read_step_entries(const Cursor& cursor, const Step& step);
  Task<Status> route_step(Cursor& cursor);
  Task<std::optional<Semaphore::Permit>> wait_for_large_step(Cursor& cursor);
  // Starts to route entries with the cursor's router, which it creates if there is none.
  Future<Result<std::vector<RoutedBatch>>> start_routing(Cursor& cursor,
                                                         const SubscriberGroup& group,
                                                         std::vector<LogEntryPtr> entries,
                                                         bool runs_inline) const;
  // Sends the frames of a part of a step, which ends with last_entry.
  void finish_part(Cursor& cursor, const SubscriberGroup& group, const LogEntry& last_entry,
                   const std::vector<RoutedBatch>& batches);
  void count_routed_range(Lsn from, Lsn to);

  StreamContext& context_;
  CatchUpObserver& observer_;
  const bool keeps_stale_targets_;
  std::list<Cursor> cursors_;
  absl::btree_map<Lsn, Lsn> routed_ranges_;  // The start of each by its end; disjoint.
  TaskGroup tasks_;
};

}  // namespace pagestore
