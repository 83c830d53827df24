#pragma once

#include <algorithm>
#include <deque>

#include "log/journal/journal.h"

namespace pagestore {

// Measures how far a journal's disk is behind its appends, without any work for each append.
class JournalLagMeter {
 public:
  // Call periodically.
  Duration measure_lag(const Journal& journal, TimePoint now) {
    return std::max(measure_unsynced_age(journal, now), measure_allocation_lag(journal, now));
  }

 private:
  // The allocation lag grows only while appends wait for over 3/4 of the time.
  static constexpr int kAllocationLagDecayRate = 3;
  static constexpr Duration kMaxAllocationLag = 1s;

  // Returns a lower bound that is within one period of the oldest unsynced record's age.
  Duration measure_unsynced_age(const Journal& journal, TimePoint now) {
    if (samples_.empty() || samples_.back().first < journal.get_last_ticket()) {
      samples_.emplace_back(journal.get_last_ticket(), now);
    }
    while (!samples_.empty() && samples_.front().first <= journal.get_synced_ticket()) {
      samples_.pop_front();
    }
    return samples_.empty() ? Duration() : now - samples_.front().second;
  }

  // An append that waits for space has no record yet. Consecutive waits add up, because a disk can
  // limit the append rate although each allocation is short.
  Duration measure_allocation_lag(const Journal& journal, TimePoint now) {
    const Duration total_duration = journal.get_allocation_duration();
    const Duration wait_duration =
        total_duration - std::exchange(allocation_duration_, total_duration);
    const Duration period = now - std::exchange(sample_time_, now).value_or(now);
    if (period == Duration()) return allocation_lag_;
    allocation_lag_ += wait_duration - kAllocationLagDecayRate * (period - wait_duration);
    allocation_lag_ = std::clamp(allocation_lag_, Duration(), kMaxAllocationLag);
    return allocation_lag_;
  }

  std::deque<std::pair<Journal::Ticket, TimePoint>> samples_;
  std::optional<TimePoint> sample_time_;
  Duration allocation_duration_{};  // The journal's total at sample_time_.
  Duration allocation_lag_{};
};

}  // namespace pagestore
