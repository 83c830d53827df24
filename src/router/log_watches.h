#pragma once

#include <absl/container/flat_hash_map.h>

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
  LogWatches(LogSource& source, TailLimits limits) : source_(source), limits_(limits) {}

  // Replaces the shard's watch on channel, if the result is kShort.
  TailLength add_watch(const WatchLogsRequest::Item& item, const RpcChannelPtr& channel);
  // Notifies and removes the watches whose tails have become long or have left the journal.
  void check_tails(DatabaseId database_id);
  void remove_database(DatabaseId database_id) { watches_.erase(database_id); }

 private:
  struct Watch {
    ShardId shard_id = ShardId::kNone;
    LogPosition position;
    RpcChannelPtr channel;
  };

  [[nodiscard]] TailLength measure_tail(DatabaseId database_id, const LogPosition& position) const;

  LogSource& source_;
  const TailLimits limits_;
  absl::flat_hash_map<DatabaseId, std::vector<Watch>> watches_;
};

}  // namespace pagestore
