// Requests from the controller to each worker of a log or shard server. Types 1 to 49.
#pragma once

#include "net/rpc.h"
#include "protocol/route.h"

namespace pagestore {

// The databases whose routes name one worker, as of an etcd revision.
struct RouteInventory {
  uint64_t revision = 0;
  std::vector<DatabaseId> database_ids;  // Ascending.
};

// The controller sends a route to every worker that it names, or that an earlier route named. A
// worker ignores a route that is not newer than the one that it has.
struct UpdateRoutesRequest {
  static constexpr uint16_t kType = 1;
  using Response = EmptyResponse;

  std::vector<DatabaseRoute> routes;
  std::vector<DatabaseId> deleted_database_ids;
  // Sent to each worker once in a term, because an earlier controller may have failed before
  // it told the worker of a removal.
  std::optional<RouteInventory> inventory;
};

struct LogActivity {
  DatabaseId database_id = DatabaseId::kNone;
  uint64_t epoch = 0;
  Lsn commit_lsn;
  // The appointed leader cannot lead this epoch, or cannot reach a majority.
  bool needs_new_leader = false;
  // The committed membership equals LogPlacement::members.
  bool has_desired_members = false;
  uint64_t map_version = 0;
  uint64_t route_revision = 0;  // Of the route that has_desired_members refers to.
};

struct ShardActivity {
  DatabaseId database_id = DatabaseId::kNone;
  ShardId shard_id = ShardId::kNone;
  uint32_t reads_per_second = 0;
  uint64_t ingested_bytes_per_second = 0;
  uint64_t stored_bytes = 0;  // As in ShardStatus.
  bool is_starting = false;   // A secondary that has not caught up since it was attached.
  bool has_published = false;
  uint64_t read_count = 0;  // In the sampled interval.
};

// Answered once the worker has loaded its routes. Idle logs and shards are not listed.
struct PingRequest {
  static constexpr uint16_t kType = 2;
  static constexpr Duration kMinOutageDuration = 600ms;
  struct Response {
    std::string node_name;
    uint64_t incarnation = 0;
    // False while the worker's disk is full or failing, or a shard worker cannot reach etcd or the
    // object store.
    bool is_healthy = true;
    // Logs that this worker is appointed to lead and whose activity changed in the last few
    // seconds, or that need a new leader or have leaving members.
    std::vector<LogActivity> logs;
    std::vector<ShardActivity> shards;
    uint64_t recovering_log_count = 0;  // Replicas that count in no quorum yet.
    // The log workers that this shard worker has not reached for kMinOutageDuration.
    std::vector<Address> unreachable_log_addresses;
    uint64_t journal_lag_ms = 0;  // The age of a log worker's oldest unsynced record.
    // Identifies the sample in `shards`. Ascends from 0 in each incarnation.
    uint64_t sample_number = 0;
    // The part of the last second in which the worker's event loop was busy.
    Since<9, uint32_t> loop_utilization_percent;
  };

  bool counts_recovering_logs = false;
  // The response omits `shards` if it has this sample_number.
  Since<9, uint64_t> known_sample_number;
};

// Reads a node's clocks. Also sent to controllers. See node/time_exchange.h.
struct ExchangeTimeRequest {
  static constexpr uint16_t kType = 4;
  struct Response {
    std::string node_name;
    uint64_t incarnation = 0;
    uint64_t boot_seconds = 0;
    uint64_t unix_seconds = 0;
  };

  Response previous_reading;          // Ignored unless it is from the receiving process.
  uint64_t cluster_unix_seconds = 0;  // At the time of previous_reading.
};

}  // namespace pagestore
