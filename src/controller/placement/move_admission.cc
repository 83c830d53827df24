#include "controller/placement/move_admission.h"

namespace pagestore {
namespace {

constexpr double kMinRelievedShare = 0.25;

// Of the servers that are up.
struct RoleLoad {
  double busy_worker_count = 0;
  double congested_worker_count = 0;  // Weighted by the utilization of their links.
  double worker_count = 0;
};

RoleLoad measure_capacity(const TermContext& context, NodeRole role) {
  RoleLoad capacity;
  for (const CatalogServer* server : context.catalog.get_servers(role)) {
    const NodeRecord& node = server->record.node;
    if (!context.monitor.is_up(node.name)) continue;
    const auto worker_count = static_cast<double>(node.worker_addresses.size());
    capacity.busy_worker_count += worker_count * context.monitor.get_utilization(node.name);
    capacity.congested_worker_count +=
        worker_count * context.monitor.get_link_utilization(node.name);
    capacity.worker_count += worker_count;
  }
  return capacity;
}

}  // namespace

bool MoveAdmission::admits_server(const std::string& node_name) const {
  return !repairs_.has_active_backlog() &&
         context_.monitor.get_utilization(node_name) <= kMaxUtilization &&
         context_.monitor.get_link_utilization(node_name) <= kMaxUtilization;
}

bool MoveAdmission::admits_replica_source(const std::string& node_name, double load) const {
  if (admits_server(node_name)) return true;
  double server_load = 0;
  const NodeRecord& node = context_.catalog.find_server(node_name)->record.node;
  for (uint32_t index = 0; index < node.worker_addresses.size(); ++index) {
    server_load += context_.monitor.get_load({node_name, index});
  }
  return !repairs_.has_active_backlog() &&
         context_.monitor.get_utilization(node_name) <= kMaxUtilization &&
         load >= kMinRelievedShare * server_load;
}

bool MoveAdmission::admits_role(NodeRole role) const {
  const RoleLoad capacity = measure_capacity(context_, role);
  return !repairs_.has_active_backlog() &&
         std::max(capacity.busy_worker_count, capacity.congested_worker_count) <=
             kMaxUtilization * capacity.worker_count;
}

}  // namespace pagestore
