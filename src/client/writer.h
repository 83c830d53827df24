#pragma once

#include "client/route_cache.h"
#include "protocol/log_messages.h"

namespace pagestore {

// The one writer of a database's log.
class Writer {
 public:
  // Returns the end of the log when the writer was opened.
  [[nodiscard]] const postgres::WalCursor& get_initial_cursor() const;

  // Sends content at once, behind the earlier appends, and resends it across leader changes.
  // Returns an LSN at or above its end once it is saved. After a failure, such as kFenced or
  // kInvalidWal, every later append fails too: open a new writer to learn the end of the log.
  // Returns kOverloaded, which is not such a failure, above kMaxUnacknowledgedBytes.
  Future<Result<Lsn>> append(AppendContent content);

  // Returns when fewer than max_bytes are unacknowledged, or the writer has failed.
  Task<> wait_for_capacity(size_t max_bytes = 16 * kMiB);

  static constexpr size_t kMaxUnacknowledgedBytes = 512 * kMiB;
};

}  // namespace pagestore
