#pragma once

#include <deque>

#include "controller/health/zone_capacity.h"

namespace pagestore {

// Describes the catalog and the workers' last reports to operators. It changes nothing.
class StatusReporter {
 public:
  explicit StatusReporter(const TermContext& context) : context_(context) {}
  // Resets the gauges, which describe the cluster only on the active controller.
  ~StatusReporter();

  void on_database_change(const DatabaseRecord* previous, const DatabaseRecord& current);
  // Takes time in proportion to the number of servers.
  void update_gauges();

  [[nodiscard]] std::vector<DatabaseSummary> list_databases(
      const ListDatabasesRequest& request) const;
  [[nodiscard]] ClusterActivity get_cluster_activity() const;
  Result<std::vector<DatabaseActivity>> list_database_activity(
      const ListDatabaseActivityRequest& request) const;

 private:
  using ShardActivities = absl::btree_map<ShardKey, ShardActivity>;

  [[nodiscard]] uint64_t count_shards() const;
  [[nodiscard]] std::vector<WorkerId> list_shard_workers() const;
  [[nodiscard]] ShardActivities collect_shard_activities() const;
  [[nodiscard]] std::vector<DatabaseId> select_by_name(
      const ListDatabasesRequest& request, DatabaseId parent_id = DatabaseId::kNone) const;
  [[nodiscard]] bool lacks_servers(const DatabaseRecord& database) const;
  [[nodiscard]] std::set<DatabaseId> select_unavailable(size_t max_count) const;
  [[nodiscard]] std::vector<DatabaseId> select_by_load(const ListDatabasesRequest& request,
                                                       const ShardActivities& activities) const;

  const TermContext& context_;
  ZoneCapacity capacity_{context_};
  std::map<DatabaseId, SplitActivity> running_splits_;
  std::deque<std::pair<DatabaseId, SplitActivity>> finished_splits_;  // The latest first.
  int64_t extra_partition_count_ = 0;  // Placed partitions beyond one for each logical shard.
};

}  // namespace pagestore
