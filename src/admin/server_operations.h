#pragma once

#include "admin/admin_session.h"
#include "protocol/admin_messages.h"

namespace pagestore {

// Returns the replicas that a drain of server has to move. Log replicas can leave only if enough
// other log servers exist; leaderships always can.
[[nodiscard]] uint64_t count_movable_replicas(const ServerSummary& server,
                                              const std::vector<ServerSummary>& all);
[[nodiscard]] Json describe_server(const ServerSummary& server,
                                   const std::vector<ServerSummary>& all);

// Returns {"nodes": [...]}.
Task<Result<Json>> list_servers(AdminSession session);

}  // namespace pagestore
