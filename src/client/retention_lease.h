// Keeps the history that a reader at the end of the log still needs.
#pragma once

#include <functional>

#include "client/client.h"

namespace pagestore {

constexpr Duration kRetentionLeaseDuration = 1min;

using LeaseRequester = std::function<Task<Status>(Lsn lsn, Duration duration)>;

[[nodiscard]] LeaseRequester make_lease_requester(Client& client, const Database& database,
                                                  std::string holder);

struct RetentionNeeds {
  std::function<Lsn()> get_end_lsn;
  // Returns the lowest LSN that the reader needs, at most max_lsn. It needs no lower one later.
  std::function<Lsn(Lsn max_lsn)> select_lsn;
  LeaseRequester request_lease;
  bool can_lag = false;  // The log can be ahead of get_end_lsn.
};

// Runs until it is cancelled. A reader that needs only the end of the log holds no lease, because
// retention never passes that.
Task<> hold_retention_lease(Scheduler& scheduler, RetentionNeeds needs);

}  // namespace pagestore
