#pragma once

#include <optional>
#include <span>
#include <string>

#include "log/log_options.h"
#include "protocol/log_delegation.h"

namespace pagestore {

// Decides which followers relieve the leader of a busy log. Once the leader's link has been the
// limit, one streams to the primaries, and the other streams to the secondaries and uploads the
// archive. That lasts while the log is busy, so the relief of the link does not end it.
// Performs no I/O. See journal/fixed-delegation.md.
class DelegationRule {
 public:
  // delegation is that of the previous leader.
  DelegationRule(const DelegationOptions& options, const LogDelegation& delegation, TimePoint now);

  void record_append(size_t byte_count, TimePoint now);
  // Sets both sources of delegation. caught_up_followers has the best candidate last.
  void choose_delegates(std::span<const std::string_view> caught_up_followers, bool is_link_limited,
                        TimePoint now, LogDelegation& delegation);
  // Returns when the log ceases to be busy, unless its rate is high again before.
  [[nodiscard]] TimePoint get_busy_end_time() const { return busy_end_time_; }

 private:
  struct Role {
    std::string delegate;  // Empty for the leader.
    TimePoint next_appointment_time;
    std::optional<TimePoint> lag_start_time;  // Of the delegate.
  };

  void update_role(Role& role, const Role& other_role,
                   std::span<const std::string_view> caught_up_followers, TimePoint now) const;

  const DelegationOptions& options_;
  Role primary_role_;
  Role secondary_role_;
  TimePoint window_start_time_;
  uint64_t window_bytes_ = 0;
  TimePoint busy_end_time_;
};

}  // namespace pagestore
