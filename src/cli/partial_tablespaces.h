// Finds a tablespace that the base backup lacked, and to which later WAL has written.
#pragma once

#include "cli/restore_content.h"

namespace pagestore {

// Returns kInvalidArgument for such a tablespace, whose relations have only the rows of that WAL.
// fork_ids is a superset of the relation forks. Reads nothing unless one of them is in a tablespace
// that content.state_forks lack.
Task<Status> check_no_partial_tablespace(SnapshotReader& reader, const RestoreContent& content,
                                         std::span<const ForkId> fork_ids);
// The same for content.relation_forks.
Task<Status> check_no_partial_tablespace(SnapshotReader& reader, const RestoreContent& content);

}  // namespace pagestore
