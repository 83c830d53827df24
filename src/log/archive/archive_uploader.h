// Moves committed entries from a replica's journal into the archive.
#pragma once

#include "log/replica.h"

namespace pagestore {

// Stores the journal's committed entries from first_index to last_index as one archive object.
Task<Status> upload_object(ReplicaPtr replica, uint64_t first_index, uint64_t last_index);
// Archives committed entries until at most max_remaining_bytes of the present ones are left, an
// upload fails, or the archive is delegated to another replica.
Task<Status> archive_entries(ReplicaPtr replica, size_t max_remaining_bytes);

// Returns true if the replica's route names this worker as the leader.
[[nodiscard]] bool is_route_leader(const Replica& replica);
// Returns true if a delegation names another replica as the one that archives.
[[nodiscard]] bool is_archived_elsewhere(const Replica& replica);

}  // namespace pagestore
