// One budget for the background I/O of all processes that share a device with a journal. A device's
// flush waits for everything that was written or discarded before it, so bursts delay commits.
#pragma once

#include <sys/types.h>

#include <atomic>

#include "base/bytes.h"
#include "runtime/scheduler.h"

namespace pagestore {

// Spaces steps of I/O evenly, at twice the rate of the last seconds. It smooths bursts and puts no
// limit on sustained throughput. Lock-free, so a paused process delays no other. All zeros is the
// initial state, and any other content is tolerated.
class DeviceBudget {
 public:
  static constexpr size_t kStepBytes = 128 * kKiB;
  static constexpr Duration kMaxStepInterval = 500us;

  // Returns the budget that this user's processes share, or without shared memory one of this
  // process. Blocks. The budget is never destroyed.
  static DeviceBudget& get_for_device(dev_t device);

  void record_journal_write(TimePoint now);
  [[nodiscard]] bool is_journal_active(TimePoint now) const;

  // Returns when a step of byte_count bytes, at most kStepBytes, may start.
  [[nodiscard]] TimePoint reserve_step(size_t byte_count, TimePoint now);

 private:
  std::atomic<TimePoint> journal_write_time_;
  alignas(64) std::atomic<TimePoint> next_step_time_;
  std::atomic<double> log_rate_;  // The step interval is kMaxStepInterval / exp(log_rate_).
};

}  // namespace pagestore
