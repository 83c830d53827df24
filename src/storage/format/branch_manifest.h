// The manifest from which a shard of a branch starts.
#pragma once

#include "storage/format/manifest.h"

namespace pagestore::storage {

// Returns the failures of the versions up to lsn, for a history that has other versions above it.
[[nodiscard]] Quarantine limit_quarantine(Quarantine quarantine, Lsn lsn);

// Returns a manifest that has the versions of `manifest` up to lsn, in the same files. `manifest`
// belongs to parent_id, and lsn is at least its oldest_lsn.
[[nodiscard]] Manifest make_branch_manifest(Manifest manifest, DatabaseId parent_id, Lsn lsn);

struct BranchShard {
  DatabaseId database_id = DatabaseId::kNone;
  ShardId shard_id = ShardId::kNone;
  Lsn branch_lsn;
  Lsn retention_lsn;  // The parent's manifest has the images that reads from here on need.
};

// Stores a result of make_branch_manifest, and returns the shard's first pointer.
Task<Result<ManifestPointer>> store_branch_manifest(ObjectStore& object_store, BranchShard shard,
                                                    Manifest manifest);
// The same, but the pointer's object still needs ObjectStore::confirm_uploads.
Task<Result<ManifestPointer>> put_unconfirmed_branch_manifest(ObjectStore& object_store,
                                                              BranchShard shard, Manifest manifest);

}  // namespace pagestore::storage
