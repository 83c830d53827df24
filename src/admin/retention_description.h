#pragma once

#include "base/json.h"
#include "client/client.h"
#include "protocol/retention_messages.h"

namespace pagestore {

// Each sends request, and returns the retention window and the leases after it.
Task<Result<RetentionStatus>> send_retention_request(Client& client, GetRetentionRequest request);
Task<Result<RetentionStatus>> send_retention_request(Client& client, SetRetentionRequest request);
// Succeeds only if the lease existed and has ended. Returns kNotFound if there is no such lease,
// and kConflict if it remains because its holder may still renew it.
Task<Result<RetentionStatus>> send_retention_request(Client& client, ReleaseLeaseRequest request);

// Returns the document Retention of docs/openapi.yaml.
[[nodiscard]] Json describe_retention(const RetentionStatus& status);

}  // namespace pagestore
