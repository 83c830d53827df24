#include "client/congestion_meter.h"

namespace pagestore {
namespace {

// Congestion is this delay in a quarter of the reads of two consecutive windows.
constexpr Duration kMinDelay = 2ms;
constexpr Duration kWindowDuration = 100ms;
constexpr uint32_t kMinSampleCount = 16;
constexpr Duration kHoldDuration = 1min;
// A message waits in its socket for at most the backlog of the loop that receives it. The backlog
// of a saturated loop grows without bound, and would hide any queue on the link.
constexpr Duration kMaxSocketWait = 20ms;

// Bounds a value from the wire.
Duration convert_microseconds(uint64_t count, Duration max_duration) {
  return static_cast<int64_t>(std::min<uint64_t>(count, max_duration / 1us)) * 1us;
}

}  // namespace

void CongestionMeter::record_reply(const ReadTiming& timing, Duration round_trip,
                                   Duration own_backlog, TimePoint now) {
  const Duration transit = round_trip - convert_microseconds(timing.handling_us, round_trip);
  const Duration server_backlog = convert_microseconds(timing.backlog_us, round_trip);
  const Duration socket_wait = std::min(server_backlog + own_backlog, kMaxSocketWait);
  const bool is_link_delayed =
      baseline_.measure_queueing_delay(transit, now) - socket_wait >= kMinDelay;
  link_.add_sample(is_link_delayed, now);
  link_or_loop_.add_sample(is_link_delayed || server_backlog >= kMinDelay, now);
}

void CongestionMeter::record_overload(TimePoint now) {
  link_or_loop_.end_time = now + kHoldDuration;
}

void CongestionMeter::Detector::add_sample(bool is_delayed, TimePoint now) {
  if (now >= window_start_time + kWindowDuration) {
    const bool is_window_congested = sample_count >= kMinSampleCount &&
                                     4 * delayed_count >= sample_count &&
                                     now < window_start_time + 2 * kWindowDuration;
    if (std::exchange(was_window_congested, is_window_congested) && is_window_congested) {
      end_time = now + kHoldDuration;
    }
    window_start_time = now;
    sample_count = delayed_count = 0;
  }
  ++sample_count;
  delayed_count += is_delayed;
}

}  // namespace pagestore
