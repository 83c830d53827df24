#include "admin/controller_directory.h"

namespace pagestore {
namespace {

constexpr Duration kStatusTimeout = 500ms;

}  // namespace

Task<Result<GetControllerStatusRequest::Response>> find_active_controller(MetadataStore& store,
                                                                          RpcEndpoint& endpoint) {
  CO_ASSIGN_OR_RETURN(const auto term, co_await load_record<TermRecord>(store, kTermKey));
  const std::string& name = term.record.node_name;
  CO_ASSIGN_OR_RETURN(const auto node,
                      co_await load_record<NodeRecord>(store, make_node_key(name)));
  if (!node.record.worker_addresses.empty()) {
    auto status = co_await endpoint.call(node.record.worker_addresses.front(),
                                         GetControllerStatusRequest{}, kStatusTimeout);
    if (status && status->is_active && status->node_name == name) co_return status;
  }
  co_return make_error(ErrorCode::kUnavailable, "no controller is active");
}

Task<Result<std::vector<ControllerState>>> list_controllers(MetadataStore& store,
                                                            RpcEndpoint& endpoint) {
  CO_ASSIGN_OR_RETURN(const auto nodes, co_await load_records<NodeRecord>(store, kNodePrefix));
  std::vector<ControllerState> controllers;
  std::vector<Future<Result<GetControllerStatusRequest::Response>>> statuses;
  for (const auto& [node, revision] : nodes) {
    if (node.role != NodeRole::kController || node.worker_addresses.empty()) continue;
    const Address& address = node.worker_addresses.front();
    controllers.push_back({node.name, address});
    statuses.push_back(endpoint.call(address, GetControllerStatusRequest{}, kStatusTimeout));
  }
  for (size_t index = 0; index < statuses.size(); ++index) {
    controllers[index].status = co_await statuses[index];
  }
  co_return controllers;
}

}  // namespace pagestore
