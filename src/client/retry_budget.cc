#include "client/retry_budget.h"

#include <absl/cleanup/cleanup.h>

namespace pagestore {

void RetryBudget::refill() {
  const int64_t token_count = (scheduler_.get_time() - refill_time_) / kRefillInterval;
  refill_time_ += token_count * kRefillInterval;
  add_credit(token_count * kRequestsPerToken);
}

bool RetryBudget::take_token(uint64_t reserved_token_count) {
  refill();
  if (credit_ < (reserved_token_count + 1) * kRequestsPerToken) return false;
  credit_ -= kRequestsPerToken;
  return true;
}

void RetryBudget::grant_tokens() {
  for (auto waiter = waiters_->begin(); waiter != waiters_->end() && credit_ >= kRequestsPerToken;
       ++waiter) {
    if (waiter->has_value()) continue;
    credit_ -= kRequestsPerToken;
    waiter->set_value(true);
  }
}

Task<bool> RetryBudget::wait_for_token(TimePoint deadline) {
  if (take_retry_token()) co_return true;
  const Duration timeout = deadline - scheduler_.get_time();
  if (timeout <= Duration::zero()) co_return false;
  const auto waiter = waiters_->emplace(waiters_->begin(), scheduler_);
  const absl::Cleanup remove_waiter = [waiters = waiters_, waiter] { waiters->erase(waiter); };
  Timer timer(scheduler_);
  timer.start(timeout, [waiter] { waiter->set_value(false); });
  if (refill_task_.get_task_count() == 0) refill_task_.spawn(refill_for_waiters());
  co_return co_await waiter->get_future();
}

Task<> RetryBudget::refill_for_waiters() {
  while (!waiters_->empty()) {
    co_await sleep_for(scheduler_, kRefillInterval);
    refill();
  }
}

}  // namespace pagestore
