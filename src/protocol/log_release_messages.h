#pragma once

#include "protocol/log_messages.h"

namespace pagestore {

// From a controller that removes the archive objects below first_index itself. Leader only.
struct SetFirstLogIndexRequest {
  static constexpr uint16_t kType = 370;
  using Response = uint64_t;  // The committed first index, which can be higher.

  DatabaseId database_id = DatabaseId::kNone;
  uint64_t first_index = 0;
};

// The part of an ancestor's log that a release or a deletion removes.
struct ReleasedHistory {
  Lsn log_start_lsn;  // The ancestor's own branch point, or 0.
  Lsn first_lsn;      // At least log_start_lsn.
  Lsn last_lsn;
};

// Deletes the log entries from first_index, which is the log's first, up to before end_index. For a
// descendant of the log's database, that is the one entry which stands for its inherited history.
struct LogRelease {
  uint64_t first_index = 0;
  uint64_t end_index = 0;
  uint64_t attempt_id = 0;  // Not 0. A read-back counts only for the attempt that requested it.
  // A hint for a descendant, which otherwise reads every layer that starts in inherited history.
  Since<8, std::optional<ReleasedHistory>> inherited_history;
};

// From the controller to a primary. Reads back the layers that the log can reproduce before the
// release, but not after it. Fails while one of them awaits its repair.
struct ReadBackLayersRequest {
  static constexpr uint16_t kType = 376;
  static constexpr Duration kMaxWait = std::chrono::seconds(1);
  using Response = bool;  // False if the reads continue after kMaxWait.

  DatabaseId database_id = DatabaseId::kNone;
  ShardId shard_id = ShardId::kNone;
  LogRelease release;
};

}  // namespace pagestore
