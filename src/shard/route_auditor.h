#pragma once

#include "shard/replica_table.h"

namespace pagestore {

// A controller sends routes only to the workers that they name. So if one fails before it has told
// a worker of its removal from a database, the next one never does. This task polls the
// controller's term, and after each change compares the routes of replicas with etcd, at a limited
// rate. It never returns.
Task<> audit_routes(const WorkerContext& context, ShardReplicaTable& replicas);

}  // namespace pagestore
