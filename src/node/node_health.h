#pragma once

#include "metadata/node_registration.h"
#include "net/rpc.h"

namespace pagestore {

// The checks of deploy/metrics.md. Each error says why the check fails.
struct NodeHealth {
  Status workers;       // Every worker has loaded its routes, and its disk works.
  Status recovery;      // Every log replica counts in its quorum.
  Status etcd;          // etcd accepts writes.
  Status leadership;    // This controller, or the one that it is the standby of, is active.
  Status object_store;  // The object store answers, and is the cluster's.

  [[nodiscard]] bool is_ready() const {
    return workers && recovery && etcd && leadership && object_store;
  }
};

// Returns within about 2 s. node must outlive the task. store_identity_name starts empty, and is
// kept between calls, so that the object store can be checked while etcd is unavailable.
Task<NodeHealth> check_node_health(Runtime& runtime, RpcEndpoint& endpoint, MetadataStore& store,
                                   const NodeRegistration& node, std::string& store_identity_name);

}  // namespace pagestore
