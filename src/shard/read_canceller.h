#pragma once

#include <absl/cleanup/cleanup.h>

#include "base/result.h"
#include "runtime/concurrency.h"

namespace pagestore {

// Cancels reads at their deadlines, because one that has started can still wait in a queue of the
// store. The oldest few run on and fill the cache. Otherwise each reader of a long chain would get
// its turn just before its deadline, and none would finish.
class ReadCanceller {
 public:
  static constexpr size_t kMaxOverdueCount = 2;

  explicit ReadCanceller(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Returns kOverloaded after a cancellation. A read that does not suspend costs no timer.
  template <typename T>
  Task<Result<T>> run_until(TimePoint deadline, Task<Result<T>> read) {
    std::optional<Result<T>> result;
    Signal finished(scheduler_);
    TaskGroup tasks;
    tasks.spawn(store_result(std::move(read), result, finished));
    if (!result) co_await finished.wait_until(deadline);
    if (!result && overdue_count_ < kMaxOverdueCount) {
      ++overdue_count_;
      const absl::Cleanup decrement = [this] { --overdue_count_; };
      co_await finished.wait();
    }
    if (result) co_return std::move(*result);
    co_return make_error(ErrorCode::kOverloaded, "the read was still running at its deadline");
  }

 private:
  Scheduler& scheduler_;
  size_t overdue_count_ = 0;
};

}  // namespace pagestore
