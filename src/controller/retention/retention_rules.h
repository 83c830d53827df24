// The rules by which a database's retention LSN advances. They do no I/O.
#pragma once

#include "metadata/records.h"
#include "metadata/worker_catalog.h"

namespace pagestore {

// A merged shard will start from pointers that its parents have had since the merge was recorded.
// While this returns true, their history, log and objects must stay.
[[nodiscard]] bool has_unplaced_merge(const DatabaseRecord& database);

// Returns the pointer of an empty shard if pointers lacks shard_id.
[[nodiscard]] ManifestPointer find_pointer(const std::vector<ShardPointer>& pointers,
                                           ShardId shard_id);

Status validate_retention_seconds(uint64_t retention_seconds);

// Returns the minimum time between two samples of the commit LSN.
[[nodiscard]] Duration get_sample_interval(const RetentionRecord& retention);

// Returns true if commit_lsn is above every sample and the target.
[[nodiscard]] bool needs_sample(const RetentionRecord& retention, Lsn commit_lsn);

// Records that the log had reached sample.lsn by sample.unix_time_ms, unless that adds nothing or
// the previous sample is too recent.
void add_sample(RetentionRecord& retention, TimedLsn sample);

// Selects the expired leases that a rule removes.
enum class LeaseExpiry : uint8_t {
  kAll,
  kExceptRenewed,  // After an outage, during which their holders could not renew them.
};

[[nodiscard]] inline bool may_expire(const LeaseRecord& lease, LeaseExpiry expiry) {
  return expiry == LeaseExpiry::kAll || lease.renewal_deadline_ms == 0;
}

// Adds lease, or extends the one of the same LSN and holder. Returns kLsnTooOld if lease.lsn is
// below the retention LSN, and kConflict if the database has too many leases or a lower limit.
// The short lease of a running process is never one too many: it extends another of its holder.
Status add_lease(DatabaseRecord& database, LeaseRecord lease, uint64_t now_ms,
                 LeaseExpiry expiry = LeaseExpiry::kAll);

// Makes the lease of lsn and holder expire at its renewal deadline, or now if that has passed.
void end_lease(DatabaseRecord& database, Lsn lsn, std::string_view holder, uint64_t now_ms,
               LeaseExpiry expiry = LeaseExpiry::kAll);

// Moves the retention LSN to the target if no lease is below it and every shard that serves it has
// prepared it. Then chooses the next target: the newest sample outside the window and the leases.
void advance_retention(DatabaseRecord& database, const std::vector<ShardPointer>& pointers,
                       uint64_t now_ms, LeaseExpiry expiry = LeaseExpiry::kAll);

// Removes the placements of at most max_count sealed shards that end below the retention LSN, and
// returns their IDs.
[[nodiscard]] std::vector<ShardId> retire_sealed_shards(DatabaseRecord& database, size_t max_count);

// Returns the lowest published log index of the placed shards; 0 if one has no pointer.
[[nodiscard]] uint64_t find_min_published_index(const DatabaseRecord& database,
                                                const std::vector<ShardPointer>& pointers);

}  // namespace pagestore
