#pragma once

#include "net/poll_policy.h"
#include "net/thread_placement.h"

namespace pagestore {

// Applies a PollPolicy to the calling thread. Where the CPUs are partitioned, the thread polls only
// on a reserved one, which also bounds the number of polling threads on the machine.
class Poller {
 public:
  Poller();

  void set_poll_duration(Duration duration, PollCondition condition) {
    policy_.set_poll_duration(duration, condition);
  }
  // Returns 0 while the thread's load is too low for polling.
  [[nodiscard]] Duration get_poll_duration() const {
    return policy_.is_load_sufficient() ? policy_.get_poll_duration() : 0s;
  }

  // As in PollPolicy.
  [[nodiscard]] bool should_poll(TimePoint now, bool has_handled_event);
  [[nodiscard]] bool has_reserved_cpu() const { return reservation_.has_value(); }
  void release_cpu() { reservation_.reset(); }

 private:
  PollPolicy policy_;
  std::optional<CpuReservation> reservation_;
  TimePoint poll_time_;
  TimePoint active_time_;
  TimePoint first_active_time_;
};

}  // namespace pagestore
