#pragma once

#include "controller/placement/repair_queue.h"

namespace pagestore {

// Decides whether a move that no fault requires may start. Each one costs a replay or a copy of
// layers, so on busy servers, or during a failover, it would add to the overload that caused it.
// It uses the measured time of the event loops, because nominal loads omit the cost of messages,
// and the measured queues of the links.
class MoveAdmission {
 public:
  static constexpr double kMaxUtilization = 0.7;

  MoveAdmission(const TermContext& context, const RepairQueue& repairs)
      : context_(context), repairs_(repairs) {}
  ~MoveAdmission();

  // Returns true if the server may be a target, or the source of a move that does not relieve it.
  [[nodiscard]] bool admits_server(const std::string& node_name) const;
  // Returns true if the server may be the source of a replica that will share the given load. That
  // is the only relief for a link that the load fills.
  [[nodiscard]] bool admits_replica_source(const std::string& node_name, double load) const;
  // As admits_server, for the mean of the servers of role, among which Placer chooses a target
  // later.
  [[nodiscard]] bool admits_role(NodeRole role) const;

  // Reports the mean utilization of each role, now and after the loss of its largest zone.
  void update_gauges() const;

 private:
  const TermContext& context_;
  const RepairQueue& repairs_;
};

}  // namespace pagestore
