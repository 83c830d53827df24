// Why a database is slow. Both requests need version 9, and answer from memory: they open no log or
// shard, and wait for no other server.
#pragma once

#include "net/rpc.h"
#include "protocol/latency_meter.h"
#include "protocol/route.h"
#include "protocol/writer_throttle.h"

namespace pagestore {

struct WriterActivity {
  // A commit that takes this long is slow, even if no limit has delayed it.
  static constexpr Duration kSlowCommitDuration = 1s;

  DatabaseId database_id = DatabaseId::kNone;
  std::string database_name;
  RecentLatencies commits;  // With the delay of the rate limit.
  WriterThrottle throttle;  // With the ID of the logical shard.
  uint64_t max_log_bytes_per_second = 0;
  bool exceeds_size_limit = false;

  [[nodiscard]] bool is_slowed() const {
    return throttle.cause != ThrottleCause::kNone ||
           commits.compute_quantile(0.99) >= kSlowCommitDuration ||
           commits.max_pending_us >= kSlowCommitDuration / 1us;
  }
};

// To a log worker, about the logs that it leads.
struct ListWriterActivityRequest {
  static constexpr uint16_t kType = 143;
  static constexpr size_t kMaxListedCount = 100;
  struct Response {
    std::vector<WriterActivity> writers;
    uint64_t writer_count = 0;  // Includes those beyond kMaxListedCount.
  };

  DatabaseId database_id = DatabaseId::kNone;  // kNone selects all writers that are slowed.
};

// To a shard worker, about all its replicas of the database.
struct GetReadLatenciesRequest {
  static constexpr uint16_t kType = 347;
  using Response = RecentLatencies;

  DatabaseId database_id = DatabaseId::kNone;
};

}  // namespace pagestore
