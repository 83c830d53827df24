// Tests of retry.h, concurrency.h and position_waiters.h.
#include <gmock/gmock.h>

#include "runtime/concurrency.h"
#include "runtime/position_waiters.h"
#include "runtime/retry.h"
#include "simulation/simulator.h"

namespace pagestore {
namespace {

using testing::ElementsAre;

class PrimitivesTest : public testing::Test {
 protected:
  Future<Result<int>> fail_until_attempt(int successful_attempt, ErrorCode code) {
    if (++attempt_count_ == successful_attempt) return make_ready_future<Result<int>>(7);
    return make_ready_future<Result<int>>(make_error(code, "attempt={}", attempt_count_));
  }

  Task<Status> run_task(size_t index, Duration duration, bool fails) {
    max_running_count_ = std::max(max_running_count_, ++running_count_);
    co_await sleep_for(scheduler_, duration);
    --running_count_;
    finished_indexes_.push_back(index);
    if (fails) co_return make_error(ErrorCode::kIoError, "index={}", index);
    co_return {};
  }

  Task<> record_wait(int position, TimePoint deadline) {
    const bool is_reached = co_await waiters_.wait_until(position, deadline);
    wait_results_.push_back(is_reached ? position : -position);
  }

  Simulator simulator_;
  Scheduler& scheduler_ = simulator_.add_node("node").get_runtime();
  const TimePoint start_time_ = scheduler_.get_time();
  int attempt_count_ = 0;
  size_t running_count_ = 0;
  size_t max_running_count_ = 0;
  std::vector<size_t> finished_indexes_;
  PositionWaiters<int> waiters_{scheduler_};
  std::vector<int> wait_results_;
  TaskGroup tasks_;
};

TEST_F(PrimitivesTest, RetryRepeatsTransientErrorsAndReportsEach) {
  int error_count = 0;
  const Result<int> result = simulator_.run_task(retry(
      scheduler_, {}, [&] { return fail_until_attempt(4, ErrorCode::kUnavailable); },
      [&](const Error&) { ++error_count; }));
  EXPECT_EQ(result.value(), 7);
  EXPECT_EQ(error_count, 3);
}

TEST_F(PrimitivesTest, RetryReturnsFinalErrorUnlessEveryErrorIsRetried) {
  const auto operation = [&] { return fail_until_attempt(3, ErrorCode::kIoError); };
  EXPECT_EQ(simulator_.run_task(retry(scheduler_, {}, operation)).error().message, "attempt=1");
  EXPECT_EQ(simulator_.run_task(retry_until_success(scheduler_, 1ms, 1s, operation)), 7);
}

TEST_F(PrimitivesTest, RetryReturnsLastErrorBeforeDeadline) {
  const Result<int> result =
      simulator_.run_task(retry(scheduler_, {1ms, 100ms, start_time_ + 1s},
                                [&] { return fail_until_attempt(0, ErrorCode::kOverloaded); }));
  EXPECT_EQ(result.error().message, fmt::format("attempt={}", attempt_count_));
  EXPECT_GE(scheduler_.get_time(), start_time_ + 900ms);
  EXPECT_LE(scheduler_.get_time(), start_time_ + 1s);
}

TEST_F(PrimitivesTest, SlowTaskDoesNotDelayTheOthersWithinConcurrencyLimit) {
  EXPECT_TRUE(simulator_.run_task(run_concurrently(scheduler_, 5, 2, [&](size_t index) {
    return run_task(index, index == 0 ? 1s : 10ms, false);
  })));
  EXPECT_THAT(finished_indexes_, ElementsAre(1, 2, 3, 4, 0));
  EXPECT_EQ(max_running_count_, 2);
}

TEST_F(PrimitivesTest, FailureStartsNoFurtherTaskAndAwaitsRunningOnes) {
  const Status status = simulator_.run_task(run_concurrently(scheduler_, 5, 2, [&](size_t index) {
    return run_task(index, index == 0 ? 1s : 10ms, index != 1);
  }));
  EXPECT_EQ(status.error().message, "index=2");
  EXPECT_THAT(finished_indexes_, ElementsAre(1, 2, 0));
}

TEST_F(PrimitivesTest, WaiterEndsByNotificationDeadlineFailureOrCancellation) {
  for (const int position : {3, 2, 1}) tasks_.spawn(record_wait(position, kNoDeadline));
  tasks_.spawn(record_wait(4, start_time_ + 1s));
  TaskGroup().spawn(record_wait(5, kNoDeadline));
  const Future<bool> future = waiters_.wait(2);
  waiters_.notify_through(2);
  EXPECT_TRUE(future.is_ready());
  simulator_.run_for(2s);
  EXPECT_EQ(waiters_.get_waiter_count(), 1);
  waiters_.fail_all();
  simulator_.run_for(1ms);
  EXPECT_THAT(wait_results_, ElementsAre(1, 2, -4, -3));
}

}  // namespace
}  // namespace pagestore
