#pragma once

#include "metadata/worker_context.h"
#include "protocol/route.h"

namespace pagestore {

// Succeeds only if route.name has belonged to route.database_id at some time during the call. A
// node's copy of a route can outlive the deletion of the database and the reuse of its name.
//
// Asks etcd and, if that does not answer, the log's leader, which needs a quorum to answer. The
// controller reuses a name only when the former log can no longer have one.
// Returns kNotLeader for a deleted database, and kUnavailable if neither answers.
Task<Status> confirm_database_name(const WorkerContext& context, DatabaseRoute route);

}  // namespace pagestore
