#pragma once

#include "shard/hosted_database.h"

namespace pagestore {

// For a read that the route's validation does not admit. Returns check_readable_at once the
// validation is not pending. Until then it waits for a new route, at most until deadline, unless
// the log shows that no validation will admit lsn.
Task<Status> wait_until_readable(HostedDatabase& database, Lsn lsn, TimePoint deadline);

}  // namespace pagestore
