// The keys and values in etcd. README.md lists which component writes each.
#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <vector>

#include "base/codec.h"
#include "metadata/metadata_store.h"
#include "protocol/branch_point.h"
#include "protocol/database_limits.h"
#include "protocol/manifest_pointer.h"
#include "protocol/route.h"

namespace pagestore {

enum class NodeRole : uint8_t { kController, kLogServer, kShardServer };
// Returns the name of the role's command, for example "log-server".
[[nodiscard]] std::string to_string(NodeRole role);

struct ClusterRecord {
  static constexpr Format kFormat{"PSCL", 1};

  std::string uuid;
};

// The latest start of a node.
struct NodeRecord {
  static constexpr Format kFormat{"PSND", 7, /*first_version=*/1};

  std::string name;
  NodeRole role = NodeRole::kController;
  std::string zone;
  std::string disk_uuid;
  uint64_t incarnation = 0;
  std::vector<Address> worker_addresses;
  Since<7, uint32_t> version;  // Of its program; 0 for one before kFirstRollingVersion.
};

// Names the active controller. Each of its transactions compares and rewrites this record.
struct TermRecord {
  static constexpr Format kFormat{"PSTM", 2};

  std::string node_name;
  uint64_t incarnation = 0;
  uint64_t term = 0;
  uint64_t transaction_count = 0;  // Within the term.
  uint64_t last_database_id = 0;
  // Random, so that equal terms of two histories differ. 0 in version 1, which lacks the field.
  uint64_t term_id = 0;

  friend bool operator==(const TermRecord&, const TermRecord&) = default;
};

// The controller's state of a log or shard server. Routes take their addresses from this copy of
// the node record, so that all inputs of a route have one writer.
struct ServerRecord {
  static constexpr Format kFormat{"PSSV", 7, /*first_version=*/1};

  NodeRecord node;
  bool is_draining = false;
  bool is_lost = false;  // An operator has declared node.disk_uuid gone.
};

struct WorkerId {
  std::string node_name;
  uint32_t worker_index = 0;

  friend auto operator<=>(const WorkerId&, const WorkerId&) = default;
};

// LogMember and LogPlacement without the addresses.
struct LogMemberRecord {
  WorkerId worker;
  std::string disk_uuid;
  bool is_disk_lost = false;
};

constexpr size_t kLogMemberCount = 3;

struct LogRecord {
  uint64_t epoch = 0;
  std::string leader_name;
  uint32_t leader_worker_index = 0;
  uint64_t leader_incarnation = 0;
  std::vector<LogMemberRecord> members;
  std::vector<LogMemberRecord> leaving_members;
  bool is_created = false;
  Since<9, std::string> writer_zone;  // Of the last writer that has stated one.

  [[nodiscard]] bool is_leader(const WorkerId& worker) const {
    return worker.node_name == leader_name && worker.worker_index == leader_worker_index;
  }
};

struct ShardRecord {
  ShardId shard_id = ShardId::kNone;
  std::vector<WorkerId> replicas;  // On distinct nodes; the first is the primary.
  bool needs_warm_replica = false;
  // The node whose replica a migration is replacing; empty if there is no migration.
  std::string leaving_node_name;
  std::optional<StripeHash> hot_stripe_hash;  // As in ShardPlacement.
  // Replicas besides the primary that the reads of the hot stripe need. One can be the warm
  // replica.
  uint32_t read_replica_count = 0;
  // Further secondaries, while replicas move to other workers of their servers. A joining worker
  // replaces its server's element of `replicas`, which then is a leaving worker for a short time.
  Since<6, std::vector<WorkerId>> joining_workers;
  Since<6, std::vector<WorkerId>> leaving_workers;
  // The server that a fault or a drain has made the primary leave, until the primary returns or an
  // operator migrates it.
  Since<7, std::string> former_primary_name;

