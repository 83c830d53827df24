#include "controller/health/zone_capacity.h"

#include <cmath>

#include "base/metrics.h"

namespace pagestore {
namespace {

struct RoleGauges {
  explicit RoleGauges(NodeRole role)
      : present(get_gauge("controller_loop_utilization",
                          "Mean busy fraction of the event loops of the servers that are up",
                          {{"role", to_string(role)}})),
        after_loss(get_gauge("controller_loop_utilization_after_zone_loss",
                             "The same if the other zones did the work of the largest one",
                             {{"role", to_string(role)}})) {}

  Gauge& present;
  Gauge& after_loss;
};

const RoleGauges kLogGauges(NodeRole::kLogServer);
const RoleGauges kShardGauges(NodeRole::kShardServer);

uint32_t to_percent(double fraction) { return static_cast<uint32_t>(std::lround(100 * fraction)); }

}  // namespace

ZoneCapacity::~ZoneCapacity() {
  for (Role& role : roles_) role = {role.role};
  update_gauges();
}

void ZoneCapacity::sample_servers() {
  for (Role& role : roles_) {
    double busy_count = 0;
    double worker_count = 0;
    double largest_zone_count = 0;
    std::map<std::string_view, double> worker_counts_by_zone;
    for (const CatalogServer* server : context_.catalog.get_servers(role.role)) {
      const NodeRecord& node = server->record.node;
      if (!context_.monitor.is_up(node.name)) continue;
      const auto count = static_cast<double>(node.worker_addresses.size());
      busy_count += count * context_.monitor.get_utilization(node.name);
      worker_count += count;
      largest_zone_count = std::max(largest_zone_count, worker_counts_by_zone[node.zone] += count);
    }
    const auto divide_work = [&](double count) { return count > 0 ? busy_count / count : 0; };
    role.utilization = divide_work(worker_count);
    role.utilization_after_loss = divide_work(worker_count - largest_zone_count);
    if (role.utilization_after_loss <= kMaxUtilizationAfterLoss) {
      role.excess_start_time.reset();
    } else if (!role.excess_start_time) {
      role.excess_start_time = context_.runtime.get_time();
    }
  }
  update_gauges();
}

void ZoneCapacity::update_gauges() const {
  for (const Role& role : roles_) {
    const RoleGauges& gauges = role.role == NodeRole::kLogServer ? kLogGauges : kShardGauges;
    gauges.present.Set(role.utilization);
    gauges.after_loss.Set(role.utilization_after_loss);
  }
}

std::vector<RoleCapacity> ZoneCapacity::list_roles() const {
  std::vector<RoleCapacity> capacities;
  for (const Role& role : roles_) {
    const std::optional<TimePoint>& start_time = role.excess_start_time;
    capacities.push_back(
        {to_string(role.role), to_percent(role.utilization),
         to_percent(role.utilization_after_loss),
         start_time && context_.runtime.get_time() - *start_time >= kMinExcessDuration});
  }
  return capacities;
}

}  // namespace pagestore
