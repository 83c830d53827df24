#pragma once

#include "runtime/synchronization.h"
#include "shard/admission_queue.h"

namespace pagestore {

// Bounds the FSM requests of one database that a worker has in progress. Their cost arises after
// their turn in the ReadScheduler and mostly on other shards, so its queues cannot refuse an
// excess. Nested requests take no permit, because their callers hold one.
class FsmReadLimiter {
 public:
  // Enough for 2,000 requests a second that each wait 30 ms for the object store.
  static constexpr size_t kMaxRequestCount = 64;
  // For the backlog of an overload, whose nested requests would otherwise delay those of new reads.
  static constexpr size_t kMaxDelayedRequestCount = 16;

  FsmReadLimiter(Scheduler& scheduler, size_t max_request_count)
      : scheduler_(scheduler), permits_(scheduler, max_request_count) {}

  // Returns kOverloaded as AdmissionQueue does.
  Task<Result<Semaphore::Permit>> acquire_permit(TimePoint deadline) {
    CO_ASSIGN_OR_RETURN(const AdmissionQueue::Entry entry,
                        queue_.admit_request(scheduler_, deadline));
    co_return co_await permits_.acquire();
  }

 private:
  Scheduler& scheduler_;
  AdmissionQueue queue_;
  Semaphore permits_;
};

}  // namespace pagestore
