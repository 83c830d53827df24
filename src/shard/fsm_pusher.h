// The alternative to pulled FSM values: heap owners send every update to the owner of its FSM leaf.
// Enabled by PAGESTORE_PUSH_FSM=1. See journal/fsm-values.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "client/database.h"
#include "storage/shard_store.h"

namespace pagestore {

struct PushFsmUpdates {
  static constexpr uint16_t kType = 359;

  DatabaseId database_id = DatabaseId::kNone;
  ShardId source_id = ShardId::kNone;
  ShardId target_id = ShardId::kNone;
  FsmEventBatch batch;
};

// Both ends of the push for one replica.
class FsmPusher {
 public:
  FsmPusher(Runtime& runtime, RpcEndpoint& endpoint)
      : runtime_(runtime), endpoint_(endpoint), received_(runtime) {}

  // Sends the events of store to every active shard, also to those that only need the position.
  Task<> push_events(Database& database, ShardId shard_id, std::shared_ptr<ShardStore> store);
  void receive_events(const PushFsmUpdates& message);
  // Returns the last update of key in (after_lsn, lsn], or kNotFound if it has to be pulled.
  Task<Result<std::optional<FsmUpdate>>> find_update(const Database& database, PageKey key,
                                                     Lsn after_lsn, Lsn lsn, TimePoint deadline);

 private:
  // Has every event in (start_lsn, end_lsn].
  struct Source {
    Lsn start_lsn;
    Lsn end_lsn;
    size_t event_count = 0;
    absl::flat_hash_map<PageKey, std::vector<std::pair<Lsn, int16_t>>> events;
  };

  Runtime& runtime_;
  RpcEndpoint& endpoint_;
  std::map<ShardId, Source> sources_;
  Signal received_;
};

}  // namespace pagestore
