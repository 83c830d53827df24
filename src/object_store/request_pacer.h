#pragma once

#include <limits>

#include "runtime/synchronization.h"

namespace pagestore {

// Adapts the rate of requests to a server that throttles. An isolated refusal sets no limit. Each
// further one lowers the rate, and successes raise it. The limit expires when the refusals end.
class RequestPacer {
 public:
  explicit RequestPacer(Scheduler& scheduler) : scheduler_(scheduler), mutex_(scheduler, 1) {}

  // Returns true when a request may be sent, in order of arrival, or false if that is too late.
  Task<bool> wait_for_slot(TimePoint deadline);
  void record_success();
  // Requests that were sent before the last reduction cause no further one.
  void record_throttling(TimePoint send_time);

 private:
  static constexpr double kUnlimitedRate = std::numeric_limits<double>::infinity();

  // Returns the requests of about the last second.
  [[nodiscard]] double measure_rate() const;

  Scheduler& scheduler_;
  Semaphore mutex_;
  double max_rate_ = kUnlimitedRate;  // Requests per second.
  double recent_count_ = 0;           // As of send_time_.
  TimePoint send_time_;
  TimePoint reduction_time_ = TimePoint::min();
};

}  // namespace pagestore
