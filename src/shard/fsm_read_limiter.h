#pragma once

#include "client/database.h"
#include "runtime/concurrency.h"
#include "runtime/synchronization.h"
#include "shard/admission_queue.h"
#include "shard/outage_detector.h"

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
  // Of all databases of a worker: requests without a permit during an outage.
  static constexpr size_t kMaxOutageRequestCount = 128;

  FsmReadLimiter(Scheduler& scheduler, size_t max_request_count)
      : scheduler_(scheduler), permits_(scheduler, max_request_count) {}

  // Leaves output empty if no permit is free and the object store or a shard of database is
  // unreachable, because the holders then keep theirs until their deadlines. Returns kOverloaded as
  // AdmissionQueue does.
  Task<Status> acquire_permit(TimePoint deadline, StoreOutageDetector& detector, Database& database,
                              std::optional<Semaphore::Permit>& output) {
    const auto has_outage = [&] {
      return detector.is_store_down() || database.has_unreachable_primary();
    };
    Signal granted(scheduler_);
    TaskGroup waiter;
    waiter.spawn(store_result(wait_for_permit(), output, granted));
    if (!output && has_outage()) {
      detector.request_probe();
      co_return {};
    }
    CO_ASSIGN_OR_RETURN(const AdmissionQueue::Entry entry,
                        queue_.admit_request(scheduler_, deadline));
    while (!output && !has_outage()) {
      co_await granted.wait_until(scheduler_.get_time() + kOutageCheckInterval);
      if (!output) detector.request_probe();
    }
    co_return {};
  }

 private:
  static constexpr Duration kOutageCheckInterval = 250ms;

  Task<Semaphore::Permit> wait_for_permit() { co_return co_await permits_.acquire(); }

  Scheduler& scheduler_;
  AdmissionQueue queue_;
  Semaphore permits_;
};

}  // namespace pagestore
