// Requests for a database's usage and limits, which the active controller answers.
#pragma once

#include "net/rpc.h"
#include "protocol/database_limits.h"
#include "protocol/route.h"

namespace pagestore {

struct DatabaseUsage {
  Lsn lsn;                     // The end of the log, at which logical_bytes was measured.
  uint64_t logical_bytes = 0;  // Of all relation forks.
  uint64_t stored_bytes = 0;   // Of its objects, without those that it has inherited.
  uint64_t log_bytes = 0;      // LogStatus::appended_bytes.
  uint64_t read_count = 0;     // Of pages and sizes, since the creation.
};

// Answers kTimeout while the measurement is running.
struct GetUsageRequest {
  static constexpr uint16_t kType = 83;
  using Response = DatabaseUsage;

  DatabaseId database_id = DatabaseId::kNone;
  uint64_t request_token = 0;  // Random. A repetition waits for the same measurement.
};

struct LimitStatus {
  DatabaseLimits limits;
  bool exceeds_size_limit = false;
};

struct GetLimitsRequest {
  static constexpr uint16_t kType = 84;
  using Response = LimitStatus;

  DatabaseId database_id = DatabaseId::kNone;
};

// The fields are those of DatabaseLimits. An absent one keeps its value.
struct SetLimitsRequest {
  static constexpr uint16_t kType = 85;
  using Response = LimitStatus;

  DatabaseId database_id = DatabaseId::kNone;
  std::optional<uint64_t> max_log_bytes_per_second;
  std::optional<uint64_t> max_logical_bytes;
  std::optional<uint64_t> max_lease_seconds;
};

}  // namespace pagestore
