#pragma once

#include <map>
#include <memory>

#include "runtime/synchronization.h"

namespace pagestore::storage {

// A mutex for each key, which exists while it is held or awaited. Outlives its locks and waiters.
template <typename Key>
class MutexTable {
 public:
  struct Lock {
    std::shared_ptr<Semaphore> mutex;
    Semaphore::Permit permit;
  };

  explicit MutexTable(Scheduler& scheduler) : scheduler_(scheduler) {}

  [[nodiscard]] bool is_locked(const Key& key) const { return mutexes_.contains(key); }

  Task<Lock> acquire_lock(Key key) {
    std::shared_ptr<Semaphore> mutex = mutexes_[key].lock();
    if (!mutex) {
      mutex.reset(new Semaphore(scheduler_, 1), [this, key](const Semaphore* unused) {
        mutexes_.erase(key);
        delete unused;
      });
      mutexes_[key] = mutex;
    }
    Semaphore::Permit permit = co_await mutex->acquire();
    co_return Lock{std::move(mutex), std::move(permit)};
  }

 private:
  Scheduler& scheduler_;
  std::map<Key, std::weak_ptr<Semaphore>> mutexes_;
};

}  // namespace pagestore::storage
