#include "runtime/synchronization.h"

#include <gmock/gmock.h>

#include "simulation/simulator.h"

namespace pagestore {
namespace {

using testing::ElementsAre;

class SynchronizationTest : public testing::Test {
 protected:
  Task<int> return_after(Duration delay, int value) {
    co_await sleep_for(scheduler_, delay);
    co_return value;
  }

  Task<> record_future(Future<int> future) { values_.push_back(co_await future); }

  Task<> record_with_permit(int value) {
    const Semaphore::Permit permit = co_await semaphore_.acquire();
    values_.push_back(co_await return_after(1ms, value));
  }

  // Suspends in every kind of awaitable. reference shows whether the frames were destroyed.
  Task<> await_everything(std::shared_ptr<int> reference) {
    const Semaphore::Permit permit = co_await semaphore_.acquire();
    co_await yield_to_io(scheduler_);
    co_await signal_.wait_until(scheduler_.get_time() + 1ms);
    Timer timer(scheduler_);
    timer.start(1ms, [this, reference] { signal_.notify_all(); });
    co_await signal_.wait();
    std::vector<Task<int>> tasks;
    tasks.push_back(return_after(2ms, 1));
    tasks.push_back(return_after(1ms, 2));
    co_await wait_for_all(scheduler_, std::move(tasks));
    Backoff backoff(scheduler_, 1ms, 2ms);
    co_await backoff.sleep();
    values_.push_back(co_await run_offloaded(scheduler_, [reference] { return *reference; }));
  }

  static Task<int> return_one() { co_return 1; }

  static Task<int> sum_ready_tasks(int task_count) {
    int sum = 0;
    for (int index = 0; index < task_count; ++index) sum += co_await return_one();
    co_return sum;
  }

  Simulator simulator_;
  Scheduler& scheduler_ = simulator_.add_node("node").get_runtime();
  Semaphore semaphore_{scheduler_, 1};
  Signal signal_{scheduler_};
  std::vector<int> values_;
  TaskGroup tasks_;
};

TEST_F(SynchronizationTest, CancellationAtEveryEventReleasesFramesAndPermits) {
  for (int step_count = 0; values_.size() < 2; ++step_count) {
    ASSERT_LT(step_count, 1000);
    values_.clear();
    const auto reference = std::make_shared<int>(7);
    tasks_.spawn(await_everything(reference));
    tasks_.spawn(await_everything(reference));
    int remaining_count = step_count;
    simulator_.run_until([&] { return remaining_count-- <= 0; }, 1s);
    tasks_.cancel_all();
    simulator_.run_for(1s);
    EXPECT_EQ(reference.use_count(), 1) << step_count;
    EXPECT_TRUE(semaphore_.acquire().is_ready()) << step_count;
  }
}

TEST_F(SynchronizationTest, PromiseKeepsFirstValueAndResumesFromTheLoop) {
  const Promise<int> promise(scheduler_);
  tasks_.spawn(record_future(promise.get_future()));
  promise.set_value(1);
  promise.set_value(2);
  EXPECT_TRUE(values_.empty());
  simulator_.run_for(0s);
  EXPECT_THAT(values_, ElementsAre(1));
  EXPECT_EQ(tasks_.get_task_count(), 0);
}

TEST_F(SynchronizationTest, WaiterCancelledAfterSetValueIsNotResumed) {
  const Promise<int> promise(scheduler_);
  tasks_.spawn(record_future(promise.get_future()));
  promise.set_value(1);
  tasks_.cancel_all();
  simulator_.run_for(1s);
  EXPECT_TRUE(values_.empty());
  EXPECT_TRUE(promise.is_abandoned());
}

TEST_F(SynchronizationTest, SemaphoreGrantsInOrderAndSkipsCancelledWaiters) {
  TaskGroup cancelled_tasks;
  tasks_.spawn(record_with_permit(1));
  cancelled_tasks.spawn(record_with_permit(2));
  tasks_.spawn(record_with_permit(3));
  tasks_.spawn(record_with_permit(4));
  cancelled_tasks.cancel_all();
  simulator_.run_for(1s);
  EXPECT_THAT(values_, ElementsAre(1, 3, 4));
}

TEST_F(SynchronizationTest, PermitGrantedToCancelledWaiterPassesOn) {
  std::optional<Future<Semaphore::Permit>> holder = semaphore_.acquire();
  TaskGroup cancelled_tasks;
  cancelled_tasks.spawn(record_with_permit(1));
  tasks_.spawn(record_with_permit(2));
  holder.reset();
  cancelled_tasks.cancel_all();
  simulator_.run_for(1s);
  EXPECT_THAT(values_, ElementsAre(2));
}

TEST_F(SynchronizationTest, WaitUntilTellsNotificationFromTimeout) {
  const TimePoint deadline = scheduler_.get_time() + 1s;
  scheduler_.start_timer(1ms, [this] { signal_.notify_all(); });
  EXPECT_TRUE(simulator_.run_task(signal_.wait_until(deadline)));
  EXPECT_FALSE(simulator_.run_task(signal_.wait_until(deadline)));
  EXPECT_EQ(scheduler_.get_time(), deadline);
}

TEST_F(SynchronizationTest, WaitForAllRunsConcurrentlyAndKeepsOrder) {
  const TimePoint start_time = scheduler_.get_time();
  std::vector<Task<int>> tasks;
  for (const int value : {3, 1, 2}) tasks.push_back(return_after(value * 1s, value));
  EXPECT_THAT(simulator_.run_task(wait_for_all(scheduler_, std::move(tasks))),
              ElementsAre(3, 1, 2));
  EXPECT_EQ(scheduler_.get_time() - start_time, 3s);
}

TEST_F(SynchronizationTest, BackoffDoublesUpToMaximum) {
  Backoff backoff(scheduler_, 10ms, 40ms);
  for (const Duration limit : {10ms, 20ms, 40ms, 40ms}) {
    EXPECT_THAT(backoff.take_delay(), testing::AllOf(testing::Ge(limit / 2), testing::Le(limit)));
  }
  backoff.reset();
  EXPECT_LE(backoff.take_delay(), 10ms);
}

TEST_F(SynchronizationTest, ReadyTasksDoNotGrowTheStack) {
  EXPECT_EQ(simulator_.run_task(sum_ready_tasks(1'000'000)), 1'000'000);
}

}  // namespace
}  // namespace pagestore
