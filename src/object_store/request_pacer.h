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
  // Returns true if one reduction would end the recent refusals, if the rate causes them.
  [[nodiscard]] bool is_refused_share_low() const;
  // Returns the factor by which the counts have decayed since send_time_.
  [[nodiscard]] double compute_decay() const;

  Scheduler& scheduler_;
  Semaphore mutex_;
  double max_rate_ = kUnlimitedRate;  // Requests per second.
  double recent_count_ = 0;           // As of send_time_.
  TimePoint send_time_;
  TimePoint reduction_time_ = TimePoint::min();
  double refusal_count_ = 0;  // Like recent_count_.
  // A server with a limit refuses no request below this rate, by the last reduction. It is infinite
  // while the limit is lifted.
  double accepted_rate_ = 0;
};

}  // namespace pagestore
