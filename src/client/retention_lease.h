// Keeps the history that a reader at the end of the log still needs.
#pragma once

#include <functional>

#include "client/client.h"
#include "protocol/retention_messages.h"

namespace pagestore {

constexpr Duration kRetentionLeaseDuration = 1min;

// Leases the lowest retained LSN from min_lsn to max_lsn for kRetentionLeaseDuration, and returns
// it. Returns kLsnTooOld if retention has passed max_lsn. The log keeps the whole WAL segment of a
// leased LSN, so a reader of WAL does not round its position down.
Task<Result<Lsn>> take_retention_lease(Client& client, DatabaseId database_id, std::string holder,
                                       Lsn min_lsn, Lsn max_lsn);

// Calls take_retention_lease without a max_lsn.
using LeaseRequester = std::function<Task<Result<Lsn>>(Lsn min_lsn)>;

[[nodiscard]] LeaseRequester make_lease_requester(Client& client, const Database& database,
                                                  std::string holder);

struct RetentionNeeds {
  std::function<Lsn()> get_end_lsn;
  // Returns the lowest LSN that the reader needs, at most max_lsn. It needs no lower one later.
  std::function<Lsn(Lsn max_lsn)> select_lsn;
  LeaseRequester request_lease;
  bool can_lag = false;  // The log can be ahead of get_end_lsn.
  // Receives the LSN of a lease that is above the selected one. May be empty.
  std::function<void(Lsn retention_lsn)> on_expired_history;
};

// Runs until it is cancelled. A reader that needs only the end of the log holds no lease, because
// retention never passes that.
Task<> hold_retention_lease(Scheduler& scheduler, RetentionNeeds needs);

}  // namespace pagestore
