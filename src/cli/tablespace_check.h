// The checks for a tablespace that a base backup lacks, as far as they need the backup's WAL.
#pragma once

#include "cli/snapshot_reader.h"

namespace pagestore {

// Returns kInvalidArgument if a restore lacks a tablespace that PostgreSQL has omitted from the
// base backup.
Task<Status> check_restored_tablespaces(SnapshotReader& reader,
                                        std::span<const ForkListing> state_forks);

// Returns kInvalidArgument if the WAL up to the snapshot neither creates nor drops a tablespace
// that the import has reported as absent.
Task<Status> check_reported_tablespaces(SnapshotReader& reader);

// As check_restored_tablespaces, but lists the state forks itself if it needs them.
Task<Status> check_exported_tablespaces(SnapshotReader& reader);

// Returns kInvalidArgument if the log has reached the end of the base backup, and neither creates
// nor drops a tablespace that the import has reported as absent. Appends need neither shards nor
// the permission to read, so a failed or slow read is no error.
Task<Status> check_tablespaces_after_append(Runtime& runtime, Database& database);

}  // namespace pagestore
