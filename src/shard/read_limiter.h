#pragma once

#include <set>

#include "base/page_key.h"
#include "base/result.h"
#include "runtime/synchronization.h"

namespace pagestore {

// Bounds the expensive reads that run and that wait. Must outlive its permits and waiters.
class ReadLimiter {
 public:
  struct Limits {
    size_t running_count = 8;
    size_t waiting_count = 256;
    // Keeps one connection's reads of one page from filling the queue, and so from starving other
    // clients and retention.
    size_t waiting_count_per_flow = 8;
    Duration wait = 5s;
  };
  // The identity of a connection, and a page.
  using Flow = std::pair<const void*, PageKey>;

  ReadLimiter(Scheduler& scheduler, Limits limits)
      : scheduler_(scheduler), limits_(limits), permits_(scheduler, limits.running_count) {}

  // Returns kOverloaded at once if the queue is full, and instead of a permit that comes late.
  Task<Result<Semaphore::Permit>> acquire_permit(Flow flow) {
    if (waiting_flows_.size() >= limits_.waiting_count ||
        waiting_flows_.count(flow) >= limits_.waiting_count_per_flow) {
      co_return make_error(ErrorCode::kOverloaded, "key={}: waiting_count={} reads are queued",
                           flow.second, waiting_flows_.size());
    }
    const TimePoint deadline = scheduler_.get_time() + limits_.wait;
    const std::shared_ptr<void> entry_guard(nullptr, [this, entry = waiting_flows_.insert(flow)](
                                                         void*) { waiting_flows_.erase(entry); });
    Semaphore::Permit permit = co_await permits_.acquire();
    if (scheduler_.get_time() <= deadline) co_return permit;
    co_return make_error(ErrorCode::kOverloaded, "key={}: the read was queued for more than {} ms",
                         flow.second, limits_.wait / 1ms);
  }

 private:
  Scheduler& scheduler_;
  const Limits limits_;
  Semaphore permits_;
  std::multiset<Flow> waiting_flows_;
};

}  // namespace pagestore
