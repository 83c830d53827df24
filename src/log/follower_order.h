#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "protocol/writer_messages.h"

namespace pagestore {

// The start times of each database's WAL followers, on this worker's clock.
class FollowerOrder {
 public:
  // Returns true if another follower has started later, and has not become silent.
  bool record_follower(const AnnounceFollowerRequest& request, TimePoint now) {
    const TimePoint start_time =
        now - std::chrono::milliseconds(std::min(request.uptime_ms, kMaxUptimeMs));
    std::vector<Start>& starts = starts_[request.database_id];
    auto start = std::ranges::find(starts, request.follower_id, &Start::follower_id);
    if (start == starts.end()) start = starts.insert(start, {request.follower_id, start_time});
    // The delay of a request makes the start seem later.
    start->time = std::min(start->time, start_time);
    start->announcement_time = now;
    std::ranges::sort(starts, std::greater(), &Start::time);
    const uint64_t latest_id = std::ranges::find_if(starts, [&](const Start& other) {
                                 return now - other.announcement_time < kSilenceTimeout;
                               })->follower_id;
    if (starts.size() > kMaxFollowerCount) starts.pop_back();
    return latest_id != request.follower_id;
  }
  void remove_database(DatabaseId database_id) { starts_.erase(database_id); }

 private:
  struct Start {
    uint64_t follower_id = 0;
    TimePoint time;
    TimePoint announcement_time;
  };

  static constexpr Duration kSilenceTimeout = 10s;
  static constexpr size_t kMaxFollowerCount = 8;
  static constexpr uint64_t kMaxUptimeMs = uint64_t{1} << 40;  // Fits in a Duration.

  absl::flat_hash_map<DatabaseId, std::vector<Start>> starts_;  // The latest first.
};

}  // namespace pagestore
