#include "log/replication/link_meter.h"

#include <algorithm>
#include <utility>

namespace pagestore {
namespace {

// A leader that neither compresses nor delegates sends up to 3 times as much; the rest is
// hysteresis.
constexpr double kReliefFactor = 5;
// LZ4 on one core would not keep up with a faster link.
constexpr double kMaxLimitedBytesPerSecond = 400e6;
// Lets the shortest round trip follow a change of the route.
constexpr Duration kRoundTripGrowthPerWindow = 20us;

}  // namespace

bool LinkMeter::add_exchange(const Exchange& exchange, bool is_relieved) {
  const Duration round_trip = exchange.reply_time - exchange.send_time - exchange.handling_duration;
  min_round_trip_ = std::clamp(round_trip, Duration::zero(), min_round_trip_);
  const TimePoint start_time = std::max(exchange.send_time, busy_end_time_);
  busy_end_time_ = std::max(start_time, exchange.send_time + round_trip - min_round_trip_);
  busy_duration_ += busy_end_time_ - start_time;
  byte_count_ += exchange.byte_count;
  handling_duration_ = exchange.handling_duration;

  if (!window_start_time_) window_start_time_ = exchange.reply_time;
  const Duration duration = exchange.reply_time - *window_start_time_;
  if (duration < options_.window_duration) return false;
  const bool is_limited = is_window_limited(duration, is_relieved);
  window_start_time_ = exchange.reply_time;
  bytes_per_second_ = static_cast<double>(byte_count_) / (duration / 1.0s);
  busy_duration_ = {};
  byte_count_ = 0;
  min_round_trip_ += kRoundTripGrowthPerWindow;
  return std::exchange(was_window_limited_, is_limited) && is_limited;
}

bool LinkMeter::is_window_limited(Duration duration, bool is_relieved) const {
  const double seconds = duration / 1.0s / (is_relieved ? kReliefFactor : 1);
  const double busy_seconds = busy_duration_ / 1.0s;
  const auto byte_count = static_cast<double>(byte_count_);
  return busy_seconds >= options_.min_busy_fraction * seconds &&
         byte_count >= options_.min_bytes_per_second * seconds &&
         byte_count <= kMaxLimitedBytesPerSecond * busy_seconds;
}

}  // namespace pagestore