  [[nodiscard]] bool is_changing_workers() const {
    return !joining_workers->empty() || !leaving_workers->empty();
  }
  // Returns `replicas`, and then the joining and leaving workers on their servers.
  [[nodiscard]] std::vector<WorkerId> list_workers() const;
  // Returns nullptr if there is none.
  [[nodiscard]] const WorkerId* find_replica(const std::string& node_name) const;
};

// Stored before the split is staged, so that every controller proposes the same StageSplit.
struct SplitRecord {
  uint64_t request_token = 0;
  StageSplit stage;
  WorkerId left_worker;
  WorkerId right_worker;
  Since<6, std::optional<SplitAtBoundary>> boundary_split;  // If it is set, `stage` is empty.
};

struct FinishedSplit {
  uint64_t request_token = 0;
  ShardId split_id = ShardId::kNone;  // A logical ID.
};

// Stored before the merge is staged. A database has a split or a merge, never both.
struct MergeRecord {
  uint64_t request_token = 0;
  StageMerge stage;
  bool is_cancelled = false;  // It is aborted, unless the log has committed it.
};

struct FinishedMerge {
  uint64_t request_token = 0;
  ShardId merge_id = ShardId::kNone;  // A logical ID.
  std::string abort_cause;            // Empty if it was committed.
};

struct TimedLsn {
  uint64_t unix_time_ms = 0;
  Lsn lsn;
};

struct RetentionRecord {
  uint64_t window_seconds = 0;
  Lsn lsn;
  Lsn target_lsn;
  std::vector<TimedLsn> samples;  // Commit LSNs above target_lsn, in ascending order.
  // The leases of versions 1 and 2, which decode_value moves to DatabaseRecord::leases.
  std::vector<TimedLsn> legacy_leases;
};

// A database has at most one for each pair of lsn and holder.
constexpr uint64_t kMaxLeaseSeconds = 30ULL * 24 * 3600;

struct LeaseRecord {
  Lsn lsn;
  std::string holder;  // Empty for an operator's lease.
  uint64_t expiry_unix_time_ms = 0;
  // A running holder renews the lease before this time, so a release does not end it earlier.
  uint64_t renewal_deadline_ms = 0;
  // The lease also ends this long after its last grant, in case the clock of a grant was ahead.
  uint64_t max_duration_seconds = kMaxLeaseSeconds;
  uint64_t grant_id = 0;  // Random, and new at each grant. 0 from an upgrade or a recovery.
};

struct LeaseRecordV3 {
  Lsn lsn;
  std::string holder;
  uint64_t expiry_unix_time_ms = 0;
  uint64_t renewal_deadline_ms = 0;
};

struct BranchRecord {
  struct Ancestor {
    DatabaseId database_id = DatabaseId::kNone;
    Lsn lsn;  // The branch point of the next ancestor, or of this branch.
  };

  std::vector<Ancestor> ancestors;  // Ends with the parent, and includes the deleted ones.
  // Where its log starts. After a recovery from the archive, that can be below the last ancestor's
  // LSN, and it is all zeros if the log has the whole history.
  BranchPoint point;
};

// Where the log of a database starts that `metadata recover --from-archive` has created.
struct ArchiveEnd {
  DatabaseId former_id = DatabaseId::kNone;
  Buffer encoded_tail;                            // A LogTail with a version tag.
  Since<8, std::vector<DatabaseId>> earlier_ids;  // The databases that former_id has replaced.

  [[nodiscard]] std::vector<DatabaseId> list_replaced_ids() const {
    std::vector<DatabaseId> ids = *earlier_ids;
    ids.push_back(former_id);
    return ids;
  }
};

struct DatabaseRecord {
  static constexpr Format kFormat{"PSDB", 9, /*first_version=*/4, /*previous_version=*/8};

  DatabaseId id = DatabaseId::kNone;
  std::string name;
  uint64_t creation_token = 0;
  // The database no longer exists; the record stays until its data has been deleted.
  bool is_deleted = false;
  ShardMap map;
  LogRecord log;
  std::vector<ShardRecord> shards;
  std::optional<SplitRecord> split;
  std::vector<FinishedSplit> finished_splits;  // The last few, to answer repeated requests.
  RetentionRecord retention;
  // Version 1 lacks the following fields.
  std::optional<MergeRecord> merge;
  std::vector<FinishedMerge> finished_merges;
  std::vector<StripeHash> load_cut_hashes;  // Of automatic splits for load, until they are merged.
  // Version 2 lacks the following fields.
  std::vector<LeaseRecordV3> version_3_leases;  // decode_value moves them to `leases`.
  bool starts_with_import = false;              // See CreateDatabaseRequest.
  // Version 3 lacks the following field.
  std::vector<LeaseRecord> leases;
  Since<6, Validation> validation;
  Since<6, std::optional<BranchRecord>> branch;
  // The last few. Open clients and tokens state one of them together with the ID.
  Since<6, std::vector<std::string>> former_names;
  Since<7, std::optional<ArchiveEnd>> archive_end;
  Since<7, DatabaseLimits> limits;
  Since<7, bool> exceeds_size_limit;  // At the last measurement.
  Since<7, uint64_t> read_count;      // The controller adds the latest reads periodically.
  Since<9, ImportState> import_state;

