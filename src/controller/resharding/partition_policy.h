#pragma once

#include <set>

#include "controller/health/load_tracker.h"
#include "controller/resharding/merge_coordinator.h"
#include "controller/resharding/split_coordinator.h"

namespace pagestore {

// Divides busy and large shards into partitions, gives each partition its own worker, and rejoins
// cold partitions. It only records these operations; the coordinators and WorkerMover run them.
//
// It does not oscillate: two partitions rejoin at 40% of the load or size that divides one, and
// the delay of a rejoin grows with the number of earlier changes of the hash range.
class PartitionPolicy {
 public:
  PartitionPolicy(const TermContext& context, const LoadTracker& loads, SplitCoordinator& splits,
                  MergeCoordinator& merges);

  void on_database_change(const DatabaseRecord& current);
  // Returns true while a division may still relieve the logical shard, which then need not split.
  [[nodiscard]] bool expects_division(ShardKey key) const;

 private:
  struct Partition {
    ShardId id = ShardId::kNone;
    Load load;
    uint64_t stored_bytes = 0;  // 0 if it is idle.
  };
  struct ShardHistory {
    OverloadTimer division_timer;
    bool is_divisible = true;  // It has too few partitions, and no attempt has just failed.
    Duration cold_duration{};  // For which it has had two partitions that can rejoin.
    TimePoint settle_time;     // Until then, the reports can predate the last operation.
    TimePoint rejoin_time;     // Of the next attempt, at the earliest.

    void postpone_rejoin(TimePoint now) { rejoin_time = now + cold_duration / 8; }
  };

  // In the following, key has a logical ID.
  Task<> run_policy();
  void track_busy_shards();
  // Returns false if the shard needs no further examination.
  bool examine_shard(ShardKey key, ShardHistory& history);
  [[nodiscard]] bool is_stable(ShardKey key) const;
  [[nodiscard]] std::vector<Partition> measure_partitions(ShardKey key) const;
  [[nodiscard]] size_t get_max_partition_count(const DatabaseRecord& database,
                                               ShardId partition_id) const;
  // Returns the load or size as a multiple of that at which a partition divides.
  [[nodiscard]] double compute_demand(const Partition& partition) const;
  [[nodiscard]] Duration compute_rejoin_delay(const ShardMap& map, ShardId partition_id) const;
  // Returns the least loaded worker of the server that no partition of the shard uses.
  [[nodiscard]] std::optional<WorkerId> find_free_worker(const DatabaseRecord& database,
                                                         ShardId partition_id,
                                                         const std::string& node_name) const;
  // Records a move for each replica that shares its worker with another partition of the shard, and
  // if uses_loads, for one primary on an overloaded worker. Returns false if there is none.
  bool plan_moves(DatabaseRecord& database, ShardId logical_id, bool uses_loads) const;

  Task<> run_operation(DatabaseId database_id, const char* kind, Task<Status> operation);
  Task<Status> divide_partitions(ShardKey key, std::vector<Partition> partitions);
  // Returns the left child.
  Task<Result<ShardId>> divide_partition(ShardKey key, Partition partition);
  Task<Status> move_partitions(ShardKey key, bool uses_loads);
  Task<Status> rejoin_partitions(ShardKey key, ShardId left_id, ShardId right_id);

  const TermContext& context_;
  const LoadTracker& loads_;
  SplitCoordinator& splits_;
  MergeCoordinator& merges_;
  std::map<ShardKey, ShardHistory> shards_;  // The busy ones, and those with several partitions.
  std::set<DatabaseId> changing_ids_;        // With a running run_operation.
  TaskGroup tasks_;
};

}  // namespace pagestore
