#include "log/leader/delegation_rule.h"

#include <algorithm>

namespace pagestore {

DelegationRule::DelegationRule(const DelegationOptions& options, std::string delegate,
                               TimePoint now)
    : options_(options),
      delegate_(std::move(delegate)),
      window_start_time_(now),
      busy_end_time_(delegate_.empty() ? now : now + options.min_duration),
      next_appointment_time_(now) {}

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

const std::string& DelegationRule::choose_delegate(
    std::span<const std::string_view> caught_up_followers, TimePoint now) {
  if (delegate_.empty() || std::ranges::count(caught_up_followers, delegate_) != 0) {
    lag_start_time_.reset();
  } else if (!lag_start_time_) {
    lag_start_time_ = now;
  }
  const bool needs_delegate =
      delegate_.empty() || (lag_start_time_ && now >= *lag_start_time_ + options_.window_duration);
  // Until a delegate is replaced, shards avoid it and the leader takes over a stalled archive.
  if (now >= busy_end_time_) {
    delegate_.clear();
  } else if (needs_delegate && now >= next_appointment_time_ && !caught_up_followers.empty()) {
    delegate_ = caught_up_followers.back();
    next_appointment_time_ = now + options_.min_duration;
    lag_start_time_.reset();
  }
  return delegate_;
}

}  // namespace pagestore
