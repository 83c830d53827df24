#pragma once

#include <array>

#include "protocol/stream_messages.h"

namespace pagestore {

// Chooses the StreamDemand of each read that is ahead of its replica. See journal/early-frames.md.
class DemandPolicy {
 public:
  static constexpr Duration kDuration = 1s;
  // Hedges are rare unless the primary is stalled, and a warm replica's frames are best batched.
  static constexpr Duration kHedgeDuration = 50ms;

  // Returns the duration to demand, if any. 0 only fetches the frames that the source has delayed.
  // proven_index is that of a commit that covers the read, if one is proven.
  std::optional<Duration> record_read(TimePoint now, std::optional<uint64_t> proven_index,
                                      bool is_hedge) {
    if (proven_index) {
      const uint64_t gap = *proven_index - std::exchange(last_proven_index_, *proven_index);
      mean_gap_ += (std::min(static_cast<double>(gap), 4 * kMaxPushedGap) - mean_gap_) / kGapCount;
      if (mean_gap_ > kMaxPushedGap) return 0s;
    }
    TimePoint& next_time = next_times_[proven_index ? 1 : 0];
    if (now < next_time) return std::nullopt;
    const Duration duration = is_hedge ? kHedgeDuration : kDuration;
    next_time = now + duration / 4;
    return duration;
  }

  // The earlier demands can have gone to another log replica.
  void record_new_stream() { next_times_ = {}; }

 private:
  // With more entries than this between two reads, a frame for each is not worth the round trip
  // that it saves.
  static constexpr double kMaxPushedGap = 16;
  static constexpr double kGapCount = 8;  // Over which mean_gap_ is averaged.

  std::array<TimePoint, 2> next_times_;  // By StreamDemand::has_proof.
  uint64_t last_proven_index_ = 0;
  double mean_gap_ = 0;
};

}  // namespace pagestore
