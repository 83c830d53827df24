// How a replica answers the requests of leaders and candidates.
#pragma once

#include "log/replica.h"

namespace pagestore {

// Returns kIoError or kOverloaded if the journal cannot take a message of another replica.
[[nodiscard]] Status check_journal_capacity(const LogEnvironment& environment, bool has_entries);

// In these functions a null replica stands for a log of which the worker is no member.

[[nodiscard]] FenceRequest::Vote fence_replica(Replica* replica, uint64_t epoch);

// replicas[i] belongs to items[i]. Stores all entries before it first suspends, and returns when
// they are durable.
Task<Result<ReplicateRequest::Response>> accept_items(LogEnvironment& environment,
                                                      std::vector<ReplicaPtr> replicas,
                                                      std::vector<ReplicateRequest::Item> items);

Task<Result<FetchLogRequest::Response>> read_log_for_candidate(ReplicaPtr replica,
                                                               FetchLogRequest request);

// Stores the entries that follow previous in a log that has every committed entry. Returns false,
// and may have stored only a prefix, if they do not continue the replica's log.
bool store_entries(Replica& replica, LogPosition previous, std::vector<StoredEntry> entries);

// Returns true if the worker's leaders accept no entry until a segment is released.
[[nodiscard]] bool is_journal_full(const LogEnvironment& environment);

// An estimate of what an entry takes in a journal beside its payload.
constexpr size_t kEntryMetadataBytes = 256;
// Returns the argument of Journal::reserve_space.
[[nodiscard]] size_t count_journal_bytes(std::span<const StoredEntry> entries);

}  // namespace pagestore
