#pragma once

#include <map>
#include <utility>

#include "runtime/synchronization.h"

namespace pagestore {

// The tasks that wait until a monotonic position, such as an LSN or a log index, is reached. The
// owner keeps the position, and compares it before a wait.
template <typename Position>
class PositionWaiters {
 public:
  explicit PositionWaiters(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Returns true after a notification at or above position, and false after fail_all. Needs no
  // timer, and stays registered until then even if the Future is dropped.
  Future<bool> wait(Position position) {
    return waiters_.emplace(Key(position, next_sequence_++), scheduler_).first->second.get_future();
  }

  // Also returns false if deadline passes first. This object must outlive the task.
  Task<bool> wait_until(Position position, TimePoint deadline) {
    const Registration registration{*this, {position, next_sequence_++}};
    const Promise<bool> promise(scheduler_);
    waiters_.emplace(registration.key, promise);
    Timer timer(scheduler_);
    if (deadline != kNoDeadline) {
      timer.start(deadline - scheduler_.get_time(), [&promise] { promise.set_value(false); });
    }
    co_return co_await promise.get_future();
  }

  // Resumes the waiters at or below position, in the order of their positions and then of arrival.
  void notify_through(Position position) {
    while (!waiters_.empty() && waiters_.begin()->first.first <= position) notify_first();
  }
  // Resumes the first waiter in that order, which must exist.
  void notify_first() { waiters_.extract(waiters_.begin()).mapped().set_value(true); }

  void fail_all() {
    for (const auto& [key, promise] : std::exchange(waiters_, {})) promise.set_value(false);
  }

  [[nodiscard]] bool is_empty() const { return waiters_.empty(); }
  [[nodiscard]] size_t get_waiter_count() const { return waiters_.size(); }

 private:
  using Key = std::pair<Position, uint64_t>;

  struct Registration {
    PositionWaiters& owner;
    Key key;
    ~Registration() { owner.waiters_.erase(key); }
  };

  Scheduler& scheduler_;
  std::map<Key, Promise<bool>> waiters_;
  uint64_t next_sequence_ = 0;
};

}  // namespace pagestore
