// What workers of log and shard servers read from and write to etcd.
// Tests without a controller write these records with route_fixture.h.
#pragma once

#include <vector>

#include "metadata/worker_context.h"
#include "protocol/manifest_pointer.h"

namespace pagestore {

struct DatabaseRecord;
struct WorkerId;

// Returns true if database names worker, as a log member or as a shard replica. Worker 0 also gets
// the log members of its node at or above worker_count, which a former disk had.
[[nodiscard]] bool is_listed_for_worker(const DatabaseRecord& database, const WorkerId& worker,
                                        size_t worker_count);

// Returns the current routes of the databases that are listed for this worker.
Task<Result<std::vector<DatabaseRoute>>> load_worker_routes(const WorkerContext& context);

// Returns the address of the controller that holds the term.
Task<Result<Address>> load_controller_address(MetadataStore& store);

// Returns kNotFound if the database does not exist.
Task<Result<DatabaseRoute>> load_route(MetadataStore& store, DatabaseId database_id);
// Returns route if the database's record has not changed since, and otherwise the result of
// load_route, which lists all servers. Addresses in route may be outdated.
Task<Result<DatabaseRoute>> confirm_route(MetadataStore& store, DatabaseRoute route);

struct ShardPointer {
  ShardId shard_id = ShardId::kNone;
  ManifestPointer pointer;
};

// Returns the stored pointers of a database at one revision. A shard without a parent has none
// until it is first claimed.
Task<Result<std::vector<ShardPointer>>> load_manifest_pointers(MetadataStore& store,
                                                               DatabaseId database_id);

// Returns the stored pointers of shard_ids, and possibly others of the database.
Task<Result<std::vector<ShardPointer>>> load_manifest_pointers(MetadataStore& store,
                                                               DatabaseId database_id,
                                                               std::vector<ShardId> shard_ids);

// Replaces the shard's pointer in one transaction, which requires that this worker is the shard's
// primary, that the node's incarnation is current (kFenced otherwise), and that the stored pointer
// has pointer.revision (kConflict otherwise). Returns pointer with its new revision.
//
// primary_revision is the record_revision of a route in which this worker is the shard's primary,
// or 0. While that record is current, the publication needs no read.
Task<Result<ManifestPointer>> publish_manifest_pointer(const WorkerContext& context,
                                                       DatabaseId database_id, ShardId shard_id,
                                                       ManifestPointer pointer,
                                                       uint64_t primary_revision = 0);

}  // namespace pagestore
