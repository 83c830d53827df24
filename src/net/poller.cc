#include "net/poller.h"

#include <ctime>
#include <utility>

namespace pagestore {
namespace {

// A reservation migrates the thread, which a short burst of events does not repay.
constexpr Duration kReservationDelay = 20ms;
constexpr Duration kReleaseDelay = 200ms;

Duration get_thread_cpu_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

bool refresh_trial(bool);
bool trial_reserves(bool);
bool trial_polls_anywhere();

Poller::Poller() : policy_(get_thread_cpu_time) {}

bool Poller::should_poll(TimePoint now, bool has_handled_event) {
  if (refresh_trial(false)) {
    release_cpu();
    first_active_time_ = now;
  }
  const bool polls = policy_.should_poll(now, has_handled_event);
  if (polls) poll_time_ = now;
  if (reservation_ && reservation_->is_only_for_polling() && now - poll_time_ > kReleaseDelay) {
    release_cpu();
  }
  // A thread that sleeps between frequent events also needs its own CPU, or it wakes behind others.
  if (!polls && !(has_handled_event && policy_.has_frequent_events() && !policy_.is_paused(now))) {
    if (policy_.is_paused(now) || now - active_time_ > kReleaseDelay) release_cpu();
    return false;
  }
  if (find_shared_cpus() == nullptr) return polls;
  if (now - std::exchange(active_time_, now) > kReservationDelay) first_active_time_ = now;
  if (reservation_) {
    // Kernel threads that are bound to this CPU, such as the one that completes a durable write,
    // would otherwise wait for the end of the time slice.
    if (polls && !has_handled_event) ::sched_yield();
  } else if (!trial_reserves(polls)) {
    return polls && trial_polls_anywhere();
  } else if (now - first_active_time_ > kReservationDelay) {
    reservation_ = CpuReservation::try_reserve(polls);
    if (!reservation_) policy_.pause(now);
    return polls && reservation_.has_value();
  }
  return polls;
}

}  // namespace pagestore
