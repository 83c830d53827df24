#pragma once

#include "base/json.h"
#include "client/client.h"
#include "protocol/retention_messages.h"

namespace pagestore {

// Sends request, and returns the retention window and the leases after it.
template <typename Request>
Task<Result<LeaseListing>> send_retention_request(Client& client, Request request) {
  if constexpr (!std::same_as<Request, GetRetentionRequest>) {
    CO_RETURN_IF_ERROR(co_await client.call_controller(request));
  }
  CO_ASSIGN_OR_RETURN(LeaseListing listing,
                      co_await client.call_controller(ListLeasesRequest{request.database_id}));
  if (listing.holders.size() == listing.status.leases.size()) co_return listing;
  co_return make_error(ErrorCode::kCorruption, "the reply has holder_count={} for lease_count={}",
                       listing.holders.size(), listing.status.leases.size());
}

// Returns the document Retention of docs/openapi.yaml.
[[nodiscard]] Json describe_retention(const LeaseListing& listing);

}  // namespace pagestore
