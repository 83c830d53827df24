#pragma once

#include <optional>

#include "log/log_options.h"

namespace pagestore {

// Tells from the replies of one peer whether the network limits replication to it. The link counts
// as busy while a request is in transit for longer than the shortest round trip, whichever traffic
// delays it. The peer's own handling time, which includes its disk, does not count.
class LinkMeter {
 public:
  struct Exchange {
    size_t byte_count = 0;
    TimePoint send_time;
    TimePoint reply_time;
    Duration handling_duration{};
  };

  explicit LinkMeter(const LinkLimitOptions& options) : options_(options) {}

  // Returns true if exchange completes a second consecutive window in which the link is the limit.
  // is_relieved means that the worker already sends less because of an earlier such result.
  [[nodiscard]] bool add_exchange(const Exchange& exchange, bool is_relieved);
  // Returns the rate of the last complete window.
  [[nodiscard]] double get_bytes_per_second() const { return bytes_per_second_; }
  // Returns the duration that the last exchange would have had on an idle link.
  [[nodiscard]] Duration get_idle_round_trip() const {
    return min_round_trip_ + handling_duration_;
  }

 private:
  [[nodiscard]] bool is_window_limited(Duration duration, bool is_relieved) const;

  const LinkLimitOptions& options_;
  Duration min_round_trip_ = 1h;
  Duration handling_duration_{};
  double bytes_per_second_ = 0;
  TimePoint busy_end_time_;
  std::optional<TimePoint> window_start_time_;
  Duration busy_duration_{};
  size_t byte_count_ = 0;
  bool was_window_limited_ = false;
};

}  // namespace pagestore
