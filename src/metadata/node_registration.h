#pragma once

#include <functional>

#include "metadata/records.h"
#include "metadata/worker_context.h"

namespace pagestore {

constexpr uint32_t kMaxWorkerCount = 256;

struct NodeRegistration {
  std::string name;
  NodeRole role = NodeRole::kController;
  std::string zone;
  std::string data_directory;
  std::vector<Address> worker_addresses;
  // Must be the cluster's; see store_identity.h. Null in tests of one component.
  ObjectStore* object_store = nullptr;
  // Returns true if the process of an earlier registration answers in the cluster with this UUID.
  // Null in simulations.
  std::function<Task<bool>(NodeRecord, std::string)> is_node_running;
};

// Names of nodes and zones have 1 to 63 characters of [A-Za-z0-9._-]. kind is for the message.
Status validate_identifier(std::string_view kind, std::string_view name);

// Returns WorkerContext::data_directory for one worker of a node.
[[nodiscard]] std::string get_worker_directory(const std::string& data_directory,
                                               uint32_t worker_index);

// Returns the worker count recorded in data_directory, or nothing if the directory is new.
Task<Result<std::optional<uint32_t>>> load_worker_count(Disk& disk, std::string data_directory);

[[nodiscard]] Failure make_duplicate_name_error(const NodeRecord& owner);

// Registers one start of a node with a new incarnation, and creates the workers' directories. The
// first start stores the name, the role, the worker count, the cluster's UUID and a new disk UUID
// in data_directory; a later start that contradicts them gets kInvalidArgument, and one beside
// a running node of its name kAlreadyExists. Retries until etcd is available, and for a new name
// also the object store, so the caller bounds the wait by cancellation.
Task<Result<NodeIdentity>> register_node(Runtime& runtime, MetadataStore& store,
                                         NodeRegistration registration);

// Restores the registration of this running controller whenever `node remove` has deleted it,
// because the controller did not answer. Never returns.
Task<> maintain_controller_registration(WorkerContext& context);

}  // namespace pagestore
