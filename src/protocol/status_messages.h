// Read-only requests behind the admin API and the status page. The active controller answers types
// 90 to 99, and a worker of a shard server type 390.
#pragma once

#include "protocol/admin_messages.h"
#include "protocol/node_messages.h"

namespace pagestore {

struct ServerActivity {
  std::string name;
  uint32_t load_percent = 0;  // Of its busiest worker.
  uint64_t reads_per_second = 0;
  uint64_t ingested_bytes_per_second = 0;
};

struct SplitActivity {
  std::string database_name;
  ShardId parent_id = ShardId::kNone;
  ShardId left_id = ShardId::kNone;  // The right child has the next ID.
  bool is_running = true;
  std::optional<Lsn> cutover_lsn;  // Absent if it is running or was aborted.
  uint64_t unix_time_ms = 0;       // When this controller saw it start, or finish.
};

// Of the event loops of one role's servers; see ZoneCapacity.
struct RoleCapacity {
  std::string role;
  uint32_t utilization_percent = 0;
  uint32_t utilization_after_zone_loss_percent = 0;
  bool lacks_capacity_for_zone_loss = false;
};

struct ClusterActivity {
  uint64_t database_count = 0;
  uint64_t shard_count = 0;
  std::vector<ServerActivity> servers;  // The shard servers.
  std::vector<SplitActivity> splits;    // The running ones, then the latest of this term.
  Since<8, std::optional<uint64_t>> unavailable_database_count;  // See lacks_servers.
  Since<9, std::vector<RoleCapacity>> capacities;
};

struct GetClusterActivityRequest {
  static constexpr uint16_t kType = 90;
  using Response = ClusterActivity;
};

struct DatabaseActivity {
  DatabaseRoute route;
  // Of the shards in use: the reads of all replicas, and the ingest of one.
  std::vector<ShardActivity> shards;
  // The servers of all replicas of a shard, or of a majority of the log, are down.
  bool lacks_servers = false;
};

constexpr uint32_t kMaxActivityDatabaseCount = 128;

struct ListDatabaseActivityRequest {
  static constexpr uint16_t kType = 91;
  using Response = std::vector<DatabaseActivity>;

  ListDatabasesRequest listing;
  // Lists only databases that lack servers and then those in use, the busiest first, and ignores
  // listing.after_name.
  bool sorts_by_load = false;
  DatabaseId database_id = DatabaseId::kNone;  // If set, the only one; the rest is ignored.
  DatabaseId parent_id = DatabaseId::kNone;    // If set, selects its branches, by name.
};

struct QuarantineEntry {
  ShardId shard_id = ShardId::kNone;
  std::string keys;  // One key, or "FIRST to LAST".
  Lsn first_lsn;
  std::string cause;
  std::string database_name;
  ShardId logical_id = ShardId::kNone;  // Of the partition shard_id.
};

constexpr size_t kMaxListedQuarantineCount = 200;

// Covers the shards whose manifests are loaded.
struct ListQuarantineRequest {
  static constexpr uint16_t kType = 390;
  struct Response {
    uint64_t entry_count = 0;
    std::vector<QuarantineEntry> entries;  // At most kMaxListedQuarantineCount.
  };

  DatabaseId database_id = DatabaseId::kNone;  // kNone selects every database.
};

}  // namespace pagestore
