#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/stream_messages.h"

namespace pagestore {

// Knows on which channels reads wait for the live frames of one log. See journal/early-frames.md.
class StreamDemands {
 public:
  void record_demand(uint64_t channel_id, const StreamDemand& demand, TimePoint now) {
    ExpiryTimes& times = expiry_times_[channel_id];
    TimePoint& time = demand.has_proof ? times.with_proof : times.without_proof;
    time = std::max<TimePoint>(time, now + demand.duration_ms * 1ms);
    last_proof_expiry_time_ = std::max(last_proof_expiry_time_, times.with_proof);
  }
  void remove_channel(uint64_t channel_id) { expiry_times_.erase(channel_id); }

  [[nodiscard]] bool needs_frame(uint64_t channel_id, const StreamFrame& frame,
                                 TimePoint now) const {
    const ExpiryTimes times = get_expiry_times(channel_id);
    const bool only_confirms = frame.batches.empty() && frame.idle_shard_ids.empty();
    return now < times.without_proof || (now < times.with_proof && !only_confirms);
  }
  [[nodiscard]] bool needs_early_frames(uint64_t channel_id, TimePoint now) const {
    return now < get_expiry_times(channel_id).with_proof;
  }
  // Returns true if any channel may need them.
  [[nodiscard]] bool needs_early_frames(TimePoint now) const {
    return now < last_proof_expiry_time_;
  }

 private:
  struct ExpiryTimes {
    TimePoint without_proof;
    TimePoint with_proof;
  };

  [[nodiscard]] ExpiryTimes get_expiry_times(uint64_t channel_id) const {
    const auto entry = expiry_times_.find(channel_id);
    return entry != expiry_times_.end() ? entry->second : ExpiryTimes{};
  }

  absl::flat_hash_map<uint64_t, ExpiryTimes> expiry_times_;  // By channel ID.
  TimePoint last_proof_expiry_time_;
};

}  // namespace pagestore
