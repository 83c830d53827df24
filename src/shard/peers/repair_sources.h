// The copies from which a shard replica repairs its store.
#pragma once

#include "shard/hosted_database.h"
#include "storage/repair/branch_host.h"

namespace pagestore {

// Implements ShardStoreHost::replay_log with a Router cursor on the thread pool.
Task<Status> replay_raw_log(Scheduler& scheduler, HostedDatabase& database, HashRange range,
                            uint64_t first_index, uint64_t last_index,
                            ShardStoreHost::PieceConsumer consume);

// Implements ShardStoreHost::replay_ancestor_log.
Task<Status> replay_other_log(const WorkerContext& worker, DatabaseId database_id, HashRange range,
                              uint64_t first_index, uint64_t last_index,
                              ShardStoreHost::PieceConsumer consume);

// Implements BranchHost::find_inherited_log. last_lsn is at most the branch point.
Task<Result<InheritedLog>> search_ancestor_logs(const WorkerContext& worker, DatabaseId branch_id,
                                                Lsn start_lsn, Lsn last_lsn);

// Implements ShardStoreHost::read_findings. The entry that stands for the inherited history of a
// branch has the findings of all its ancestors.
Task<Result<storage::Quarantine>> read_logged_findings(const WorkerContext& worker,
                                                       DatabaseRoute route, HashRange range,
                                                       uint64_t first_index, uint64_t last_index);

// Implements ShardStoreHost::read_peer_copy.
Task<Result<Buffer>> read_copy_from_replicas(const WorkerContext& worker, HostedDatabase& database,
                                             ShardId shard_id, ObjectPart part);

Task<Result<ShardStoreHost::SavedManifest>> load_manifest_from_backup(ObjectStore& object_store,
                                                                      HostedDatabase& database,
                                                                      ShardId shard_id);

}  // namespace pagestore
