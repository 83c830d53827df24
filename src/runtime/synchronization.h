// Waiting for time, conditions, permits and groups of tasks on one event loop.
#pragma once

#include <list>
#include <type_traits>
#include <vector>

#include "runtime/future.h"
#include "runtime/scheduler.h"
#include "runtime/task.h"

namespace pagestore {

// A timer that is cancelled on destruction and on restart.
class Timer {
 public:
  explicit Timer(Scheduler& scheduler) : scheduler_(scheduler) {}
  Timer(const Timer&) = delete;
  ~Timer() { cancel(); }

  void start(Duration delay, Callback callback) {
    cancel();
    id_ = scheduler_.start_timer(delay, std::move(callback));
  }
  void cancel() {
    if (id_ != TimerId::kNone) scheduler_.cancel_timer(std::exchange(id_, TimerId::kNone));
  }

 private:
  Scheduler& scheduler_;
  TimerId id_ = TimerId::kNone;
};

Task<> sleep_for(Scheduler& scheduler, Duration delay);

// Lets the loop handle pending I/O. Long computations call this about every 100 microseconds.
inline Task<> yield_to_io(Scheduler& scheduler) { return sleep_for(scheduler, Duration::zero()); }

// A condition variable. Callers check their condition in a loop. Waiters may outlive the Signal.
class Signal {
 public:
  explicit Signal(Scheduler& scheduler) : scheduler_(scheduler) {}

  Future<bool> wait();
  // Returns false if deadline passes first.
  Task<bool> wait_until(TimePoint deadline);
  void notify_all();

 private:
  Promise<bool> add_waiter();

  Scheduler& scheduler_;
  std::vector<Promise<bool>> waiters_;
};

// Bounds concurrency; with one permit it is a mutex. Must outlive its permits and waiters.
class Semaphore {
 public:
  class [[nodiscard]] Permit {
   public:
    explicit Permit(Semaphore& semaphore) : semaphore_(&semaphore) {}
    Permit(Permit&& other) noexcept : semaphore_(std::exchange(other.semaphore_, nullptr)) {}
    ~Permit() {
      if (semaphore_ != nullptr) semaphore_->release();
    }

   private:
    Semaphore* semaphore_;
  };

  Semaphore(Scheduler& scheduler, size_t permit_count)
      : scheduler_(scheduler), free_count_(permit_count) {}

  // Grants permits in the order of the calls.
  Future<Permit> acquire();

 private:
  void release();

  Scheduler& scheduler_;
  size_t free_count_;
  std::list<Promise<Permit>> waiters_;
};

// Lets any number of tasks together hold the loop for about slice_duration between two polls. On a
// busy loop, a slice grows with the wait for it, so that they keep a share of the loop.
class TimeSlicer {
 public:
  TimeSlicer(Scheduler& scheduler, Duration slice_duration)
      : scheduler_(scheduler), slice_duration_(slice_duration), mutex_(scheduler, 1) {}

  // Call before each short unit of work. Turns are granted in the order of the calls.
  Task<> wait_for_turn();

 private:
  Scheduler& scheduler_;
  Duration slice_duration_;
  TimePoint slice_end_;
  Semaphore mutex_;
};

// Exponential delays with jitter. To repeat an operation that fails, use retry.h.
class Backoff {
 public:
  Backoff(Scheduler& scheduler, Duration first_delay, Duration max_delay)
      : scheduler_(scheduler), first_delay_(first_delay), max_delay_(max_delay) {}

  [[nodiscard]] Duration take_delay();
  Task<> sleep() { return sleep_for(scheduler_, take_delay()); }
  void reset() { delay_ = first_delay_; }

 private:
  Scheduler& scheduler_;
  Duration first_delay_;
  Duration max_delay_;
  Duration delay_ = first_delay_;
};

// Runs task and gives its result to promise.
template <typename T>
Task<> forward_result(Task<T> task, Promise<T> promise) {
  promise.set_value(co_await task);
}

// Starts task in group.
template <typename T>
Future<T> start_task(Scheduler& scheduler, TaskGroup& group, Task<T> task) {
  const Promise<T> promise(scheduler);
  group.spawn(forward_result(std::move(task), promise));
  return promise.get_future();
}

// Runs tasks concurrently and returns their results in the same order.
template <typename T>
Task<std::vector<T>> wait_for_all(Scheduler& scheduler, std::vector<Task<T>> tasks) {
  std::vector<T> results;
  results.reserve(tasks.size());
  if (tasks.size() == 1) {
    results.push_back(co_await tasks.front());
    co_return results;
  }
  TaskGroup group;
  std::vector<Future<T>> futures;
  futures.reserve(tasks.size());
  for (Task<T>& task : tasks) futures.push_back(start_task(scheduler, group, std::move(task)));
  for (Future<T>& future : futures) results.push_back(co_await future);
  co_return results;
}

// Runs work() on the thread pool. work owns everything that it uses, and returns a value.
template <typename Work, typename T = std::invoke_result_t<Work>>
Future<T> run_offloaded(Scheduler& scheduler, Work work) {
  const Promise<T> promise(scheduler);
  auto slot = std::make_shared<std::optional<T>>();
  scheduler.offload([slot, work = std::move(work)]() mutable { slot->emplace(work()); },
                    [slot, promise] { promise.set_value(std::move(**slot)); });
  return promise.get_future();
}

}  // namespace pagestore
