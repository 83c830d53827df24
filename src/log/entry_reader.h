// Reads entries from memory, the journal or the archive, and repairs those that are corrupt.
#pragma once

#include "log/replica.h"

namespace pagestore {

// Returns the other members of the route whose disks are not lost.
[[nodiscard]] std::vector<LogMember> get_peers(const Replica& replica);

// Returns the entries from first_index up to the first that is not in memory or to last_index.
[[nodiscard]] std::vector<StoredEntry> get_cached_entries(const Replica& replica,
                                                          uint64_t first_index,
                                                          uint64_t last_index);

// Returns a non-empty, verified prefix of the journal's entries from first_index to last_index, as
// they were at the call. An unreadable entry is replaced by the copy of a peer or of the archive.
// If it is uncommitted and no peer has it, the replica drops it and becomes incomplete.
Task<Result<std::vector<StoredEntry>>> read_journal_entries(ReplicaPtr replica,
                                                            uint64_t first_index,
                                                            uint64_t last_index);

// Implements LogSource::read_entries.
Task<Result<std::vector<LogEntryPtr>>> read_committed_entries(ReplicaPtr replica,
                                                              uint64_t first_index,
                                                              size_t max_bytes);

// Implements LogSource::estimate_read.
[[nodiscard]] LogReadEstimate estimate_committed_read(const Replica& replica, uint64_t first_index,
                                                      size_t max_bytes);

// Implements FetchPayloadRequest.
Task<Result<Buffer>> read_payload_for_peer(ReplicaPtr replica, LogPosition position);

}  // namespace pagestore
