// Where the parts of a database run. The controller decides it and etcd stores it.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/lsn.h"
#include "base/since.h"
#include "protocol/import_state.h"
#include "protocol/validation.h"
#include "runtime/network.h"
#include "sharding/shard_map.h"

namespace pagestore {

// Never reused, even for a database of the same name.
enum class DatabaseId : uint64_t { kNone = 0 };
[[nodiscard]] inline std::string to_string(DatabaseId id) {
  return std::to_string(static_cast<uint64_t>(id));
}

// One worker thread of a node. Each worker listens on its own address.
struct WorkerLocation {
  std::string node_name;
  uint32_t worker_index = 0;
  Address address;

  friend bool operator==(const WorkerLocation&, const WorkerLocation&) = default;
};

struct LogMember {
  WorkerLocation location;
  // The UUID of the node's disk when it was made a member.
  std::string disk_uuid;
  // The node has returned with another disk, or an operator has said that this one is gone.
  bool is_disk_lost = false;

  friend bool operator==(const LogMember&, const LogMember&) = default;
};

struct LogPlacement {
  // Increases with each appointment. An epoch has one leader: one worker in one incarnation of one
  // node. A node whose disk has changed can be listed with several workers.
  uint64_t epoch = 0;
  std::string leader_name;
  uint32_t leader_worker_index = 0;
  uint64_t leader_incarnation = 0;
  // The desired voters. The log holds the actual membership, which the leader moves towards this.
  std::vector<LogMember> members;
  // Former members that may still be voters according to the log.
  std::vector<LogMember> leaving_members;
  // The log has committed its first entries, so no leader may start it empty. The controller sets
  // this before it reports the creation, and does not replace members until then.
  bool is_created = false;

  [[nodiscard]] bool is_leader(const WorkerLocation& location) const {
    return location.node_name == leader_name && location.worker_index == leader_worker_index;
  }
};

struct ShardPlacement {
  ShardId shard_id = ShardId::kNone;
  // Each replica ingests and answers. The first is the primary, which also publishes manifests.
  std::vector<WorkerLocation> replicas;
  // Set if the shard is hot on one stripe, which no split divides. Clients then spread their reads
  // over all replicas.
  std::optional<StripeHash> hot_stripe_hash;
  Since<9, std::vector<std::string>> zones;  // Of each replica. Empty if there is only one.
};

struct DatabaseRoute {
  DatabaseId database_id = DatabaseId::kNone;
  uint64_t revision = 0;  // An etcd revision. The route with the higher one is newer.
  std::string name;
  ShardMap map;  // A committed map; the log may hold a newer one.
  LogPlacement log;
  // A shard is listed once it can start: a split child after it has its first manifest pointer.
  std::vector<ShardPlacement> shards;
  // Reads below this LSN are refused, and the history below it may be dropped.
  Lsn retention_lsn;
  // The next retention_lsn, always the end of a log entry. See ManifestPointer::prepared_lsn.
  Lsn retention_target_lsn;
  // The etcd revision of the database's record alone; 0 if it is unknown.
  uint64_t record_revision = 0;
  Validation validation;
  // Both are set in a branch. The parent may have been deleted.
  DatabaseId parent_id = DatabaseId::kNone;
  Lsn branch_lsn;
  uint64_t max_log_bytes_per_second = 0;  // The rate to which the leader slows writers; 0 is none.
  bool exceeds_size_limit = false;
  Since<9, ImportState> import_state;

  // Orders routes also across a recovery of the metadata, which raises epochs and lowers revisions.
  using Version = std::pair<uint64_t, uint64_t>;
  [[nodiscard]] Version get_version() const { return {log.epoch, revision}; }

  // Return nullptr if there is none.
  [[nodiscard]] const ShardPlacement* find_placement(ShardId shard_id) const {
    for (const ShardPlacement& placement : shards) {
      if (placement.shard_id == shard_id) return &placement;
    }
    return nullptr;
  }
  [[nodiscard]] const LogMember* find_log_leader() const {
    for (const auto* members : {&log.members, &log.leaving_members}) {
      for (const LogMember& member : *members) {
        if (log.is_leader(member.location)) return &member;
      }
    }
    return nullptr;
  }
  [[nodiscard]] const LogMember* find_log_member(const std::string& node_name) const {
    for (const auto* members : {&log.members, &log.leaving_members}) {
      for (const LogMember& member : *members) {
        if (member.location.node_name == node_name) return &member;
      }
    }
    return nullptr;
  }
};

}  // namespace pagestore

PAGESTORE_FORMAT_WITH_TO_STRING(pagestore::DatabaseId);
