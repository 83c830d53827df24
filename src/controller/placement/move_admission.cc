#include "controller/placement/move_admission.h"

#include "base/metrics.h"

namespace pagestore {
namespace {

constexpr double kMinRelievedShare = 0.25;

// Of the servers that are up.
struct RoleCapacity {
  double busy_worker_count = 0;
  double congested_worker_count = 0;  // Weighted by the utilization of their links.
  double worker_count = 0;
  double largest_zone_worker_count = 0;
};

RoleCapacity measure_capacity(const TermContext& context, NodeRole role) {
  RoleCapacity capacity;
  std::map<std::string_view, double> worker_counts_by_zone;
  for (const CatalogServer* server : context.catalog.get_servers(role)) {
    const NodeRecord& node = server->record.node;
    if (!context.monitor.is_up(node.name)) continue;
    const auto worker_count = static_cast<double>(node.worker_addresses.size());
    capacity.busy_worker_count += worker_count * context.monitor.get_utilization(node.name);
    capacity.congested_worker_count +=
        worker_count * context.monitor.get_link_utilization(node.name);
    capacity.worker_count += worker_count;
    capacity.largest_zone_worker_count = std::max(capacity.largest_zone_worker_count,
                                                  worker_counts_by_zone[node.zone] += worker_count);
  }
  return capacity;
}

struct RoleGauges {
  explicit RoleGauges(NodeRole server_role)
      : role(server_role),
        present(get_gauge("controller_loop_utilization",
                          "Mean busy fraction of the event loops of the servers that are up",
                          {{"role", to_string(role)}})),
        after_zone_loss(get_gauge("controller_loop_utilization_after_zone_loss",
                                  "The same if the other zones did the work of the largest one",
                                  {{"role", to_string(role)}})) {}

  NodeRole role;
  Gauge& present;
  Gauge& after_zone_loss;
};

const std::array kGauges{RoleGauges(NodeRole::kLogServer), RoleGauges(NodeRole::kShardServer)};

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
  const RoleCapacity capacity = measure_capacity(context_, role);
  return !repairs_.has_active_backlog() &&
         std::max(capacity.busy_worker_count, capacity.congested_worker_count) <=
             kMaxUtilization * capacity.worker_count;
}

void MoveAdmission::update_gauges() const {
  for (const RoleGauges& gauges : kGauges) {
    const RoleCapacity capacity = measure_capacity(context_, gauges.role);
    const auto divide_work = [&](double worker_count) {
      return worker_count > 0 ? capacity.busy_worker_count / worker_count : 0;
    };
    gauges.present.Set(divide_work(capacity.worker_count));
    gauges.after_zone_loss.Set(
        divide_work(capacity.worker_count - capacity.largest_zone_worker_count));
  }
}

MoveAdmission::~MoveAdmission() {
  for (const RoleGauges& gauges : kGauges) {
    gauges.present.Set(0);
    gauges.after_zone_loss.Set(0);
  }
}

}  // namespace pagestore
