#pragma once

#include <map>
#include <memory>

#include "base/lsn.h"
#include "runtime/synchronization.h"

namespace pagestore::storage {

// A mutex for each key, which exists while it is held or awaited. Outlives its locks and waiters.
//
// Waiters take it in sweeps of ascending LSN, so that each can start from the version that the
// previous one has cached. A sweep has those that arrived during the one before, so none starves.
template <typename Key>
class MutexTable {
  class Waiter;
  // By sweep number and LSN. The first holds the mutex.
  using WaiterQueue = std::multimap<std::pair<uint64_t, Lsn>, Waiter*>;

 public:
  using Lock = std::unique_ptr<Waiter>;

  explicit MutexTable(Scheduler& scheduler) : scheduler_(scheduler) {}

  [[nodiscard]] bool is_locked(const Key& key) const { return queues_.contains(key); }

  Task<Lock> acquire_lock(Key key, Lsn lsn = {}) {
    Lock waiter = std::make_unique<Waiter>(*this, key, lsn);
    while (!waiter->is_first()) co_await waiter->signal.wait();
    co_return waiter;
  }

 private:
  class Waiter {
   public:
    Waiter(MutexTable& table, const Key& key, Lsn lsn)
        : signal(table.scheduler_), table_(table), key_(key), queue_(table.queues_[key]) {
      const uint64_t sweep_number = queue_.empty() ? 0 : queue_.begin()->first.first + 1;
      entry_ = queue_.emplace(std::pair(sweep_number, lsn), this);
    }
    Waiter(const Waiter&) = delete;
    ~Waiter() {
      const bool was_first = is_first();
      queue_.erase(entry_);
      if (queue_.empty()) {
        table_.queues_.erase(key_);
      } else if (was_first) {
        queue_.begin()->second->signal.notify_all();
      }
    }

    [[nodiscard]] bool is_first() const { return entry_ == queue_.begin(); }

    Signal signal;

   private:
    MutexTable& table_;
    const Key key_;
    WaiterQueue& queue_;
    WaiterQueue::iterator entry_;
  };

  Scheduler& scheduler_;
  std::map<Key, WaiterQueue> queues_;
};

}  // namespace pagestore::storage
