// The message by which a client follows the end of a log.
#pragma once

#include "protocol/log_entry.h"
#include "runtime/scheduler.h"

namespace pagestore {

constexpr Duration kMaxLogWait = 250ms;

// Leader only. A ReadLogRequest that first waits until first_index is committed. After kMaxLogWait,
// an empty response confirms that no leader had committed it when the request arrived.
struct AwaitLogRequest {
  static constexpr uint16_t kType = 420;
  using Response = std::vector<LogEntry>;

  DatabaseId database_id = DatabaseId::kNone;
  uint64_t first_index = 0;
  uint64_t max_bytes = 0;
};

}  // namespace pagestore
