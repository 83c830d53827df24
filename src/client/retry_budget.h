#pragma once

#include <algorithm>
#include <list>

#include "runtime/synchronization.h"

namespace pagestore {

// A token bucket that keeps retries and hedges to a small fraction of the requests, so that a
// server's refusals do not multiply its load.
class RetryBudget {
 public:
  static constexpr uint64_t kRequestsPerToken = 20;
  static constexpr uint64_t kMaxTokenCount = 100;
  // Lets a client retry that sends nothing else.
  static constexpr Duration kRefillInterval = 100ms;

  explicit RetryBudget(Scheduler& scheduler)
      : scheduler_(scheduler), refill_time_(scheduler.get_time()) {}

  void count_request() { add_credit(1); }
  // For an attempt that has succeeded, and so was not wasted.
  void return_token() { add_credit(kRequestsPerToken); }

  [[nodiscard]] bool take_retry_token() { return take_token(0); }
  // Leaves half of the bucket to retries.
  [[nodiscard]] bool take_hedge_token() { return take_token(kMaxTokenCount / 2); }
  // Returns false if there is none until deadline. The newest waiter is served first, because its
  // answer is the most likely to be of use.
  Task<bool> wait_for_token(TimePoint deadline);

 private:
  static constexpr uint64_t kMaxCredit = kMaxTokenCount * kRequestsPerToken;

  void add_credit(uint64_t credit) {
    credit_ = std::min(credit_ + credit, kMaxCredit);
    if (!waiters_->empty()) grant_tokens();
  }
  [[nodiscard]] bool take_token(uint64_t reserved_token_count);
  void grant_tokens();
  void refill();
  Task<> refill_for_waiters();

  Scheduler& scheduler_;
  uint64_t credit_ = kMaxCredit;  // In requests.
  TimePoint refill_time_;
  // The newest first. Shared, because a suspended call may be destroyed after its database.
  std::shared_ptr<std::list<Promise<bool>>> waiters_ = std::make_shared<std::list<Promise<bool>>>();
  TaskGroup refill_task_;
};

}  // namespace pagestore
