#pragma once

#include "metadata/node_registration.h"
#include "net/rpc.h"

namespace pagestore {

// The checks of docs/monitoring.md. Each error says why the check fails.
struct NodeHealth {
  Status workers;     // Every worker has loaded its routes, and its disk works.
  Status recovery;    // Every log replica counts in its quorum.
  Status etcd;        // etcd answers a linearizable read.
  Status leadership;  // This controller, or the one that it is the standby of, is active.

  [[nodiscard]] bool is_ready() const { return workers && recovery && etcd && leadership; }
};

// Returns within about 2 s. node must outlive the task.
Task<NodeHealth> check_node_health(Runtime& runtime, RpcEndpoint& endpoint, MetadataStore& store,
                                   const NodeRegistration& node);

}  // namespace pagestore
