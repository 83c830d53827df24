#pragma once

#include "base/result.h"
#include "runtime/synchronization.h"

namespace pagestore {

// Runs one execution of an operation at a time, and lets concurrent callers share the next one.
// Declare it after the members that the operation uses.
class CoalescedOperation {
 public:
  CoalescedOperation(Scheduler& scheduler, absl::AnyInvocable<Task<Status>()> operation)
      : scheduler_(scheduler), operation_(std::move(operation)) {}

  // Returns the result of an execution that starts after this call.
  Future<Status> request_execution() {
    Future<Status> future = waiters_.emplace_back(scheduler_).get_future();
    if (!std::exchange(is_running_, true)) tasks_.spawn(run_executions());
    return future;
  }

 private:
  Task<> run_executions() {
    while (!waiters_.empty()) {
      const std::vector<Promise<Status>> waiters = std::exchange(waiters_, {});
      const Status status = co_await operation_();
      for (const Promise<Status>& waiter : waiters) waiter.set_value(status);
    }
    is_running_ = false;
  }

  Scheduler& scheduler_;
  absl::AnyInvocable<Task<Status>()> operation_;
  std::vector<Promise<Status>> waiters_;
  bool is_running_ = false;
  TaskGroup tasks_;
};

}  // namespace pagestore
