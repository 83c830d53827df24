// The share of the device that the builds of one store's stripes take. See journal/build-pacing.md.
#pragma once

#include "base/result.h"
#include "runtime/synchronization.h"
#include "storage/x.h"

namespace pagestore::storage {

// A worker's paced builds together have I/O in progress for a fixed fraction of the time, so their
// rate falls as the device's queue grows. Builds for which reads wait are accelerated instead.
class BuildPacer {
 public:
  static constexpr int kPauseFactor = 3;
  // One stall of the device must not stop the builds for a multiple of its duration.
  static constexpr Duration kMaxPause = 50ms;

  // All pacers of a worker share io_mutex.
  BuildPacer(Scheduler& scheduler, Semaphore& io_mutex)
      : scheduler_(scheduler), io_mutex_(io_mutex) {}

  void accelerate_for(Duration duration) {
    acceleration_end_time_ = std::max(acceleration_end_time_, scheduler_.get_time() + duration);
  }
  [[nodiscard]] bool is_accelerated() const {
    return XE("ACC", 1) && scheduler_.get_time() < acceleration_end_time_;
  }

  // Runs the reads and the write of one step of a build.
  Task<Status> run_io(Task<Status> io) {
    if (is_accelerated() || XE("PACE", 3) < 0) co_return co_await io;
    const Semaphore::Permit permit = co_await io_mutex_.acquire();
    const TimePoint start_time = scheduler_.get_time();
    const Status status = co_await io;
    co_await sleep_for(scheduler_,
                       std::min(int(XE("PACE", 3)) * (scheduler_.get_time() - start_time), kMaxPause));
    co_return status;
  }

 private:
  Scheduler& scheduler_;
  Semaphore& io_mutex_;
  TimePoint acceleration_end_time_ = TimePoint::min();
};

}  // namespace pagestore::storage
