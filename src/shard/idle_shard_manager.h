#pragma once

#include <absl/container/btree_set.h>

#include "shard/replica_table.h"

namespace pagestore {

// Closes the replicas that are idle, and opens a closed one when its log has grown.
//
// The log's leader decides both (WatchLogsRequest). A replica whose tail is short closes without a
// flush and replays that tail when it opens; any other flushes first. A closed primary also
// flushes, once, when its tail has left the journal, so that opening it needs no archive object.
class IdleShardManager {
 public:
  // A replica of up to 16 MiB is idle after idle_timeout without a request or a log entry. Larger
  // ones have more to lose from the caches, and get up to 16 times as long.
  IdleShardManager(const ReplicaContext& context, ShardReplicaTable& replicas,
                   Duration idle_timeout);

  // Asks the leader about the shard's tail, soon.
  void queue_watch(const ShardReplicaTable::ReplicaKey& key);
  // The log server at address has dropped this worker's watches.
  void on_channel_closed(const Address& address);

 private:
  using ReplicaKey = ShardReplicaTable::ReplicaKey;

  Task<> run_sweeps();
  [[nodiscard]] bool is_idle(ShardReplica& replica) const;
  [[nodiscard]] const Address* find_leader_address(DatabaseId database_id) const;
  Task<> send_watches(Address address);
  WatchLogsRequest take_request(const Address& address);
  void apply_tail_length(const WatchLogsRequest::Item& item, TailLength length);
  Task<> flush_replica(ShardReplicaTable::ReplicaPtr replica);
  Task<> flush_expiring_tail(ReplicaKey key);
  // For a replica that this class has opened. Waits briefly until it can close.
  void queue_replay(const ReplicaKey& key);
  Task<> replay_tails(DatabaseId database_id);
  Task<> wait_for_catch_up(ReplicaKey key, TimePoint deadline);
  Task<> close_unused_replica(ReplicaKey key, const ShardReplicaTable::ReplicaPtr& replica);

  const ReplicaContext& context_;
  ShardReplicaTable& replicas_;
  const Duration idle_timeout_;
  // By leader. An entry exists while its send_watches runs.
  std::map<Address, absl::btree_set<ReplicaKey>> queued_keys_;
  absl::btree_set<Address> watching_addresses_;  // Of the leaders that may hold watches.
  bool has_closed_replica_ = false;              // Since the caches were last swept.
  absl::btree_set<ReplicaKey> expiring_keys_;    // Each has a running flush_expiring_tail.
  Semaphore flush_permits_;
  Semaphore replay_permits_;
  absl::btree_map<DatabaseId, absl::btree_set<ShardId>> queued_replays_;
  TaskGroup tasks_;
};

}  // namespace pagestore
