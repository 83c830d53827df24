// The end of a database's log, for commands that only read pages.
#pragma once

#include "admin/admin_session.h"

namespace pagestore {

struct LogEnd {
  // As the function of snapshot_reader.h.
  [[nodiscard]] Result<Lsn> resolve_read_lsn(Lsn target_lsn) const;

  Lsn lsn;
  std::optional<LogStatus> status;  // If absent, lsn is only as far as a shard has replayed.
};

// Asks the log. While that has no leader, returns a replayed LSN at or above min_lsn, if there is
// one.
Task<Result<LogEnd>> find_log_end(AdminSession& session, Database& database, Lsn min_lsn);

}  // namespace pagestore
