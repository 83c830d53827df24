// Requests of operators and nodes to a controller. Types 70 to 99. A standby returns kNotLeader
// unless a request says otherwise.
#pragma once

#include "net/rpc.h"
#include "protocol/route.h"

namespace pagestore {

// Every controller answers this.
struct GetControllerStatusRequest {
  static constexpr uint16_t kType = 70;
  struct Response {
    std::string node_name;
    bool is_active = false;  // It holds the term and has recently written to etcd.
    uint64_t term = 0;
    Address http_address;
  };
};

// Returns the routes that name one worker, in pages that ascend by ID. A page with fewer than
// kPageRouteCount is the last. They include every change that etcd had committed when the request
// for the first page was sent.
struct GetWorkerRoutesRequest {
  static constexpr uint16_t kType = 71;
  static constexpr size_t kPageRouteCount = 512;
  using Response = std::vector<DatabaseRoute>;

  std::string node_name;
  uint32_t worker_index = 0;
  DatabaseId after_id = DatabaseId::kNone;
};

struct DatabaseSummary {
  DatabaseId database_id = DatabaseId::kNone;
  std::string name;
  uint32_t active_shard_count = 0;
  uint32_t stripe_size_pages = 0;
  uint64_t retention_seconds = 0;
  ValidationState validation_state = ValidationState::kPending;
};

constexpr uint32_t kMaxListedDatabaseCount = 4096;

// Returns the next databases in the order of their names; none at the end.
struct ListDatabasesRequest {
  static constexpr uint16_t kType = 72;
  using Response = std::vector<DatabaseSummary>;

  std::string after_name;
  std::string search_text;  // Part of the name, in any ASCII letter case.
  uint32_t max_count = kMaxListedDatabaseCount;
};

struct ServerSummary {
  std::string name;
  std::string role;
  std::string zone;
  Address address;  // Of worker 0.
  uint32_t worker_count = 0;
  uint64_t incarnation = 0;
  bool is_up = false;
  bool is_draining = false;
  bool is_lost = false;
  uint64_t replica_count = 0;  // Of logs or shards.
  uint64_t leader_count = 0;   // Logs that it leads, or shards of which it is the primary.
  std::vector<Address> worker_addresses;
  uint32_t version = 0;  // Of the program of its last start; 0 before kFirstRollingVersion.
};

struct ListServersRequest {
  static constexpr uint16_t kType = 73;
  using Response = std::vector<ServerSummary>;
};

enum class ServerAction : uint8_t {
  kDrain,
  kUndrain,
  kMarkLost,
  kRemove,  // For a stopped server without replicas.
  // The next two are not recorded, and return kTimeout until their condition holds.
  kHandOver,    // The server is about to stop, and leads nothing that has another replica.
  kAwaitReady,  // The server is up, and none of its logs is replacing a member.
  // As kMarkLost, but also if that leaves a log without a quorum.
  kForceMarkLost,
};

// Returns when the action is recorded; replicas move afterwards.
struct ChangeServerRequest {
  static constexpr uint16_t kType = 74;
  using Response = EmptyResponse;

  std::string node_name;
  ServerAction action = ServerAction::kDrain;
};

// Replaces the shard's replica on source_node_name, and returns when that replica is gone. A warm
// replica is replaced only on a draining server.
struct MigrateShardRequest {
  static constexpr uint16_t kType = 75;
  using Response = DatabaseRoute;

  DatabaseId database_id = DatabaseId::kNone;
  ShardId shard_id = ShardId::kNone;
  std::string source_node_name;
  std::string target_node_name;  // Empty lets the controller choose.
};

}  // namespace pagestore
