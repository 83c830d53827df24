// The rules that bring one database's placement in line with the health of the servers. They do no
// I/O, and change nothing in a placement that needs no repair.
#pragma once

#include "controller/term_context.h"

namespace pagestore {

// Returns the value that repair_log gives to member.is_disk_lost.
[[nodiscard]] bool is_disk_lost(const Catalog& catalog, const LogMemberRecord& member);

// Returns false if no rule below changes database because its server node_name has got this health,
// which is not kUp. A server that is up again affects only the repairs that had to wait.
[[nodiscard]] bool is_affected_by_health(const DatabaseRecord& database,
                                         const std::string& node_name, ServerHealth health,
                                         bool is_log_busy);

void appoint_leader(const TermContext& context, LogRecord& log, const LogMemberRecord& member);

// Makes the member at member_index a leaving one, and worker the last member.
void move_member(const TermContext& context, LogRecord& log, size_t member_index,
                 const WorkerId& worker);

// When rotate_log_leader has appointed the present leader. That leader stays even if it is draining
// while this is kRecent, because the other members may be unable to lead.
enum class LeaderRotation : uint8_t { kNever, kRecent, kEarlier };

// Marks lost disks, replaces lost and draining members, and appoints a leader if the present one
// cannot lead. Returns false if a repair has to wait for a server.
[[nodiscard]] bool repair_log(const TermContext& context, DatabaseRecord& database,
                              LeaderRotation rotation = LeaderRotation::kNever);

// Appoints the next member that is up, if a majority is up.
void rotate_log_leader(const TermContext& context, DatabaseRecord& database);

// Returns true if shard has secondaries that have not failed, and none is known to have caught up.
[[nodiscard]] bool has_only_starting_successors(const TermContext& context, DatabaseId database_id,
                                                const ShardRecord& shard);

// Promotes and replaces the replicas of servers that are down or cut off from the log, and adjusts
// the number of replicas. For is_log_busy see ControllerOptions::busy_log_bytes_per_second.
// Returns false if a repair has to wait for a server.
[[nodiscard]] bool repair_shards(const TermContext& context, DatabaseRecord& database,
                                 bool is_log_busy);

// Call when the primary of shard has left source_name, or starts to. Sets
// ShardRecord::former_primary_name if that server cannot serve log.
void record_former_primary(const TermContext& context, const LogRecord& log, ShardRecord& shard,
                           const std::string& source_name);
// Does so for the failovers in database, an edit of its committed record that has the same shards.
// Also clears the name in each shard that has returned.
void update_former_primaries(const TermContext& context, DatabaseRecord& database);

}  // namespace pagestore
