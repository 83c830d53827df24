#pragma once

#include "controller/term_context.h"
#include "protocol/status_messages.h"

namespace pagestore {

// Measures for each role whether the other zones could do the work of the largest one. It uses the
// event loops of the servers that are up, and maintains the gauges of that.
class ZoneCapacity {
 public:
  // As in the alert PagestoreNoCapacityForZoneLoss. The rest of a loop is for the failover itself.
  static constexpr double kMaxUtilizationAfterLoss = 0.7;
  // A shorter excess is a burst.
  static constexpr Duration kMinExcessDuration = 1min;

  explicit ZoneCapacity(const TermContext& context) : context_(context) {}
  ~ZoneCapacity();

  void sample_servers();
  [[nodiscard]] std::vector<RoleCapacity> list_roles() const;

 private:
  struct Role {
    NodeRole role;
    double utilization = 0;
    double utilization_after_loss = 0;  // 0 with a single zone.
    std::optional<TimePoint> excess_start_time;
  };

  void update_gauges() const;

  const TermContext& context_;
  std::array<Role, 2> roles_{Role{NodeRole::kLogServer}, Role{NodeRole::kShardServer}};
};

}  // namespace pagestore
