#pragma once

#include <optional>
#include <span>
#include <string>

#include "log/log_options.h"

namespace pagestore {

// Decides which follower of a busy log streams to the secondaries of its shards and uploads its
// archive. It looks only at the rate of the log and at which followers keep up, and so behaves
// alike on every network. Performs no I/O. See journal/fixed-delegation.md.
class DelegationRule {
 public:
  // delegate is that of the previous leader, or empty.
  DelegationRule(const DelegationOptions& options, std::string delegate, TimePoint now);

  void record_append(size_t byte_count, TimePoint now);
  // Returns the node name of the delegate, or an empty one for the leader. caught_up_followers has
  // the best candidate last.
  const std::string& choose_delegate(std::span<const std::string_view> caught_up_followers,
                                     TimePoint now);
  // Returns when the log ceases to be busy, unless its rate is high again before.
  [[nodiscard]] TimePoint get_busy_end_time() const { return busy_end_time_; }

 private:
  const DelegationOptions& options_;
  std::string delegate_;
  TimePoint window_start_time_;
  uint64_t window_bytes_ = 0;
  TimePoint busy_end_time_;
  TimePoint next_appointment_time_;
  std::optional<TimePoint> lag_start_time_;  // Of the delegate.
};

}  // namespace pagestore
