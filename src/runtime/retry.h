// Retries with exponential backoff, jitter and one deadline.
#pragma once

#include <type_traits>

#include "base/result.h"
#include "runtime/synchronization.h"

namespace pagestore {

struct RetryPolicy {
  Duration first_delay = 10ms;
  Duration max_delay = 500ms;
  // No attempt starts at or after it. The operation bounds each attempt by the same deadline.
  TimePoint deadline = kNoDeadline;
  // Selects the errors that are retried.
  bool (*is_retryable)(ErrorCode) = is_transient;
};

// A value for RetryPolicy::is_retryable.
[[nodiscard]] inline bool is_any_error(ErrorCode /*code*/) { return true; }

// The retry state of one operation. For a loop that does not fit `retry`.
class Retrier {
 public:
  Retrier(Scheduler& scheduler, const RetryPolicy& policy)
      : scheduler_(scheduler),
        policy_(policy),
        backoff_(scheduler, policy.first_delay, policy.max_delay) {}

  // Sleeps for the next delay. Returns false at once if that would reach the deadline.
  Task<bool> wait_for_next_attempt() {
    const Duration delay = backoff_.take_delay();
    if (scheduler_.get_time() + delay >= policy_.deadline) co_return false;
    co_await sleep_for(scheduler_, delay);
    co_return true;
  }
  // Also returns false at once if code is not retryable.
  Task<bool> wait_for_retry(ErrorCode code) {
    co_return policy_.is_retryable(code) && co_await wait_for_next_attempt();
  }
  // Returns to the first delay, after the operation has made progress.
  void reset_delay() { backoff_.reset(); }

 private:
  Scheduler& scheduler_;
  RetryPolicy policy_;
  Backoff backoff_;
};

namespace retry_internal {

template <typename T>
T get_awaited_value(Task<T>);
template <typename T>
T get_awaited_value(Future<T>);

template <typename Operation>
using OperationResult = decltype(get_awaited_value(std::declval<Operation&>()()));

struct IgnoreError {
  void operator()(const Error& /*error*/) const {}
};

}  // namespace retry_internal

// Awaits operation(), which returns a Task or Future of a Result, until it succeeds, fails with an
// error that is not retryable, or has no time left. Returns the last result. on_error(const Error&)
// is called after each failed attempt.
template <typename Operation, typename ErrorHandler = retry_internal::IgnoreError>
Task<retry_internal::OperationResult<Operation>> retry(Scheduler& scheduler, RetryPolicy policy,
                                                       Operation operation,
                                                       ErrorHandler on_error = {}) {
  Retrier retrier(scheduler, policy);
  while (true) {
    auto result = co_await operation();
    if (result) co_return result;
    on_error(result.error());
    if (!co_await retrier.wait_for_retry(result.error().code)) co_return result;
  }
}

// Like `retry`, for every error and without a deadline. Returns the value of the Result.
template <typename Operation, typename ErrorHandler = retry_internal::IgnoreError,
          typename T = typename retry_internal::OperationResult<Operation>::value_type>
Task<T> retry_until_success(Scheduler& scheduler, Duration first_delay, Duration max_delay,
                            Operation operation, ErrorHandler on_error = {}) {
  const RetryPolicy policy{first_delay, max_delay, kNoDeadline, is_any_error};
  auto result = co_await retry(scheduler, policy, std::move(operation), std::move(on_error));
  if constexpr (!std::is_void_v<T>) co_return std::move(*result);
}

}  // namespace pagestore
