#pragma once

#include <limits>

#include "runtime/synchronization.h"

namespace pagestore {

// Adapts the rate of requests to a server that throttles. An isolated refusal sets no limit. Each
// further one lowers the rate, and successes raise it. The limit expires when the refusals end, and
// is lifted if a reduction has shown that they do not depend on the rate.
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
  // Of the last requests since an isolated refusal, with exponential decay. Successes would give a
  // wrong share, because they take longer than refusals.
  TimePoint first_refusal_time_;
  double request_count_ = 0;
  double refusal_count_ = 0;
  // A server with a limit refuses no request below this rate, by the last reduction. It is infinite
  // while the limit is lifted.
  double accepted_rate_ = 0;
};

}  // namespace pagestore
