// Bounds the device reads of one store's cache misses. See
// journal/bugs/bug-unbounded-cache-misses.md.
#pragma once

#include "base/result.h"
#include "runtime/synchronization.h"

namespace pagestore::storage {

// A waiting miss holds no buffer and no snapshot, and finds the page that an earlier miss has
// cached. Must outlive its waiters and tickets.
class MissQueue {
 public:
  // On a saturated loop, the device works on one half while the loop decodes the other, in about
  // 2 ms.
  static constexpr size_t kMaxDeviceReadCount = 192;
  // Otherwise the device is the limit. More reads would only queue in it, ahead of each step of the
  // merges that make misses cheap. See journal/storage-overload.md.
  static constexpr size_t kMaxIdleLoopReadCount = 48;
  static constexpr size_t kMaxWaiterCount = 8192;
  static constexpr Duration kMaxDelay = 2s;

  // Counts as `weight` of kMaxDeviceReadCount while it exists.
  class [[nodiscard]] Ticket {
   public:
    explicit Ticket(MissQueue& queue, size_t weight = 1);
    Ticket(const Ticket&) = delete;
    ~Ticket();

    // Call it when the read has ended without a cancellation.
    void record_completion() { queue_.progress_time_ = queue_.scheduler_.get_time(); }

   private:
    MissQueue& queue_;
    const size_t weight_;
  };

  explicit MissQueue(Scheduler& scheduler)
      : scheduler_(scheduler), head_mutex_(scheduler, 1), reads_finished_(scheduler) {}

  // For the Ticket of a device read that starts now.
  [[nodiscard]] size_t get_read_weight() const;
  // Reads that have stalled for kMaxDelay block no others, which may need another device or none.
  [[nodiscard]] bool is_device_busy() const {
    return device_read_count_ >= kMaxDeviceReadCount &&
           scheduler_.get_time() < progress_time_ + kMaxDelay;
  }
  [[nodiscard]] bool must_wait() const { return waiter_count_ > 0 || is_device_busy(); }
  // Turns are granted in the order of the calls. Returns kOverloaded at once if the wait would
  // probably exceed kMaxDelay or half the time until deadline.
  Task<Status> wait_for_turn(TimePoint deadline);

  void record_miss(size_t device_read_count);
  // A miss has waited from arrival_time until now, in this queue or another.
  void record_wait(TimePoint arrival_time);
  // Returns a value from 0 to 1 that grows with the recent waits, if most device reads are of
  // deltas. A slower writer then makes reads cheaper.
  [[nodiscard]] double get_pressure() const;

 private:
  [[nodiscard]] Duration get_recent_delay(TimePoint now) const;

  Scheduler& scheduler_;
  size_t device_read_count_ = 0;
  uint32_t waiter_count_ = 0;
  uint32_t turn_count_ = 0;
  double reads_per_miss_ = 0;    // A moving average.
  TimePoint head_arrival_time_;  // Of the first waiter, if there is one.
  Duration peak_delay_{};        // Decays from peak_time_ on.
  TimePoint peak_time_;
  TimePoint progress_time_;  // Since then, reads have been in progress and none has ended.
  Semaphore head_mutex_;
  Signal reads_finished_;
};

}  // namespace pagestore::storage
