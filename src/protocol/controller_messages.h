// Requests that the active controller answers; a standby returns kNotLeader. Types 50 to 99.
#pragma once

#include <optional>

#include "net/rpc.h"
#include "protocol/route.h"

namespace pagestore {

constexpr uint64_t kDefaultRetentionSeconds = 24 * 3600;

// How long a controller waits for an operation before it answers kTimeout. The operation continues,
// and the client repeats its request.
constexpr Duration kMaxHandlerWait = 1s;
constexpr Duration kControllerAttemptTimeout = 2500ms;
// How long a client waits for a split or a migration.
constexpr Duration kMaxShardOperationTime = 30min;

// Returns when the log has a leader and the shards are attached.
struct CreateDatabaseRequest {
  static constexpr uint16_t kType = 50;
  using Response = DatabaseRoute;

  uint64_t request_token = 0;  // Random. A repetition succeeds instead of kAlreadyExists.
  std::string name;
  uint32_t shard_count = 0;
  uint32_t stripe_size_pages = kDefaultStripeSizePages;
  uint64_t retention_seconds = kDefaultRetentionSeconds;
  // The log starts with an unfinished import. It refuses WAL until a writer has appended an
  // ImportEnd, and the shards refuse reads until the database is validated.
  bool starts_with_import = false;
  // Creates nothing, and does not wait: returns what request_token has created, or kNotFound.
  bool is_lookup = false;
  Since<9, SourceState> source;  // Of the import.
};

// Shard servers also answer this, from their copy, for the databases that they host; otherwise
// they return kNotLeader. Only the controller returns kNotFound. Without database_id, the answer
// is confirmed; see confirm_database_name.
struct GetRouteRequest {
  static constexpr uint16_t kType = 51;
  static constexpr Duration kMaxWait = 1s;
  using Response = DatabaseRoute;

  std::string name;
  // If set, a database with another ID is not found, and controllers also accept a former name.
  DatabaseId database_id = DatabaseId::kNone;
  // While the route has this revision, a controller's answer waits for up to kMaxWait.
  uint64_t known_revision = 0;
};

// Returns true if a request by name may act on the database with this ID and that name.
[[nodiscard]] bool accepts_database_id(const auto& request, DatabaseId id) {
  return request.database_id == DatabaseId::kNone || request.database_id == id;
}

// Returns when the split has finished.
struct SplitShardRequest {
  static constexpr uint16_t kType = 52;
  struct Response {
    Lsn cutover_lsn;
    ShardId left_id = ShardId::kNone;
    ShardId right_id = ShardId::kNone;
    DatabaseRoute route;
  };

  uint64_t request_token = 0;  // Random. A repetition waits for, or reports, the same split.
  std::string name;
  ShardId shard_id = ShardId::kNone;
  std::optional<StripeHash> cut_hash;  // Default: the load median, or the middle of the range.
  DatabaseId database_id = DatabaseId::kNone;  // As in GetRouteRequest.
};

// Succeeds if the database does not exist.
struct DeleteDatabaseRequest {
  static constexpr uint16_t kType = 53;
  using Response = EmptyResponse;

  DatabaseId database_id = DatabaseId::kNone;
};

}  // namespace pagestore
