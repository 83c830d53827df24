// Bounded concurrency.
#pragma once

#include <algorithm>
#include <vector>

#include "base/result.h"
#include "runtime/synchronization.h"

namespace pagestore {

namespace concurrency_internal {

struct Progress {
  size_t task_count = 0;
  size_t next_index = 0;
  Status status;
};

template <typename TaskFactory>
Task<bool> run_remaining_tasks(Progress& progress, TaskFactory& make_task) {
  while (progress.status && progress.next_index < progress.task_count) {
    Status status = co_await make_task(progress.next_index++);
    if (progress.status) progress.status = std::move(status);
  }
  co_return true;
}

}  // namespace concurrency_internal

// Awaits make_task(index), a Task or Future of Status, for each index below task_count. Starts them
// in order, the next as soon as fewer than max_concurrency are running. After a failure it starts
// no further task, waits for the running ones, and returns that first error.
template <typename TaskFactory>
Task<Status> run_concurrently(Scheduler& scheduler, size_t task_count, size_t max_concurrency,
                              TaskFactory make_task) {
  CHECK(max_concurrency > 0);
  concurrency_internal::Progress progress{task_count};
  std::vector<Task<bool>> workers;
  while (workers.size() < std::min(task_count, max_concurrency)) {
    workers.push_back(concurrency_internal::run_remaining_tasks(progress, make_task));
  }
  co_await wait_for_all(scheduler, std::move(workers));
  co_return std::move(progress.status);
}

// Adapts a task that returns a value to run_concurrently.
template <typename T>
Task<Status> store_result(Task<Result<T>> task, T& output) {
  CO_ASSIGN_OR_RETURN(output, co_await task);
  co_return {};
}

// Runs task for a caller that waits for `finished`, and that may cancel it instead.
template <typename T>
Task<> store_result(Task<T> task, std::optional<T>& result, Signal& finished) {
  result.emplace(co_await task);
  finished.notify_all();
}

// object has no other reference.
inline void destroy_on_thread_pool(Scheduler& scheduler, std::shared_ptr<const void> object) {
  scheduler.offload([object = std::move(object)]() mutable { object.reset(); }, [] {});
}

}  // namespace pagestore
