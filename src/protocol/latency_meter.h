// The latency of one database's recent requests, for operators.
#pragma once

#include <boost/intrusive/list.hpp>
#include <vector>

#include "runtime/scheduler.h"

namespace pagestore {

struct RecentLatencies {
  // Of the answered requests. The upper bound of bucket i is 16 us * 2^(i / 4).
  std::vector<uint32_t> bucket_counts;
  uint64_t max_pending_us = 0;  // The age of the oldest request that has no answer yet.

  void add_latencies(const RecentLatencies& other);
  [[nodiscard]] uint64_t count_requests() const;
  // Returns the upper bound of the quantile's bucket, or 0 without requests.
  [[nodiscard]] Duration compute_quantile(double fraction) const;
};

// Counts the requests of the current and the previous interval of kInterval. It has no timer.
class LatencyMeter {
 public:
  static constexpr Duration kInterval = 5s;

  // Measures one request from its construction to its destruction. It may outlive the meter.
  class Observer : public boost::intrusive::list_base_hook<
                       boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    explicit Observer(LatencyMeter& meter);
    Observer(const Observer&) = delete;
    ~Observer();

   private:
    friend LatencyMeter;

    LatencyMeter& meter_;
    TimePoint start_time_;
  };

  explicit LatencyMeter(Scheduler& scheduler) : scheduler_(scheduler) {}

  [[nodiscard]] RecentLatencies get_latencies() const;
  // Returns true if get_latencies has neither answered nor pending requests.
  [[nodiscard]] bool is_idle() const;

 private:
  void add_latency(TimePoint start_time);
  [[nodiscard]] int64_t get_interval_age() const;

  Scheduler& scheduler_;
  int64_t interval_number_ = INT32_MIN;  // Of current_.
  RecentLatencies current_;
  RecentLatencies previous_;
  // Oldest first.
  boost::intrusive::list<Observer, boost::intrusive::constant_time_size<false>> observers_;
};

}  // namespace pagestore
