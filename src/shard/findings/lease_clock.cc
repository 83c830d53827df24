#include "shard/findings/lease_clock.h"

#include <ctime>

namespace pagestore {
namespace {

// Above the jitter of a measurement, which must not reach a simulation, and far below the margin of
// kReadLeaseExpiryWait.
constexpr Duration kMinSuspension = 10ms;

Duration read_clock(clockid_t clock_id) {
  timespec time{};
  ::clock_gettime(clock_id, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

TimePoint get_lease_time(Scheduler& scheduler) {
  thread_local Duration suspended_duration{};
  // In this order of the reads, a delay between them can only lower the difference.
  const Duration boot_time = read_clock(CLOCK_BOOTTIME);
  const Duration difference = boot_time - read_clock(CLOCK_MONOTONIC);
  if (difference > suspended_duration + kMinSuspension) suspended_duration = difference;
  return scheduler.get_time() + suspended_duration;
}

}  // namespace pagestore
