// The latencies of databases, and why their writers are slowed.
#pragma once

#include "admin/admin_session.h"
#include "base/json.h"

namespace pagestore {

// Returns the members read_latency, commit_latency and writer_slowdown of an idle database.
[[nodiscard]] Json describe_idle_latencies();
// Returns those members. Servers that do not answer in time are omitted.
Task<Json> describe_latencies(RpcEndpoint& endpoint, DatabaseRoute route);
// Returns lines of text for a document that has those members.
[[nodiscard]] std::string format_latencies(const Json& document);

// Returns the members slowed_writer_count and slowed_writers, from all log servers that are up.
Task<Result<Json>> describe_slowed_writers(AdminSession session);

}  // namespace pagestore
