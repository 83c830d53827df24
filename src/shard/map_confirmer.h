#pragma once

#include "client/database.h"
#include "runtime/position_waiters.h"

namespace pagestore {

// Learns from the log's leader, without replay, up to which LSN a database's map is complete. It
// asks only while a read waits. Must outlive its waiters.
class MapConfirmer {
 public:
  MapConfirmer(Scheduler& scheduler, Database& database)
      : scheduler_(scheduler), database_(database), waiters_(scheduler) {}

  // The database's map has every change that concerns the LSNs up to here.
  [[nodiscard]] Lsn get_confirmed_lsn() const { return confirmed_lsn_; }

  // Returns false if deadline passes before a confirmation or a notification at or above lsn.
  Task<bool> wait_until(Lsn lsn, TimePoint deadline) {
    if (task_.get_task_count() == 0) task_.spawn(poll_leader());
    return waiters_.wait_until(lsn, deadline);
  }
  void notify_through(Lsn lsn) { waiters_.notify_through(lsn); }

 private:
  // A replica that keeps up gets its frame within this time, and so costs the leader no request.
  static constexpr Duration kFirstDelay = 500us;
  static constexpr Duration kMaxDelay = 20ms;

  Task<> poll_leader() {
    Backoff backoff(scheduler_, kFirstDelay, kMaxDelay);
    for (co_await backoff.sleep(); !waiters_.is_empty(); co_await backoff.sleep()) {
      const Result<LogStatus> status = co_await database_.get_log_status();
      if (!status || status->commit_position.lsn <= confirmed_lsn_) continue;
      confirmed_lsn_ = status->commit_position.lsn;
      waiters_.notify_through(confirmed_lsn_);
      backoff.reset();
    }
  }

  Scheduler& scheduler_;
  Database& database_;
  Lsn confirmed_lsn_;
  PositionWaiters<Lsn> waiters_;
  TaskGroup task_;
};

}  // namespace pagestore
