#pragma once

#include <absl/container/node_hash_map.h>

#include "protocol/latency_messages.h"

namespace pagestore {

// The recent read latencies of the databases that one worker serves.
class ReadLatencies {
 public:
  explicit ReadLatencies(Scheduler& scheduler) : scheduler_(scheduler) {}

  [[nodiscard]] LatencyMeter::Observer observe_read(DatabaseId database_id) {
    // A pass after each doubling bounds the idle meters, at a constant amortized cost.
    if (meters_.size() >= max_meter_count_) [[unlikely]] {
      absl::erase_if(meters_, [](const auto& entry) { return entry.second.is_idle(); });
      max_meter_count_ = 2 * meters_.size() + kMinMeterCount;
    }
    return LatencyMeter::Observer(meters_.try_emplace(database_id, scheduler_).first->second);
  }

  [[nodiscard]] RecentLatencies get_latencies(DatabaseId database_id) const {
    const auto entry = meters_.find(database_id);
    return entry != meters_.end() ? entry->second.get_latencies() : RecentLatencies();
  }

 private:
  static constexpr size_t kMinMeterCount = 64;

  Scheduler& scheduler_;
  absl::node_hash_map<DatabaseId, LatencyMeter> meters_;
  size_t max_meter_count_ = kMinMeterCount;
};

}  // namespace pagestore
