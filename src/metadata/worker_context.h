#pragma once

#include <string>

#include "metadata/metadata_store.h"
#include "net/rpc.h"
#include "object_store/object_store.h"
#include "protocol/route.h"

namespace pagestore {

class HistoryGuard;

// One start of one node, as registered in etcd.
struct NodeIdentity {
  std::string name;
  uint64_t incarnation = 0;  // Higher at each start.
  std::string disk_uuid;     // Created with the data directory.
  uint32_t worker_count = 0;
  uint64_t record_revision = 0;  // Of this start's node record; 0 if it is unknown.
  std::string cluster_uuid;
  std::string store_identity_name;  // See store_identity.h. Empty if the cluster has none yet.
  std::string encoded_record;       // This start's node record.
};

// What the host, a process or the simulator, gives to one worker of a node. It outlives the worker.
struct WorkerContext {
  Runtime& runtime;
  RpcEndpoint& endpoint;  // Already listening.
  MetadataStore& metadata_store;
  ObjectStore& object_store;
  NodeIdentity node;
  uint32_t worker_index = 0;
  std::string data_directory;             // This worker's own; it exists.
  HistoryGuard* history_guard = nullptr;  // metadata_store; null in tests of one component.

  [[nodiscard]] bool is_at(const WorkerLocation& location) const {
    return location.node_name == node.name && location.worker_index == worker_index;
  }
};

}  // namespace pagestore
