#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "log/log_source.h"
#include "protocol/stream_messages.h"

namespace pagestore {

// The largest tail that a closed shard replays when it opens. Each entry can cost a disk read.
struct TailLimits {
  uint64_t max_entry_count = 32;
  uint64_t max_bytes = 192 * kKiB;  // Every shard of the database reads all of it.
};

// The watches of shards on the log replicas of one worker; see WatchLogsRequest.
class LogWatches {
 public:
  LogWatches(Scheduler& scheduler, LogSource& source, TailLimits limits)
      : scheduler_(scheduler), source_(source), limits_(limits) {}

  // Replaces the shard's watch on channel, if the result is kShort.
  TailLength add_watch(const WatchLogsRequest::Item& item, const RpcChannelPtr& channel);
  // Notifies and removes the watches whose tails have become long.
  void on_commit(DatabaseId database_id);
  // As in LogObserver. The tails that start at or below index become kExpiring.
  uint64_t prepare_trim(DatabaseId database_id, uint64_t index);
  void remove_database(DatabaseId database_id) {
    watches_.erase(database_id);
    pinned_logs_.erase(database_id);
  }

 private:
  struct Watch {
    ShardId shard_id = ShardId::kNone;
    LogPosition position;
    RpcChannelPtr channel;
  };

  // The published index of a shard that has no watch, and is expected to flush or to report again.
  struct Pin {
    uint64_t index = 0;
    TimePoint expiry_time;
    RpcChannelPtr channel;  // Set if the shard needs a notice when its tail expires.
  };
  struct PinnedLog {
    uint64_t expiring_index = 0;  // The highest argument of prepare_trim.
    std::map<ShardId, Pin> pins;  // Ordered, so that notices are deterministic.
  };

  void add_pin(DatabaseId database_id, ShardId shard_id, uint64_t index,
               RpcChannelPtr channel = nullptr);
  // Returns true if an active shard has neither a watch nor a pin, as after a change of the leader.
  [[nodiscard]] bool has_unreported_shard(DatabaseId database_id, const ShardMap& map) const;
  // Returns the lowest index whose tail is within limits_.
  [[nodiscard]] uint64_t find_short_tail_start(DatabaseId database_id, uint64_t commit_index) const;
  [[nodiscard]] TailLength measure_tail(DatabaseId database_id, const LogPosition& position) const;

  Scheduler& scheduler_;
  LogSource& source_;
  const TailLimits limits_;
  absl::flat_hash_map<DatabaseId, std::vector<Watch>> watches_;
  absl::flat_hash_map<DatabaseId, PinnedLog> pinned_logs_;
};

}  // namespace pagestore
