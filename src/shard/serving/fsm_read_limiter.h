#pragma once

#include <list>

#include "client/database.h"
#include "runtime/concurrency.h"
#include "runtime/synchronization.h"
#include "shard/outage_detector.h"
#include "shard/serving/admission_queue.h"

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
  static constexpr Duration kStallDuration = 1s;

  struct Read {
    PageKey first_key;
    Lsn lsn;
    TimePoint deadline;
  };

  class Permit {
   public:
    Permit(FsmReadLimiter& limiter, Semaphore::Permit permit, const Read& read)
        : limiter_(limiter),
          permit_(std::move(permit)),
          holder_(limiter.holders_.emplace(limiter.holders_.end(), limiter.scheduler_.get_time(),
                                           read)) {}
    Permit(const Permit&) = delete;
    ~Permit() { limiter_.holders_.erase(holder_); }

   private:
    FsmReadLimiter& limiter_;
    Semaphore::Permit permit_;
    std::list<std::pair<TimePoint, Read>>::iterator holder_;
  };

  FsmReadLimiter(Scheduler& scheduler, size_t max_request_count)
      : scheduler_(scheduler),
        max_request_count_(max_request_count),
        permits_(scheduler, max_request_count) {}

  // Leaves output empty if no permit is free and the object store or a shard of database is
  // unreachable, or unrelated holders have stalled, because those then keep their permits until
  // their deadlines. Returns kOverloaded as AdmissionQueue does.
  Task<Status> acquire_permit(Read read, StoreOutageDetector& detector, Database& database,
                              std::optional<Permit>& output) {
    const auto has_outage = [&] {
      return detector.is_store_down() || database.has_unreachable_primary() ||
             have_unrelated_holders_stalled(read);
    };
    Signal granted(scheduler_);
    TaskGroup waiter;
    waiter.spawn(wait_for_permit(read, output, granted));
    if (!output && has_outage()) {
      detector.request_probe();
      co_return {};
    }
    CO_ASSIGN_OR_RETURN(const AdmissionQueue::Entry entry,
                        queue_.admit_request(scheduler_, read.deadline));
    while (!output && !has_outage()) {
      co_await granted.wait_until(scheduler_.get_time() + kOutageCheckInterval);
      if (!output) detector.request_probe();
    }
    co_return {};
  }

 private:
  static constexpr Duration kOutageCheckInterval = 250ms;

  Task<> wait_for_permit(Read read, std::optional<Permit>& output, Signal& granted) {
    Semaphore::Permit permit = co_await permits_.acquire();
    output.emplace(*this, std::move(permit), read);
    granted.notify_all();
  }

  // Returns true if 3/4 of the permits have been held for kStallDuration. A read of a stalled
  // holder's key at the same or a later LSN would stall too.
  [[nodiscard]] bool have_unrelated_holders_stalled(const Read& read) const {
    const TimePoint max_grant_time = scheduler_.get_time() - kStallDuration;
    size_t stalled_count = 0;
    for (const auto& [grant_time, holder] : holders_) {
      if (grant_time > max_grant_time) break;
      if (holder.first_key == read.first_key && holder.lsn <= read.lsn) return false;
      ++stalled_count;
    }
    return 4 * stalled_count >= 3 * max_request_count_;
  }

  Scheduler& scheduler_;
  const size_t max_request_count_;
  std::list<std::pair<TimePoint, Read>> holders_;  // In the order of their grant times.
  AdmissionQueue queue_;
  Semaphore permits_;
};

}  // namespace pagestore
