#pragma once

#include "base/result.h"
#include "runtime/interruptible_tasks.h"
#include "runtime/synchronization.h"

namespace pagestore {

// Cancels reads at their deadlines, because one that has started can still wait in a queue of the
// store. The oldest few run on and fill the cache. Otherwise each reader of a long chain would get
// its turn just before its deadline, and none would finish.
//
// It also bounds the memory of running reads. It cancels those above max_running_count, which is
// at least 2. If the oldest half has stalled, as it does while the object store is down, they end
// with kUnavailable, because kOverloaded would make the client hold back its cached reads too.
class ReadCanceller {
 public:
  static constexpr size_t kMaxOverdueCount = 2;
  static constexpr Duration kStallDuration = 1s;

  struct Read {
    TimePoint deadline;
    bool is_overdue = false;  // It runs on.
    TimePoint first_check_time = TimePoint::max();
  };
  using Reads = InterruptibleTasks<Read>;

  template <typename T>
  struct Awaiter : Reads::Awaiter<Result<T>> {
    using Base = Reads::Awaiter<Result<T>>;

    Awaiter(ReadCanceller& owner, TimePoint deadline, Task<Result<T>> read)
        : Base(owner.reads_, {deadline}, std::move(read)), canceller(owner) {
      ++canceller.running_count_;
    }
    ~Awaiter() { --canceller.running_count_; }

    Result<T> await_resume() {
      if (std::optional<Result<T>> result = Base::await_resume()) return std::move(*result);
      return canceller.make_cancellation_error();
    }

    ReadCanceller& canceller;
  };

  explicit ReadCanceller(Scheduler& scheduler, size_t max_running_count = SIZE_MAX)
      : scheduler_(scheduler), max_running_count_(max_running_count), timer_(scheduler) {}

  // Await the result at once.
  template <typename T>
  Awaiter<T> run_until(TimePoint deadline, Task<Result<T>> read) {
    schedule_check(running_count_ < max_running_count_ ? deadline : scheduler_.get_time());
    return {*this, deadline, std::move(read)};
  }

 private:
  void schedule_check(TimePoint deadline);
  void cancel_expired_reads();
  void cancel_excess_reads();
  [[nodiscard]] Failure make_cancellation_error() const;

  Scheduler& scheduler_;
  const size_t max_running_count_;
  size_t running_count_ = 0;
  TimePoint stall_end_time_ = TimePoint::min();
  bool is_stalled_ = false;  // During a cancellation.
  Reads reads_;
  TimePoint last_check_time_;
  TimePoint next_check_time_ = TimePoint::max();
  Timer timer_;
};

}  // namespace pagestore
