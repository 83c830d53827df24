#pragma once

#include "metadata/worker_context.h"
#include "protocol/route.h"

namespace pagestore {

// Succeeds only if route.name has belonged to route.database_id at some time during the call. A
// node's copy of a route can outlive the deletion of the database and the reuse of its name.
//
// Only etcd can tell: log servers that have missed the deletion can still form a quorum.
// Returns kNotLeader for a deleted database, and kUnavailable if etcd does not answer.
Task<Status> confirm_database_name(const WorkerContext& context, DatabaseRoute route);

}  // namespace pagestore
