#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <memory>

#include "base/fifo_set.h"
#include "protocol/node_messages.h"
#include "shard/shard_replica.h"

namespace pagestore {

// The shard replicas of one worker. Attaches and stops them to match the routes.
//
// An attached shard is open, as a ShardReplica, or closed, as nothing but its manifest pointer.
class ShardReplicaTable {
 public:
  using ReplicaPtr = std::shared_ptr<ShardReplica>;
  using ReplicaKey = std::pair<DatabaseId, ShardId>;

  using WatchHandler = absl::AnyInvocable<void(const ReplicaKey&)>;

  explicit ShardReplicaTable(const ReplicaContext& context);
  ~ShardReplicaTable();

  // handler is called for a closed shard that the present leader of its log does not watch.
  void set_watch_handler(WatchHandler handler) { request_watch_ = std::move(handler); }

  void apply_route(DatabaseRoute route);
  void remove_database(DatabaseId database_id);
  // Removes the databases that had left this worker by the inventory's revision.
  void apply_inventory(const RouteInventory& inventory);

  // Return nullptr if there is none.
  [[nodiscard]] ShardReplica* find_open_replica(DatabaseId database_id, ShardId shard_id) const;
  [[nodiscard]] const ManifestPointer* find_pointer(const ReplicaKey& key) const;
  // These two decode a packed route. The result is valid until the caller next suspends.
  [[nodiscard]] HostedDatabase* find_database(DatabaseId database_id);
  [[nodiscard]] const HostedDatabase* find_database(const std::string& name);
  // Opens a closed replica, without I/O. Returns kUnavailable if the shard is not attached.
  Result<ReplicaPtr> get_replica(DatabaseId database_id, ShardId shard_id);
  // The replica is open, and ShardReplica::can_close.
  void close_replica(const ReplicaKey& key);
  // Replaces up to max_count databases without an open replica by their encoded routes, which take
  // a third of the memory. Returns true if it should be called again.
  bool pack_idle_routes(size_t max_count);
  // Returns the first attached shard above key.
  [[nodiscard]] std::optional<ReplicaKey> find_next_key(const ReplicaKey& key) const;
  [[nodiscard]] const absl::btree_map<ReplicaKey, ReplicaPtr>& get_open_replicas() const {
    return replicas_;
  }
  [[nodiscard]] const absl::btree_map<ReplicaKey, ManifestPointer>& get_closed_shards() const {
    return closed_shards_;
  }
  // Returns true while a shard that is placed here waits for its manifest pointer.
  [[nodiscard]] bool is_attaching() const { return tasks_.get_task_count() > 0; }
  [[nodiscard]] Scheduler& get_scheduler() const { return context_.worker.runtime; }

 private:
  void remove_name(const DatabaseRoute& route);
  struct PackedRoute {
    uint64_t revision = 0;
    Buffer bytes;
  };

  [[nodiscard]] bool is_placed_here(const DatabaseRoute& route, ShardId shard_id) const;
  [[nodiscard]] std::vector<ShardId> get_unattached_shard_ids(DatabaseId database_id);
  // Stops the replicas that route does not place here; all of them if it is null.
  void update_replicas(DatabaseId database_id, const DatabaseRoute* route);
  void update_closed_shards(DatabaseId database_id, bool has_new_leader, bool has_new_retention);
  const ReplicaPtr& open_replica(const ReplicaKey& key, ManifestPointer pointer);
  // Returns false if a shard remains unattached.
  Task<bool> try_attach(DatabaseId database_id);
  void start_attach(DatabaseId database_id);
  Task<> run_attaches();
  void update_gauges();

  const ReplicaContext& context_;
  absl::flat_hash_map<DatabaseId, std::shared_ptr<HostedDatabase>> databases_;
  absl::btree_map<DatabaseId, PackedRoute> packed_routes_;  // Of those not in databases_.
  absl::flat_hash_map<std::string, DatabaseId> database_ids_by_name_;
  // Of the databases that have left this worker, so that a delayed route cannot bring one back.
  absl::flat_hash_map<DatabaseId, uint64_t> final_revisions_;
  absl::btree_map<ReplicaKey, ReplicaPtr> replicas_;
  absl::btree_map<ReplicaKey, ManifestPointer> closed_shards_;
  WatchHandler request_watch_;
  // The databases that wait for an attach; those that a request needs go first.
  FifoSet<DatabaseId> queued_ids_;
  FifoSet<DatabaseId> urgent_ids_;
  size_t reported_open_count_ = 0;
  size_t reported_closed_count_ = 0;
  TaskGroup tasks_;
};

// Returns true if the pointer names a manifest, and the replica knows no stored layer.
[[nodiscard]] inline bool lacks_manifest(const ShardReplica& replica) {
  const ShardStore& store = *replica.get_store();
  return store.get_stored_bytes() == 0 && !store.get_pointer().object_name.empty();
}

[[nodiscard]] inline bool lacks_stored_layers(const ShardReplica& replica) {
  return lacks_manifest(replica) || replica.get_store()->is_first_fetch_stalled();
}

// Returns ShardStatus::stored_bytes. The controller moves a degraded primary that reports 0.
[[nodiscard]] inline uint64_t get_reported_stored_bytes(const ShardReplica& replica,
                                                        bool is_degraded) {
  return is_degraded && lacks_stored_layers(replica) ? 0 : replica.get_store()->get_stored_bytes();
}

}  // namespace pagestore
