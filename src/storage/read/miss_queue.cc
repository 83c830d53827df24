#include "storage/read/miss_queue.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <cmath>

#include "base/metrics.h"
#include "runtime/foreground_yield.h"

namespace pagestore::storage {
namespace {

// With a device that is faster than the event loop, a long queue would otherwise keep the loop from
// its sockets and timers.
constexpr uint32_t kTurnsBetweenYields = 16;
constexpr Duration kMinSaturationDuration = 5ms;
constexpr double kAveragedMissCount = 256;
constexpr double kMinPressuredReadsPerMiss = 3;
constexpr Duration kMinPressuredDelay = 4ms;
constexpr Duration kMaxPressuredDelay = 60ms;
constexpr std::chrono::duration<double> kDelayDecayDuration = 500ms;

Counter& wait_seconds = get_counter("storage_miss_wait_seconds_total",
                                    "Time for which cache misses waited to read the device.");

}  // namespace

MissQueue::Ticket::Ticket(MissQueue& queue, size_t weight) : queue_(queue), weight_(weight) {
  const bool was_full = queue.device_read_count_ >= kMaxDeviceReadCount;
  queue.device_read_count_ += weight;
  if (!was_full && queue.device_read_count_ >= kMaxDeviceReadCount)
    queue.progress_time_ = queue.scheduler_.get_time();
}

MissQueue::Ticket::~Ticket() {
  const bool was_full = queue_.device_read_count_ >= kMaxDeviceReadCount;
  queue_.device_read_count_ -= weight_;
  if (was_full && queue_.device_read_count_ < kMaxDeviceReadCount)
    queue_.reads_finished_.notify_all();
}

size_t MissQueue::get_read_weight() const {
  const bool is_saturated = scheduler_.get_backlog_duration() >= kMinSaturationDuration;
  return is_saturated ? 1 : kMaxDeviceReadCount / kMaxIdleLoopReadCount;
}

void MissQueue::record_miss(size_t device_read_count) {
  reads_per_miss_ +=
      (static_cast<double>(device_read_count) - reads_per_miss_) / kAveragedMissCount;
}

Task<Status> MissQueue::wait_for_turn(TimePoint deadline) {
  const TimePoint arrival_time = scheduler_.get_time();
  const Duration delay = waiter_count_ > 0 ? arrival_time - head_arrival_time_ : Duration();
  if (waiter_count_ >= kMaxWaiterCount ||
      delay > std::min(kMaxDelay, (deadline - arrival_time) / 2)) {
    co_return make_error(ErrorCode::kOverloaded,
                         "waiter_count={} cache misses have waited up to {} ms for the device",
                         waiter_count_, delay / 1ms);
  }
  ++waiter_count_;
  const absl::Cleanup remove_waiter = [this] { --waiter_count_; };
  // The next waiter resumes from the loop, after the caller has started its device reads.
  const Semaphore::Permit permit = co_await head_mutex_.acquire();
  head_arrival_time_ = arrival_time;
  if (++turn_count_ % kTurnsBetweenYields == 0) co_await yield_in_foreground(scheduler_);
  while (is_device_busy()) co_await reads_finished_.wait_until(progress_time_ + kMaxDelay);
  record_wait(arrival_time);
  co_return {};
}

void MissQueue::record_wait(TimePoint arrival_time) {
  const TimePoint now = scheduler_.get_time();
  peak_delay_ = std::max(get_recent_delay(now), std::min(now - arrival_time, kMaxPressuredDelay));
  peak_time_ = now;
  wait_seconds.Increment(std::chrono::duration<double>(now - arrival_time).count());
}

Duration MissQueue::get_recent_delay(TimePoint now) const {
  return std::chrono::duration_cast<Duration>(peak_delay_ *
                                              std::exp((peak_time_ - now) / kDelayDecayDuration));
}

double MissQueue::get_pressure() const {
  const bool has_deltas = reads_per_miss_ >= kMinPressuredReadsPerMiss;
  if (peak_delay_ < kMinPressuredDelay || !has_deltas) return 0;
  const std::chrono::duration<double> excess =
      get_recent_delay(scheduler_.get_time()) - kMinPressuredDelay;
  return std::max(0.0, excess / (kMaxPressuredDelay - kMinPressuredDelay));
}

}  // namespace pagestore::storage
