#pragma once

#include "client/database.h"
#include "runtime/position_waiters.h"

namespace pagestore {

// Learns from the log's leader, without replay, up to which LSN a database's map is complete. It
// asks only while a read waits. Must outlive its waiters.
class MapConfirmer {
 public:
  MapConfirmer(Scheduler& scheduler, Database& database)
      : scheduler_(scheduler),
        database_(database),
        waiters_(scheduler),
        answer_waiters_(scheduler) {}

  // The database's map has every change that concerns the LSNs up to here.
  [[nodiscard]] Lsn get_confirmed_lsn() const { return confirmed_lsn_; }

  // Returns false if deadline passes before a confirmation or a notification at or above lsn.
  Task<bool> wait_until(Lsn lsn, TimePoint deadline) {
    start_polling();
    return waiters_.wait_until(lsn, deadline);
  }
  void notify_through(Lsn lsn) { waiters_.notify_through(lsn); }

  // Returns true if the leader answers by deadline + kAnswerTimeout that its log ends below lsn.
  // Asks after a quarter of the time, by which most callers have cancelled the task.
  Task<bool> is_beyond_log(Lsn lsn, TimePoint deadline) {
    co_await sleep_for(scheduler_, std::max<Duration>(deadline - scheduler_.get_time(), 0s) / 4);
    if (lsn <= confirmed_lsn_) co_return false;
    start_polling();
    const bool is_answered = co_await answer_waiters_.wait_until(
        request_count_ + 1, std::max(deadline, scheduler_.get_time()) + kAnswerTimeout);
    co_return is_answered&& lsn > confirmed_lsn_;
  }

 private:
  // A replica that keeps up gets its frame within this time, and so costs the leader no request.
  static constexpr Duration kFirstDelay = 500us;
  static constexpr Duration kMaxDelay = 20ms;
  // Below the time that a client leaves between a replica's wait and kMaxReplayWait.
  static constexpr Duration kAnswerTimeout = 150ms;

  void start_polling() {
    if (task_.get_task_count() == 0) task_.spawn(poll_leader());
  }

  Task<> poll_leader() {
    Backoff backoff(scheduler_, kFirstDelay, kMaxDelay);
    for (co_await backoff.sleep(); !waiters_.is_empty() || !answer_waiters_.is_empty();
         co_await backoff.sleep()) {
      ++request_count_;
      const Result<LogStatus> status = co_await database_.get_log_status();
      if (!status) continue;
      answer_waiters_.notify_through(request_count_);
      if (status->commit_position.lsn <= confirmed_lsn_) continue;
      confirmed_lsn_ = status->commit_position.lsn;
      waiters_.notify_through(confirmed_lsn_);
      backoff.reset();
    }
  }

  Scheduler& scheduler_;
  Database& database_;
  Lsn confirmed_lsn_;
  uint64_t request_count_ = 0;
  PositionWaiters<Lsn> waiters_;
  PositionWaiters<uint64_t> answer_waiters_;  // By the number of the request.
  TaskGroup task_;
};

}  // namespace pagestore
