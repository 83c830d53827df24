#pragma once

#include <set>

#include "controller/health/load_tracker.h"
#include "controller/resharding/merge_coordinator.h"

namespace pagestore {

// Undoes automatic splits for load: merges the two shards at such a cut once they are cold.
//
// It does not oscillate: together they must have had less than a quarter of a hot shard's load for
// cold_shard_delay, and must store less than a quarter of max_shard_bytes.
class ColdShardPolicy {
 public:
  ColdShardPolicy(const TermContext& context, const LoadTracker& loads, MergeCoordinator& merges);

  void on_database_change(const DatabaseRecord& current);

 private:
  using Cut = std::pair<DatabaseId, StripeHash>;

  Task<> run_policy();
  // Returns the request that would remove cut, if that is still a cut for load.
  [[nodiscard]] std::optional<MergeShardsRequest> make_request(const Cut& cut) const;
  [[nodiscard]] bool is_cold(const MergeShardsRequest& request) const;
  Task<> run_merge(MergeShardsRequest request);
  // Returns kConflict if the shards are too large, or have quarantined keys.
  Task<Status> check_manifests(const MergeShardsRequest& request) const;

  const TermContext& context_;
  const LoadTracker& loads_;
  MergeCoordinator& merges_;
  std::map<Cut, TimePoint> cold_start_times_;
  std::set<DatabaseId> merging_ids_;
  TaskGroup tasks_;
};

}  // namespace pagestore
