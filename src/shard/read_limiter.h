#pragma once

#include <map>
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
    size_t running_count_per_page = 4;  // Other pages do not wait behind one expensive page.
    size_t waiting_count = 256;
    // Keeps one connection's reads of one page from filling the queue, and so from starving other
    // clients and retention.
    size_t waiting_count_per_flow = 8;
    Duration wait = 5s;
  };
  // The identity of a connection, and a page.
  using Flow = std::pair<const void*, PageKey>;
  struct Permit {
    std::shared_ptr<Semaphore> page_semaphore;
    Semaphore::Permit page_permit;
    Semaphore::Permit shared_permit;
  };

  ReadLimiter(Scheduler& scheduler, Limits limits)
      : scheduler_(scheduler), limits_(limits), permits_(scheduler, limits.running_count) {}

  // Returns kOverloaded at once if the queue is full, and instead of a permit that comes late.
  Task<Result<Permit>> acquire_permit(Flow flow) {
    if (waiting_flows_.size() >= limits_.waiting_count ||
        waiting_flows_.count(flow) >= limits_.waiting_count_per_flow) {
      co_return make_error(ErrorCode::kOverloaded, "key={}: waiting_count={} reads are queued",
                           flow.second, waiting_flows_.size());
    }
    const TimePoint deadline = scheduler_.get_time() + limits_.wait;
    const std::shared_ptr<void> entry_guard(nullptr, [this, entry = waiting_flows_.insert(flow)](
                                                         void*) { waiting_flows_.erase(entry); });
    const std::shared_ptr<Semaphore> page_semaphore = get_page_semaphore(flow.second);
    Semaphore::Permit page_permit = co_await page_semaphore->acquire();
    Semaphore::Permit shared_permit = co_await permits_.acquire();
    if (scheduler_.get_time() <= deadline) {
      co_return Permit{page_semaphore, std::move(page_permit), std::move(shared_permit)};
    }
    co_return make_error(ErrorCode::kOverloaded, "key={}: the read was queued for more than {} ms",
                         flow.second, limits_.wait / 1ms);
  }

 private:
  std::shared_ptr<Semaphore> get_page_semaphore(const PageKey& key) {
    std::erase_if(page_semaphores_, [](const auto& entry) { return entry.second.expired(); });
    std::weak_ptr<Semaphore>& entry = page_semaphores_[key];
    std::shared_ptr<Semaphore> semaphore = entry.lock();
    if (!semaphore)
      entry = semaphore = std::make_shared<Semaphore>(scheduler_, limits_.running_count_per_page);
    return semaphore;
  }

  Scheduler& scheduler_;
  const Limits limits_;
  Semaphore permits_;
  std::map<PageKey, std::weak_ptr<Semaphore>> page_semaphores_;
  std::multiset<Flow> waiting_flows_;
};

}  // namespace pagestore
