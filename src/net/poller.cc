#include "net/poller.h"

#include <utility>

namespace pagestore {
namespace {

// A reservation migrates the thread, which a short burst of events does not repay.
constexpr Duration kReservationDelay = 20ms;
constexpr Duration kReleaseDelay = 200ms;

}  // namespace

bool Poller::should_poll(TimePoint now, bool has_handled_event) {
  if (!policy_.should_poll(now, has_handled_event)) {
    if (policy_.is_paused(now) || now - poll_time_ > kReleaseDelay) release_cpu();
    return false;
  }
  if (find_shared_cpus() == nullptr) return true;
  if (now - std::exchange(poll_time_, now) > kReservationDelay) first_poll_time_ = now;
  if (reservation_) {
    // Kernel threads that are bound to this CPU, such as the one that completes a durable write,
    // would otherwise wait for the end of the time slice.
    if (!has_handled_event) ::sched_yield();
  } else if (now - first_poll_time_ > kReservationDelay) {
    reservation_ = CpuReservation::try_reserve();
    if (!reservation_) policy_.pause(now);
    return reservation_.has_value();
  }
  return true;
}

}  // namespace pagestore