  // Return nullptr if the shard has no placement.
  [[nodiscard]] const ShardRecord* find_shard(ShardId shard_id) const;
  [[nodiscard]] ShardRecord* find_shard(ShardId shard_id);
  // Returns the workers of all log members and shard replicas, sorted and without duplicates.
  [[nodiscard]] std::vector<WorkerId> list_workers() const;
};

struct PointerRecord {
  static constexpr Format kFormat{"PSMP", 1};

  ShardId shard_id = ShardId::kNone;
  ManifestPointer pointer;  // Its revision field is stored as 0.
};

constexpr const char* kClusterKey = "pagestore/cluster";
constexpr const char* kTermKey = "pagestore/term";
// Rewritten by each registration, so that the controller polls one key instead of all nodes.
constexpr const char* kRegistrationKey = "pagestore/registration";
constexpr const char* kNodePrefix = "pagestore/nodes/";
constexpr const char* kPointerPrefix = "pagestore/pointers/";
// Covers the next two, so that one listing returns them at one revision.
constexpr const char* kRoutingPrefix = "pagestore/routing/";
constexpr const char* kDatabasePrefix = "pagestore/routing/databases/";
constexpr const char* kServerPrefix = "pagestore/routing/servers/";

// Holds the last TermRecord of a term that has been replaced.
[[nodiscard]] std::string make_ended_term_key(uint64_t term);
[[nodiscard]] std::string make_node_key(const std::string& node_name);
[[nodiscard]] std::string make_server_key(const std::string& node_name);
[[nodiscard]] std::string make_database_key(DatabaseId database_id);
[[nodiscard]] std::string make_pointer_prefix(DatabaseId database_id);
[[nodiscard]] std::string make_pointer_key(DatabaseId database_id, ShardId shard_id);

template <typename Record>
struct Stored {
  Record record;
  uint64_t revision = 0;  // 0 if the key does not exist.
};

template <typename Record>
[[nodiscard]] std::string encode_record(const Record& record) {
  return std::string(to_text(encode_versioned(Record::kFormat, record)));
}

// A record with earlier versions has a specialization that also reads those.
template <typename Record>
Result<Record> decode_value(const Buffer& value) {
  return decode_versioned<Record>(Record::kFormat, value);
}
template <>
Result<TermRecord> decode_value(const Buffer& value);
template <>
Result<DatabaseRecord> decode_value(const Buffer& value);

template <typename Record>
Result<Stored<Record>> decode_record(const KeyValue& entry) {
  Result<Record> record = decode_value<Record>(Buffer::copy_from(to_bytes(entry.value)));
  if (!record) {
    return wrap_error(record.error(), "etcd key {}: {}", entry.key, record.error().message);
  }
  return Stored<Record>{std::move(*record), entry.revision};
}

// Returns a default record with revision 0 if key does not exist.
template <typename Record>
Task<Result<Stored<Record>>> load_record(MetadataStore& store, std::string key) {
  CO_ASSIGN_OR_RETURN(const std::optional<KeyValue> entry, co_await store.get(std::move(key)));
  if (!entry) co_return Stored<Record>{};
  co_return decode_record<Record>(*entry);
}

// Decodes the entries of snapshot whose keys start with prefix.
template <typename Record>
Result<std::vector<Stored<Record>>> decode_records(const Snapshot& snapshot,
                                                   std::string_view prefix) {
  std::vector<Stored<Record>> records;
  for (const KeyValue& entry : snapshot.entries) {
    if (!entry.key.starts_with(prefix)) continue;
    ASSIGN_OR_RETURN(records.emplace_back(), decode_record<Record>(entry));
  }
  return records;
}

template <typename Record>
Task<Result<std::vector<Stored<Record>>>> load_records(MetadataStore& store, std::string prefix) {
  CO_ASSIGN_OR_RETURN(const Snapshot snapshot, co_await store.list(prefix));
  co_return decode_records<Record>(snapshot, prefix);
}

// Returns nullptr for an unknown node.
using ServerLookup = absl::FunctionRef<const Stored<ServerRecord>*(const std::string& node_name)>;

// The route's revision is the highest of its inputs, which must all be current at one revision.
[[nodiscard]] DatabaseRoute make_route(const Stored<DatabaseRecord>& database,
                                       ServerLookup find_server);

}  // namespace pagestore

PAGESTORE_FORMAT_WITH_TO_STRING(pagestore::NodeRole);
