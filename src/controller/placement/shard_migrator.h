#pragma once

#include <set>

#include "controller/term_context.h"
#include "protocol/admin_messages.h"

namespace pagestore {

// Records the migration of the replica on source_name. target becomes the first secondary, unless
// it is absent or the primary.
void begin_migration(ShardRecord& shard, std::string source_name, std::optional<WorkerId> target);

// Moves shard replicas without interrupting reads: it adds the new replica, waits until that has
// caught up and is warm, promotes it, and removes the old one after a delay. A migration is
// recorded as ShardRecord::leaving_node_name, so any controller completes it. The migration of an
// active partition covers all partitions of its logical shard.
class ShardMigrator {
 public:
  explicit ShardMigrator(const TermContext& context);

  Task<Result<DatabaseRoute>> migrate_shard(MigrateShardRequest request);
  // The same, but waits for up to kMaxShardOperationTime.
  Task<Status> run_migration(MigrateShardRequest request);

  void on_database_change(const DatabaseRecord& current);
  // Starts to migrate the replicas of a draining shard server.
  void on_server_change(const ServerRecord& current);

 private:
  Result<const ShardRecord*> find_shard(DatabaseId database_id, ShardId shard_id) const;
  // With is_manual, a partition that has divided or rejoined stands for its logical shard, and the
  // shard no longer returns to its former primary.
  Task<Result<DatabaseRoute>> migrate_until(MigrateShardRequest request, TimePoint deadline,
                                            bool is_manual);
  Status record_migration(DatabaseRecord& database, const MigrateShardRequest& request) const;
  Status record_partition_migration(DatabaseRecord& database, ShardRecord& shard,
                                    const MigrateShardRequest& request) const;
  Task<> drive_migration(DatabaseId database_id, ShardId shard_id);
  Task<Status> replace_replica(DatabaseId database_id, ShardId shard_id, std::string source_name);
  // Waits for the first max_count replicas that are not on source_name.
  Task<Status> wait_for_successors(DatabaseId database_id, ShardId shard_id,
                                   std::string source_name, size_t max_count) const;
  Future<Status> update_shard(DatabaseId database_id, ShardId shard_id,
                              absl::AnyInvocable<void(ShardRecord&)> editor) const;
  // Migrates the primaries of degraded shard servers, unless the object store is down for all.
  Task<> drain_degraded_servers();
  [[nodiscard]] std::vector<MigrateShardRequest> list_degraded_primaries() const;
  // Returns the server to which the primary of request should move, or nullopt.
  [[nodiscard]] std::optional<std::string> choose_healthy_target(
      const MigrateShardRequest& request) const;
  Task<> drain_server(std::string node_name);
  Task<> drain_replica(MigrateShardRequest request, Semaphore::Permit permit);

  const TermContext& context_;
  std::set<std::pair<DatabaseId, ShardId>> running_migrations_;
  std::set<std::string> running_drains_;
  Semaphore drain_permits_{context_.runtime, context_.options.max_concurrent_drain_count};
  TaskGroup tasks_;
};

}  // namespace pagestore
