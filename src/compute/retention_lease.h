// Keeps the history that a compute still reads.
#pragma once

#include <functional>

#include "base/lsn.h"
#include "runtime/synchronization.h"

namespace pagestore::compute {

struct RetentionNeeds {
  std::function<Lsn()> get_end_lsn;
  // Returns the lowest LSN that the compute needs, at most max_lsn. It needs no lower one later.
  std::function<Lsn(Lsn max_lsn)> select_lsn;
  std::function<Task<Status>(Lsn lsn, Duration duration)> request_lease;
};

// Runs until it is cancelled. An idle compute without residuals holds no lease, because retention
// never passes the end of the log. If the lease is lost, a residual can become unreadable, which
// replaces the server.
Task<> hold_retention_lease(Scheduler& scheduler, RetentionNeeds needs);

}  // namespace pagestore::compute
