#pragma once

#include "metadata/records.h"
#include "net/rpc.h"
#include "protocol/admin_messages.h"

namespace pagestore {

struct ControllerState {
  std::string name;
  Address address;
  Result<GetControllerStatusRequest::Response> status;
};

// Returns the controller that holds the term in etcd, if it says that it is active, and otherwise
// kUnavailable.
Task<Result<GetControllerStatusRequest::Response>> find_active_controller(MetadataStore& store,
                                                                          RpcEndpoint& endpoint);

// Asks every controller that has ever registered.
Task<Result<std::vector<ControllerState>>> list_controllers(MetadataStore& store,
                                                            RpcEndpoint& endpoint);

}  // namespace pagestore
