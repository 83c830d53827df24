#include "runtime/synchronization.h"

#include <algorithm>

namespace pagestore {

Task<> sleep_for(Scheduler& scheduler, Duration delay) {
  const Promise<bool> promise(scheduler);
  Timer timer(scheduler);
  timer.start(delay, [&promise] { promise.set_value(true); });
  co_await promise.get_future();
}

Promise<bool> Signal::add_waiter() {
  if (waiters_.size() == waiters_.capacity()) {
    std::erase_if(waiters_, [](const Promise<bool>& waiter) { return waiter.is_abandoned(); });
    waiters_.reserve(2 * waiters_.size());  // Keeps the cost of the scans linear.
  }
  return waiters_.emplace_back(scheduler_);
}

Future<bool> Signal::wait() { return add_waiter().get_future(); }

Task<bool> Signal::wait_until(TimePoint deadline) {
  const TimePoint now = scheduler_.get_time();
  if (now >= deadline) co_return false;
  const Promise<bool> promise = add_waiter();
  Timer timer(scheduler_);
  if (deadline != kNoDeadline)
    timer.start(deadline - now, [&promise] { promise.set_value(false); });
  co_return co_await promise.get_future();
}

void Signal::notify_all() {
  for (const Promise<bool>& waiter : waiters_) waiter.set_value(true);
  waiters_.clear();
}

Future<Semaphore::Permit> Semaphore::acquire() {
  if (free_count_ == 0) return waiters_.emplace_back(scheduler_).get_future();
  --free_count_;
  return make_ready_future(Permit(*this));
}

void Semaphore::release() {
  while (!waiters_.empty() && waiters_.front().is_abandoned()) waiters_.pop_front();
  if (waiters_.empty()) {
    ++free_count_;
    return;
  }
  const Promise<Permit> waiter = std::move(waiters_.front());
  waiters_.pop_front();
  waiter.set_value(Permit(*this));
}

Task<> TimeSlicer::wait_for_turn() {
  const Semaphore::Permit permit = co_await mutex_.acquire();
  const TimePoint yield_time = scheduler_.get_time();
  if (yield_time < slice_end_) co_return;
  co_await yield_to_io(scheduler_);
  constexpr int kShareDivisor = 4;
  constexpr Duration kMaxShareDuration = 3ms;
  const TimePoint now = scheduler_.get_time();
  slice_end_ = now + std::max(slice_duration_,
                              std::min((now - yield_time) / kShareDivisor, kMaxShareDuration));
}

Duration Backoff::take_delay() {
  const Duration delay = std::exchange(delay_, std::min(2 * delay_, max_delay_));
  return delay / 2 + Duration(scheduler_.get_random() % (delay.count() / 2 + 1));
}

}  // namespace pagestore
