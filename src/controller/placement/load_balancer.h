#pragma once

#include <set>

#include "controller/placement/hot_stripe_policy.h"
#include "controller/placement/move_admission.h"
#include "controller/placement/shard_migrator.h"
#include "controller/resharding/partition_policy.h"
#include "controller/resharding/split_coordinator.h"

namespace pagestore {

// Splits hot and oversized shards, and migrates shards off overloaded workers.
//
// It does not oscillate: an operation for load must leave its target below the source's present
// load, a worker takes part in one operation at a time and is then measured anew, and a shard that
// has moved does not move again for ten minutes.
class LoadBalancer {
 public:
  LoadBalancer(const TermContext& context, const MoveAdmission& admission, LoadTracker& loads,
               HotStripePolicy& hot_stripes, SplitCoordinator& splits, ShardMigrator& migrator,
               const PartitionPolicy& partitions);

 private:
  struct Operation {
    ShardKey key;
    WorkerId source;
    WorkerId target;
    const char* reason = "";
    std::optional<StripeHash> cut_hash;  // Absent for a migration.
  };
  using WorkerFilter = absl::FunctionRef<bool(const WorkerId&)>;

  Task<> run_policy();
  void examine_shards();
  Task<> examine_hot_shard(ShardKey key);
  Task<Result<ShardStatus>> fetch_status(ShardKey key) const;
  void split_shard(ShardKey key, StripeHash cut_hash, bool is_for_load);
  void reduce_worker_load(const WorkerId& source);

  // Returns nullptr unless the shard is active and in no split or migration.
  [[nodiscard]] const ShardRecord* find_stable_shard(ShardKey key) const;
  [[nodiscard]] bool can_start_operation(const WorkerId& source) const;
  // Returns the worker of another server, in no operation, with the least committed load.
  [[nodiscard]] std::optional<WorkerId> choose_target(const WorkerId& source,
                                                      WorkerFilter is_allowed) const;
  Task<> run_operation(Operation operation);
  Task<Status> run_split(const Operation& operation);

  const TermContext& context_;
  const MoveAdmission& admission_;
  LoadTracker& loads_;
  HotStripePolicy& hot_stripes_;
  SplitCoordinator& splits_;
  ShardMigrator& migrator_;
  const PartitionPolicy& partitions_;
  std::set<ShardKey> examined_shards_;  // Those with a running examine_hot_shard.
  std::set<WorkerId> reserved_workers_;
  std::set<DatabaseId> splitting_database_ids_;
  // Until when a shard is exempt from another migration, or from another attempt to split.
  absl::btree_map<ShardKey, TimePoint> migration_cooldowns_;
  absl::btree_map<ShardKey, TimePoint> split_cooldowns_;
  TaskGroup operations_;
  TaskGroup tasks_;
};

}  // namespace pagestore
