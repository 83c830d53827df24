#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <memory>

#include "shard/shard_replica.h"

namespace pagestore {

// The shard replicas of one worker. Attaches and stops them to match the routes.
class ShardReplicaTable {
 public:
  using ReplicaPtr = std::shared_ptr<ShardReplica>;
  using ReplicaKey = std::pair<DatabaseId, ShardId>;

  explicit ShardReplicaTable(const ReplicaContext& context);

  void apply_route(DatabaseRoute route);
  void remove_database(DatabaseId database_id);

  // Return nullptr if there is none.
  [[nodiscard]] ShardReplica* find_replica(DatabaseId database_id, ShardId shard_id) const;
  [[nodiscard]] HostedDatabase* find_database(DatabaseId database_id) const;
  [[nodiscard]] const HostedDatabase* find_database(const std::string& name) const;
  // Returns the IDs in ascending order.
  [[nodiscard]] std::vector<DatabaseId> list_database_ids() const;
  // Returns kUnavailable if the shard is not attached.
  Result<ReplicaPtr> get_replica(DatabaseId database_id, ShardId shard_id) const;
  [[nodiscard]] const absl::btree_map<ReplicaKey, ReplicaPtr>& get_replicas() const {
    return replicas_;
  }

 private:
  [[nodiscard]] bool is_placed_here(const DatabaseRoute& route, ShardId shard_id) const;
  [[nodiscard]] std::vector<ShardId> get_unattached_shard_ids(DatabaseId database_id) const;
  // Stops the replicas that route does not place here; all of them if it is null.
  void update_replicas(DatabaseId database_id, const DatabaseRoute* route);
  Task<> attach_replicas(DatabaseId database_id);

  const ReplicaContext& context_;
  absl::flat_hash_map<DatabaseId, std::shared_ptr<HostedDatabase>> databases_;
  absl::flat_hash_map<std::string, DatabaseId> database_ids_by_name_;
  // Of the databases that have left this worker, so that a delayed route cannot bring one back.
  absl::flat_hash_map<DatabaseId, uint64_t> final_revisions_;
  absl::btree_map<ReplicaKey, ReplicaPtr> replicas_;
  absl::flat_hash_set<DatabaseId> attaching_database_ids_;
  Semaphore attach_permits_;
  TaskGroup tasks_;
};

}  // namespace pagestore
