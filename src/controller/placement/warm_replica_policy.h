#pragma once

#include "controller/placement/move_admission.h"

namespace pagestore {

// Sets ShardRecord::needs_warm_replica from the read rates that workers report, with the hysteresis
// of ControllerOptions. Keeps state only for shards that are, or recently were, busy.
class WarmReplicaPolicy {
 public:
  WarmReplicaPolicy(const TermContext& context, const MoveAdmission& admission);

  void record_activity(const DatabaseRecord& database, const ShardActivity& activity);
  // Takes over the warm replicas of an earlier controller, and those that children have inherited.
  void adopt_database(const DatabaseRecord& database);

 private:
  struct BusyShard {
    TimePoint busy_start_time;  // Of the present run of reports above the threshold.
    TimePoint last_busy_time;
    TimePoint last_used_time;  // Of a report above a quarter of the threshold.
  };

  Task<> run_policy();
  Future<Status> set_warm_replica(ShardKey key, bool is_needed) const;

  const TermContext& context_;
  const MoveAdmission& admission_;
  absl::btree_map<ShardKey, BusyShard> shards_;
  std::map<DatabaseId, TimePoint> busy_times_;  // When a shard last reached the threshold.
  TaskGroup tasks_;
};

}  // namespace pagestore
