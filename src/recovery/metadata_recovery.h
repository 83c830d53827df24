// Rebuilds the content of etcd from the backups in the object store and from the journals.
#pragma once

#include <map>

#include "metadata/metadata_store.h"
#include "object_store/object_store.h"
#include "postgres/timestamp.h"
#include "protocol/route.h"

namespace pagestore::recovery {

// Holds the report's warnings as text, because the command can be killed before it prints them.
constexpr const char* kWarningsKey = "pagestore/warnings-of-recovery";

struct RecoveryOptions {
  // Log servers whose disks are gone. The recovery waits for all others.
  std::vector<std::string> lost_node_names;
  // Databases that cannot be recovered. Their logs are dropped; their objects are left alone.
  std::vector<uint64_t> abandoned_database_ids;
  // Databases without a readable backup that the controller deletes, except their shared objects.
  std::vector<uint64_t> deleted_database_ids;
  // The names of the databases that have no readable backup.
  std::map<DatabaseId, std::string> adopted_names;
  // An older copy of the object store lacks the generations that the nodes have seen since.
  uint64_t min_generation = 0;
  // The operator confirms that the logs without a majority have stopped for good.
  bool uses_archives = false;
  Duration timeout = 10min;  // For the reports of the log servers.
};

struct ArchiveOutcome {
  std::optional<Lsn> lsn;  // Set if the database is new, and ends there.
  std::optional<postgres::Timestamp> commit_time;
  bool has_failed = false;  // It has no successor.
};

struct RecoveredDatabase {
  DatabaseId database_id = DatabaseId::kNone;
  std::string name;
  size_t shard_count = 0;
  size_t log_copy_count = 0;
  std::string warning;
  ArchiveOutcome archive_outcome;
};

// A database that has no record. Its objects, if it has any, remain in the store.
struct OmittedDatabase {
  DatabaseId database_id = DatabaseId::kNone;
  std::string warning;
  bool is_abandoned = false;
  bool may_be_deleted = false;
};

struct RecoveryReport {
  uint64_t generation = 0;
  std::vector<RecoveredDatabase> databases;
  std::vector<OmittedDatabase> omitted_databases;
};

// A recovery is these three calls. After a failure, all of them can be repeated.

// Starts a new generation in an etcd without pagestore's keys, and lets nodes register. Continues
// an unfinished recovery from the same object store. Refuses any other etcd without a change: with
// kFenced if the object store shows that it is outdated, and otherwise with kConflict.
Task<Status> begin_recovery(Runtime& runtime, MetadataStore& store, ObjectStore& object_store,
                            RecoveryOptions options);

// Waits until the log servers have been started and have reported their journals, and checks that
// every database can be recovered. The nodes can still return to the former etcd afterwards.
Task<Status> validate_recovery(Runtime& runtime, MetadataStore& store, ObjectStore& object_store,
                               RecoveryOptions options);

// Fences every earlier etcd, writes the records, and lets the nodes serve.
Task<Result<RecoveryReport>> finish_recovery(Runtime& runtime, MetadataStore& store,
                                             ObjectStore& object_store, RecoveryOptions options);

}  // namespace pagestore::recovery
