#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "base/fifo_set.h"
#include "protocol/route.h"
#include "runtime/synchronization.h"

namespace pagestore {

// Bounds the databases whose logs one worker replays at a time, for replicas that have not been
// live yet. Without a bound, their frames queue behind each other until subscriptions time out, and
// each repetition queues the same frames again. See journal/replay-admission.md.
//
// The limit follows the delay of the replies to subscriptions, which share the event loops and the
// links with those frames. It grows by one with each prompt replay, and halves after a late one.
// While a read waits for a running replay, at most one replay without a read runs beside it, apart
// from those that had started before.
class ReplayAdmission {
 public:
  static constexpr size_t kInitialLimit = 4;
  static constexpr size_t kMinLimit = 1;
  static constexpr size_t kMaxLimit = 64;
  static constexpr Duration kMaxReplyDelay = 200ms;
  // A replay that is long or stalled no longer counts after this time, and continues.
  static constexpr Duration kMaxCountedDuration = 1s;

  // Shared by the replicas of a database, which can then share a cursor. Its destruction ends it.
  class Replay {
   public:
    Replay(ReplayAdmission& admission, DatabaseId database_id)
        : admission_(admission), database_id_(database_id), start_signal_(admission.scheduler_) {}
    Replay(const Replay&) = delete;
    ~Replay() { admission_.finish_replay(*this); }

    // Does not suspend if the replay has been admitted.
    Task<> wait_for_start();
    // Moves a waiting replay ahead of those for which no read waits.
    void record_waiting_read();
    void record_subscription_reply();
    // Tells that a stream has ended before it was live. Its frames may still be queued.
    void record_interruption() { is_interrupted_ = true; }

   private:
    friend class ReplayAdmission;

    ReplayAdmission& admission_;
    const DatabaseId database_id_;
    bool is_awaited_ = false;
    bool is_interrupted_ = false;
    std::optional<TimePoint> start_time_;
    std::optional<TimePoint> reply_time_;
    Signal start_signal_;
  };

  // The object outlives its replays.
  explicit ReplayAdmission(Scheduler& scheduler) : scheduler_(scheduler), timer_(scheduler) {}

  [[nodiscard]] std::shared_ptr<Replay> request_replay(DatabaseId database_id);

 private:
  void finish_replay(const Replay& replay);
  [[nodiscard]] bool has_late_reply(const Replay* replay) const;
  void adjust_limit(const Replay& replay);
  [[nodiscard]] bool can_start_replay(bool is_awaited) const;
  void start_replays();

  Scheduler& scheduler_;
  size_t limit_ = kInitialLimit;
  TimePoint decrease_time_ = TimePoint::min();
  absl::flat_hash_map<DatabaseId, std::weak_ptr<Replay>> replays_;
  std::vector<const Replay*> counted_replays_;  // In the order of their starts.
  FifoSet<DatabaseId> awaited_ids_;             // Reads wait for these.
  FifoSet<DatabaseId> other_ids_;
  Timer timer_;
};

}  // namespace pagestore
