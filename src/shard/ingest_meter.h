#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/route.h"
#include "runtime/scheduler.h"

namespace pagestore {

// Measures the time that a worker's event loop spends on the live log of each database.
class IngestMeter {
 public:
  // Reads cannot slow the writers below this fraction of the loop. It covers only the insertion of
  // pieces: receiving them, their images and their redo take several times as long.
  static constexpr int kGuaranteedShareDivisor = 20;

  void add_duration(DatabaseId database_id, Duration duration, TimePoint now) {
    if (const Duration window = now - window_start_time_; window >= kWindowDuration) {
      is_above_share_ = current_.total_duration > window / kGuaranteedShareDivisor;
      std::swap(previous_, current_);
      current_.durations.clear();
      current_.total_duration = current_.max_duration = 0s;
      window_start_time_ = now;
    }
    current_.total_duration += duration;
    current_.max_duration =
        std::max(current_.max_duration, current_.durations[database_id] += duration);
  }

  // Returns true if ingest exceeded its share in the last window, and the database took at least
  // half as much as the busiest one.
  [[nodiscard]] bool exceeds_share(DatabaseId database_id) const {
    if (!is_above_share_) return false;
    const auto entry = previous_.durations.find(database_id);
    return entry != previous_.durations.end() && 2 * entry->second >= previous_.max_duration;
  }

 private:
  // Many iterations of a saturated loop, each of which can read a single stream.
  static constexpr Duration kWindowDuration = 100ms;

  struct Window {
    absl::flat_hash_map<DatabaseId, Duration> durations;
    Duration total_duration{};
    Duration max_duration{};
  };

  TimePoint window_start_time_;
  Window current_;
  Window previous_;
  bool is_above_share_ = false;
};

}  // namespace pagestore
