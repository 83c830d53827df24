#pragma once

#include "net/round_trip_baseline.h"
#include "protocol/shard_messages.h"

namespace pagestore {

// Tells from the replies of one shard server whether reads queue on the link to it, or at its event
// loops. See journal/link-priority.md.
class CongestionMeter {
 public:
  // own_backlog is that of the client's event loop.
  void record_reply(const ReadTiming& timing, Duration round_trip, Duration own_backlog,
                    TimePoint now);
  void record_overload(TimePoint now);

  // Both stay true for a minute, because the client's remedies remove their evidence.
  [[nodiscard]] bool is_link_congested(TimePoint now) const { return now < link_.end_time; }
  [[nodiscard]] bool is_congested(TimePoint now) const { return now < link_or_loop_.end_time; }

 private:
  struct Detector {
    void add_sample(bool is_delayed, TimePoint now);

    TimePoint window_start_time;
    uint32_t sample_count = 0;
    uint32_t delayed_count = 0;
    bool was_window_congested = false;
    TimePoint end_time = TimePoint::min();
  };

  RoundTripBaseline baseline_;
  Detector link_;
  Detector link_or_loop_;
};

}  // namespace pagestore
