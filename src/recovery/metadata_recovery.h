// Rebuilds the content of etcd from the backups in the object store and from the journals.
#pragma once

#include "metadata/metadata_store.h"
#include "object_store/object_store.h"
#include "protocol/route.h"

namespace pagestore::recovery {

struct RecoveryOptions {
  // Log servers whose disks are gone. The recovery waits for all others.
  std::vector<std::string> lost_node_names;
  // Databases that cannot be recovered. Their logs are dropped; their objects are left alone.
  std::vector<uint64_t> abandoned_database_ids;
  // Replaces an etcd that has everything that the backup has seen.
  bool replaces_current_etcd = false;
  Duration timeout = 10min;  // For the reports of the log servers.
};

struct RecoveredDatabase {
  DatabaseId database_id = DatabaseId::kNone;
  std::string name;
  size_t shard_count = 0;
  size_t log_copy_count = 0;
  std::string warning;
};

struct RecoveryReport {
  uint64_t generation = 0;
  std::vector<RecoveredDatabase> databases;
};

// Starts a new generation: erases pagestore's keys in store, which makes every running node stop,
// and lets nodes register again. Continues an unfinished recovery. Refuses, without a change, an
// etcd that is current or that holds another cluster's databases.
Task<Status> begin_recovery(Runtime& runtime, MetadataStore& store, ObjectStore& object_store,
                            RecoveryOptions options);

// Waits until the log servers have been started and have reported their journals, writes the
// records, and lets the nodes serve. After a failure both functions can be called again.
Task<Result<RecoveryReport>> finish_recovery(Runtime& runtime, MetadataStore& store,
                                             ObjectStore& object_store, RecoveryOptions options);

}  // namespace pagestore::recovery
