#include "log/leader/delegation_rule.h"

#include <algorithm>
#include <ranges>

namespace pagestore {

DelegationRule::DelegationRule(const DelegationOptions& options, const LogDelegation& delegation,
                               TimePoint now)
    : options_(options),
      primary_role_{delegation.primary_source, now},
      secondary_role_{delegation.secondary_source, now},
      window_start_time_(now),
      busy_end_time_(delegation.has_delegate() ? now + options.min_duration : now) {}

void DelegationRule::record_append(size_t byte_count, TimePoint now) {
  // A window that ends long after its duration has had a pause, and so no sustained rate.
  const Duration duration = now - window_start_time_;
  if (duration >= options_.window_duration) {
    if (duration < 2 * options_.window_duration &&
        static_cast<double>(window_bytes_) >= options_.min_bytes_per_second * (duration / 1.0s)) {
      busy_end_time_ = now + options_.min_duration;
    }
    window_start_time_ = now;
    window_bytes_ = 0;
  }
  window_bytes_ += byte_count;
}

void DelegationRule::choose_delegates(std::span<const std::string_view> caught_up_followers,
                                      bool is_link_limited, TimePoint now,
                                      LogDelegation& delegation) {
  if (now >= busy_end_time_) {
    primary_role_.delegate.clear();
    secondary_role_.delegate.clear();
  } else if (is_link_limited || !secondary_role_.delegate.empty()) {
    update_role(secondary_role_, primary_role_, caught_up_followers, now);
    update_role(primary_role_, secondary_role_, caught_up_followers, now);
  }
  delegation.primary_source = primary_role_.delegate;
  delegation.secondary_source = secondary_role_.delegate;
}

// Until a delegate is replaced, shards avoid it and the leader takes over a stalled archive.
void DelegationRule::update_role(Role& role, const Role& other_role,
                                 std::span<const std::string_view> caught_up_followers,
                                 TimePoint now) const {
  if (role.delegate.empty() || std::ranges::count(caught_up_followers, role.delegate) != 0) {
    role.lag_start_time.reset();
  } else if (!role.lag_start_time) {
    role.lag_start_time = now;
  }
  if (caught_up_followers.empty()) return;
  const auto candidates = std::views::reverse(caught_up_followers);
  const auto free_follower = std::ranges::find_if(
      candidates, [&](std::string_view name) { return name != other_role.delegate; });
  const bool has_free_follower = free_follower != candidates.end();
  const bool is_lagging =
      role.lag_start_time && now >= *role.lag_start_time + options_.window_duration;
  const bool has_both_roles = !role.delegate.empty() && role.delegate == other_role.delegate;
  if (((role.delegate.empty() || is_lagging) && now >= role.next_appointment_time) ||
      (has_both_roles && has_free_follower)) {
    role = {std::string(has_free_follower ? *free_follower : candidates.front()),
            now + options_.min_duration};
  }
}

}  // namespace pagestore
