// A failed version can be served by several replicas, and by the shards before and after a split or
// merge, while only one of them may have the evidence.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "shard/hosted_database.h"
#include "shard/quarantine_messages.h"
#include "storage/shard_store.h"

namespace pagestore {

// Sends one replica's failures to all other replicas with their keys, and fetches those that a
// sealed shard has missed while it was down or cut off.
class QuarantineExchange {
 public:
  // store is the replica's current one.
  QuarantineExchange(const WorkerContext& worker, HostedDatabase& database, ShardId shard_id,
                     const std::shared_ptr<ShardStore>& store)
      : worker_(worker),
        database_(database),
        shard_id_(shard_id),
        store_(store),
        fetch_mutex_(worker.runtime, 1) {}

  // Repeats the store's failures until every replica has them and every primary has published them.
  void send_failures();
  // The same if the route has other recipients than the last time.
  void apply_route();

  // Precedes a sealed shard's read of pages. Gives the store the recent failures of the later
  // shards with those keys. Returns kUnavailable if one of them does not answer.
  Task<Status> fetch_failures(std::span<const PageKey> keys);

 private:
  struct Peer {
    ShardId shard_id = ShardId::kNone;
    Address address;
    bool is_primary = false;

    friend bool operator==(const Peer&, const Peer&) = default;
  };
  struct LaterShard {
    TimePoint expiry_time;  // Of its last response.
    // From its first response. A previous process can have failed these, and lost the result.
    absl::btree_set<PageKey> pending_keys;
  };

  // Returns the other replicas whose range overlaps that of this one.
  [[nodiscard]] std::vector<Peer> list_peers() const;
  Task<> run_deliveries();
  // Returns true if peer needs no repetition.
  Task<bool> deliver_failures(Peer peer);
  [[nodiscard]] std::vector<GetFailuresRequest> plan_fetches(std::span<const PageKey> keys) const;
  Task<Status> run_fetch(GetFailuresRequest request, TimePoint deadline);

  const WorkerContext& worker_;
  HostedDatabase& database_;
  const ShardId shard_id_;
  const std::shared_ptr<ShardStore>& store_;
  // Also has those that the store has released since, by a repair of its own layers.
  storage::Quarantine undelivered_failures_;
  std::vector<Peer> recipients_;
  bool needs_delivery_ = false;
  absl::btree_map<ShardId, LaterShard> later_shards_;
  Semaphore fetch_mutex_;
  TaskGroup tasks_;
};

}  // namespace pagestore
