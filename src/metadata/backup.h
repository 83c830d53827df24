// The copy of the metadata in the object store, from which src/recovery rebuilds etcd:
//
//   metadata/cluster/<term>-<transaction count>-<term ID>
//   metadata/databases/<id>/<generation>-t<term>-<transaction count>
//
// In each directory the highest name is current. Names do not repeat, so a delayed write or removal
// by a former controller cannot replace a newer backup. They contain no etcd revision, which a copy
// of the keys resets. Release 0.2.0 wrote two revisions after the generation; those sort below "t".
#pragma once

#include "metadata/history.h"
#include "object_store/object_store.h"

namespace pagestore {

struct ClusterBackup {
  // `metadata recover` of releases with version 1 erases etcd, and refuses a later one before that.
  static constexpr Format kFormat{"PSCB", 8, /*first_version=*/1, /*previous_version=*/7};

  std::string cluster_uuid;
  HistoryPosition position;
  std::vector<ServerRecord> servers;
  // Without addresses, which can belong to a running copy of the cluster after a recovery.
  Since<8, std::vector<NodeRecord>> controllers;
};

// The objects that the manifests name exist, and the log has the entries after the pointers: the
// controller deletes neither until a newer backup is stored.
struct DatabaseBackup {
  static constexpr Format kFormat{"PSBD", 1};
  struct Shard {
    ShardId shard_id = ShardId::kNone;
    ManifestPointer pointer;
    Buffer manifest;  // The content of pointer.object_name.
  };

  std::string encoded_record;  // The value in etcd, which has its own version.
  std::vector<Shard> shards;

  [[nodiscard]] Result<DatabaseRecord> decode_database() const;
  // Returns the entry of the shard or else of its nearest ancestor in map, from which the shard can
  // follow the log; nullptr if it has to start empty.
  [[nodiscard]] const Shard* find_origin(const ShardMap& map, ShardId shard_id) const;
};

// A longer lease is in the backup before it is acknowledged.
constexpr uint64_t kMaxUnsavedLeaseSeconds = 3600;
// As LeaseRecord::renewal_deadline_ms: the expiry is from the clock of `metadata recover`. The
// controller replaces it with kMaxUnsavedLeaseSeconds on its own clock.
constexpr uint64_t kEstimatedExpiryMarker = 1;

constexpr const char* kClusterBackupPrefix = "metadata/cluster/";
constexpr const char* kDatabaseBackupPrefix = "metadata/databases/";

[[nodiscard]] std::string make_cluster_backup_name(const HistoryPosition& position);
[[nodiscard]] std::string make_database_backup_prefix(DatabaseId database_id);
[[nodiscard]] std::string make_database_backup_name(DatabaseId database_id,
                                                    const HistoryPosition& position);
[[nodiscard]] Result<HistoryPosition> parse_cluster_backup_name(const std::string& name);

// ObjectStore::list, or ObjectStore::list_unconfirmed for a store that is full.
using ListingMethod = decltype(&ObjectStore::list);

// Returns the backups under prefix, oldest first, without objects that have other names.
Task<Result<std::vector<ObjectInfo>>> list_backups(ObjectStore& object_store, std::string prefix,
                                                   ListingMethod list = &ObjectStore::list);

// Returns the stored cluster backups if etcd's history contains the newest, and otherwise kFenced.
// An unfinished recovery accepts the backups of earlier generations.
Task<Result<std::vector<ObjectInfo>>> check_cluster_backup(MetadataStore& store,
                                                           ObjectStore& object_store,
                                                           ListingMethod list = &ObjectStore::list);

// Both return the current backup, or kNotFound.
Task<Result<ClusterBackup>> load_cluster_backup(ObjectStore& object_store);
Task<Result<DatabaseBackup>> load_database_backup(ObjectStore& object_store, DatabaseId database_id,
                                                  ListingMethod list = &ObjectStore::list);

// Stores content as name, and then removes those of previous that have lower names. Changes
// nothing, and returns kUnsupportedFormat, if one of previous has a version above that of format.
Task<Status> replace_backup(ObjectStore& object_store, Format format, std::string name,
                            Buffer content, std::vector<ObjectInfo> previous);

// Stores backup under the name of its position, by replace_backup.
Task<Status> store_cluster_backup(ObjectStore& object_store, ClusterBackup backup,
                                  std::vector<ObjectInfo> previous);

}  // namespace pagestore
