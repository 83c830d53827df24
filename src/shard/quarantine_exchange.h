// A failed version can be served by several replicas, and by the shards before and after a split or
// merge, while only one of them may have the evidence.
#pragma once

#include "runtime/position_waiters.h"
#include "shard/hosted_database.h"
#include "shard/quarantine_messages.h"
#include "storage/shard_store.h"

namespace pagestore {

// Returns true if an earlier shard with keys of shard_id is still placed.
[[nodiscard]] bool has_earlier_shard(const DatabaseRoute& route, ShardId shard_id);

// Sends one replica's failures to all other replicas with their keys, and fetches those that a
// sealed shard has missed while it was down or cut off.
class QuarantineExchange {
 public:
  // store is the replica's current one.
  QuarantineExchange(const WorkerContext& worker, HostedDatabase& database, ShardId shard_id,
                     const std::shared_ptr<ShardStore>& store)
      : worker_(worker), database_(database), shard_id_(shard_id), store_(store) {}

  // Repeats the store's failures until every replica has them and every primary has published them.
  void send_failures();
  // The same if the route has other recipients than the last time.
  void apply_route();
  // Precedes the refusal of a failed page, after which a client asks the other replicas. Waits up
  // to 500 ms until each of them has been sent the present failures.
  Task<> wait_for_delivery();

  // Precedes a sealed shard's read of pages. Gives the store the current failures of the later
  // shards with those keys. Returns kUnavailable if one of them does not answer.
  Task<Status> fetch_failures(std::span<const PageKey> keys, Lsn lsn);
  // The same for a secondary that lags, with the failures of its primary.
  Task<Status> fetch_primary_failures(std::span<const PageKey> keys, Lsn lsn);

 private:
  struct Peer {
    ShardId shard_id = ShardId::kNone;
    Address address;
    bool is_primary = false;

    friend bool operator==(const Peer&, const Peer&) = default;
  };

  // Returns the other replicas whose range overlaps that of this one, or has one of fsm_failures_.
  [[nodiscard]] std::vector<Peer> list_peers() const;
  Task<> run_deliveries();
  // Returns true if peer needs no repetition.
  Task<bool> deliver_failures(Peer peer);
  [[nodiscard]] std::vector<GetFailuresRequest> plan_fetches(std::span<const PageKey> keys,
                                                             Lsn lsn) const;
  Task<Status> run_fetch(GetFailuresRequest request);

  const WorkerContext& worker_;
  HostedDatabase& database_;
  const ShardId shard_id_;
  const std::shared_ptr<ShardStore>& store_;
  // Also has those that the store has released since, by a repair of its own layers.
  storage::Quarantine undelivered_failures_;
  storage::Quarantine fsm_failures_;  // The FSM leaves that derive from those.
  std::vector<Peer> recipients_;
  bool needs_delivery_ = false;
  uint64_t send_count_ = 0;            // Calls of send_failures.
  uint64_t attempted_send_count_ = 0;  // Those that a complete round of deliveries has followed.
  PositionWaiters<uint64_t> delivery_waiters_{worker_.runtime};
  TaskGroup tasks_;
};

}  // namespace pagestore
