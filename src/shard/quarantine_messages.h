// Between the replicas of shards with overlapping ranges.
#pragma once

#include "net/rpc.h"
#include "protocol/route.h"
#include "storage/format/quarantine.h"

namespace pagestore {

// Quarantines failures at one replica. Returns kUnavailable if it is not attached at this worker.
struct AddFailuresRequest {
  static constexpr uint16_t kType = 331;
  struct Response {
    bool awaits_publication = false;  // The replica is a primary, and a restart would lose them.
  };

  DatabaseId database_id = DatabaseId::kNone;
  ShardId shard_id = ShardId::kNone;
  storage::Quarantine failures;
};

// To a shard's primary. Returns the failures that can affect keys in any directory, after
// ShardStore::verify_keys.
struct GetFailuresRequest {
  static constexpr uint16_t kType = 332;
  static constexpr Duration kTimeout = 1500ms;
  struct Response {
    storage::Quarantine failures;
  };

  DatabaseId database_id = DatabaseId::kNone;
  ShardId shard_id = ShardId::kNone;
  std::vector<PageKey> keys;
  Lsn lsn;  // Of the read.
};

}  // namespace pagestore
