#pragma once

#include <deque>

#include "log/journal.h"

namespace pagestore {

// Measures the age of a journal's oldest unsynced record, without any work for each append.
class JournalLagMeter {
 public:
  // Call periodically. Returns a lower bound that is within one period of the age.
  Duration measure_lag(const Journal& journal, TimePoint now) {
    if (samples_.empty() || samples_.back().first < journal.get_last_ticket()) {
      samples_.emplace_back(journal.get_last_ticket(), now);
    }
    while (!samples_.empty() && samples_.front().first <= journal.get_synced_ticket()) {
      samples_.pop_front();
    }
    return samples_.empty() ? Duration() : now - samples_.front().second;
  }

 private:
  std::deque<std::pair<Journal::Ticket, TimePoint>> samples_;
};

}  // namespace pagestore
