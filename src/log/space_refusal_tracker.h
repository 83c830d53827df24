#pragma once

#include "runtime/scheduler.h"

namespace pagestore {

// Tells whether a follower keeps refusing entries because its disk is full. The leader repeats an
// entry until it is stored, so the state ends by itself if the entry fits or is abandoned.
class SpaceRefusalTracker {
 public:
  // If the journal is unhealthy already, its recycling must not end that report.
  void record_refusal(TimePoint now, bool is_journal_healthy) {
    if (now > last_time_ + kMaxInterval) first_time_ = now;
    if (!is_journal_healthy) first_time_ = now - kMinDuration;
    last_time_ = now;
  }

  [[nodiscard]] bool is_refusing(TimePoint now) const {
    return now <= last_time_ + kMaxInterval && last_time_ >= first_time_ + kMinDuration;
  }

 private:
  // Between two refusals of one series. Above the leader's backoff plus the transfer of an entry.
  static constexpr Duration kMaxInterval = 3s;
  static constexpr Duration kMinDuration = 1s;  // Recycling normally ends the refusals sooner.

  TimePoint first_time_ = TimePoint::min();
  TimePoint last_time_ = TimePoint::min();
};

}  // namespace pagestore
