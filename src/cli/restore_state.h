// Copies the state outside relation files from the store into a data directory.
#pragma once

#include "cli/snapshot_reader.h"
#include "postgres/data_directory.h"
#include "postgres/state/control_state.h"

namespace pagestore {

// Returns kInvalidArgument if the database was not created from a base backup.
Task<Result<postgres::ControlState>> read_control_state(SnapshotReader& reader);

// Writes the SLRU segments, and the files among the state forks. Does not sync.
Task<Status> restore_state_files(SnapshotReader& reader,
                                 const postgres::DataDirectoryWriter& writer,
                                 const postgres::ControlState& state,
                                 std::span<const ForkListing> forks);

}  // namespace pagestore
