#pragma once

#include <map>

#include "base/lsn.h"
#include "runtime/synchronization.h"

namespace pagestore {

// Tasks that wait for LSNs. Progress wakes only those that it concerns, so that a backlog of reads
// does not slow down the replay that it waits for. Must outlive its waiters.
class LsnWaiters {
 public:
  explicit LsnWaiters(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Returns false if deadline passes before a notification at or above lsn.
  Task<bool> wait_until(Lsn lsn, TimePoint deadline) {
    const Promise<bool> promise(scheduler_);
    const Registration registration{waiters_, waiters_.emplace(lsn, promise)};
    Timer timer(scheduler_);
    timer.start(deadline - scheduler_.get_time(), [&promise] { promise.set_value(false); });
    co_return co_await promise.get_future();
  }

  [[nodiscard]] bool is_empty() const { return waiters_.empty(); }

  void notify_through(Lsn lsn) {
    for (auto entry = waiters_.begin(); entry != waiters_.end() && entry->first <= lsn; ++entry) {
      entry->second.set_value(true);
    }
  }

 private:
  using WaiterMap = std::multimap<Lsn, Promise<bool>>;

  struct Registration {
    WaiterMap& waiters;
    WaiterMap::iterator entry;
    ~Registration() { waiters.erase(entry); }
  };

  Scheduler& scheduler_;
  WaiterMap waiters_;
};

}  // namespace pagestore
