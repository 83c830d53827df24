// The return of primaries to the server that a fault or a drain has made them leave.
#pragma once

#include "controller/health/load_tracker.h"
#include "protocol/admin_messages.h"

namespace pagestore {

// Call when the primary of shard has left source_name, or starts to. Sets
// ShardRecord::former_primary_name if that server cannot serve log.
void record_former_primary(const TermContext& context, const LogRecord& log, ShardRecord& shard,
                           const std::string& source_name);
// Does so for the failovers in database, an edit of its committed record that has the same shards.
// Also clears the name in each shard that has returned.
void update_former_primaries(const TermContext& context, DatabaseRecord& database);

// Returns at most max_load_operation_count migrations of shards with reads to their former servers,
// the busiest first. Each makes the loads of its two servers more even.
[[nodiscard]] std::vector<MigrateShardRequest> plan_primary_returns(
    const TermContext& context, const LoadTracker& loads,
    absl::FunctionRef<bool(const std::string&)> is_available);

}  // namespace pagestore
