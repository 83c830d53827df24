#pragma once

#include "net/thread_pool.h"
#include "runtime/future.h"

namespace pagestore {

// The scheduler of a SystemRuntime, with access to both thread pools.
class JobRunner {
 public:
  virtual ~JobRunner() = default;

  [[nodiscard]] virtual Scheduler& get_scheduler() = 0;
  // Like Scheduler::offload.
  virtual void run_job(ThreadPool& pool, Callback work, Callback completion) = 0;
  // Returns a function that posts completion to the loop. Any thread may call it once. Unlike a
  // job, it does not delay the destruction of the runtime, after which it has no effect.
  [[nodiscard]] virtual Callback create_notifier(Callback completion) = 0;
  // An I/O handler calls this first, because the loop sleeps and runs the handler in one call.
  virtual void record_wakeup() = 0;

  // Runs work() in the I/O pool, and gives its result to promise.
  template <typename T, typename Work>
  void run_blocking(const Promise<T>& promise, Work work) {
    auto slot = std::make_shared<std::optional<T>>();
    run_job(
        ThreadPool::get_io_pool(),
        [slot, work = std::move(work)]() mutable { slot->emplace(work()); },
        [slot, promise] { promise.set_value(std::move(**slot)); });
  }

  template <typename Work, typename T = std::invoke_result_t<Work>>
  Future<T> run_blocking(Work work) {
    const Promise<T> promise(get_scheduler());
    run_blocking(promise, std::move(work));
    return promise.get_future();
  }
};

}  // namespace pagestore
