#pragma once

#include "metadata/records.h"
#include "net/rpc.h"

namespace pagestore {

struct NodeProbe {
  uint64_t incarnation = 0;  // Of a log or shard server.
  uint64_t recovering_log_count = 0;
  bool is_active_controller = false;
};

// Succeeds if every worker answers under this name, has loaded its routes, and is healthy.
Task<Result<NodeProbe>> probe_node(RpcEndpoint& endpoint, NodeRole role, std::string name,
                                   std::vector<Address> worker_addresses, Duration timeout);

}  // namespace pagestore
