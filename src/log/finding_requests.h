// A replica's part in findings and read leases.
#pragma once

#include "log/replica.h"
#include "protocol/read_lease_messages.h"

namespace pagestore {

// Returns kInvalidArgument unless every shard can apply finding.
Status validate_finding(const LogFinding& finding);
// Returns true if finding has a version at or below lsn. No version has LSN 0.
[[nodiscard]] bool has_failure_through(const LogFinding& finding, Lsn lsn);

// replica may be null.
[[nodiscard]] ReadLeaseRequest::Reply make_lease_reply(const Replica* replica);

// Implements ReadFindingRequest.
Task<Result<ReadFindingRequest::Response>> read_finding(ReplicaPtr replica, LogPosition position);

}  // namespace pagestore
