#include "admin/retention_description.h"

#include <nlohmann/json.hpp>

#include "postgres/timestamp.h"

namespace pagestore {
namespace {

const RetentionStatus::Lease* find_lease(const LeaseListing& listing,
                                         const ReleaseHeldLeaseRequest& request) {
  for (size_t index = 0; index < listing.holders.size(); ++index) {
    const RetentionStatus::Lease& lease = listing.status.leases[index];
    if (lease.lsn == request.lsn && listing.holders[index] == request.holder) return &lease;
  }
  return nullptr;
}

Failure make_missing_lease_error(const LeaseListing& listing,
                                 const ReleaseHeldLeaseRequest& request) {
  std::string alternatives;
  for (size_t index = 0; index < listing.holders.size(); ++index) {
    if (listing.status.leases[index].lsn != request.lsn) continue;
    alternatives += fmt::format("; there is one of holder={:?}", listing.holders[index]);
  }
  return make_error(ErrorCode::kNotFound, "lsn={} has no lease of holder={:?}{}", request.lsn,
                    request.holder, alternatives);
}

}  // namespace

Task<Result<LeaseListing>> send_retention_request(Client& client, GetRetentionRequest request) {
  CO_ASSIGN_OR_RETURN(LeaseListing listing,
                      co_await client.call_controller(ListLeasesRequest{request.database_id}));
  if (listing.holders.size() == listing.status.leases.size()) co_return listing;
  co_return make_error(ErrorCode::kCorruption, "the reply has holder_count={} for lease_count={}",
                       listing.holders.size(), listing.status.leases.size());
}

Task<Result<LeaseListing>> send_retention_request(Client& client, SetRetentionRequest request) {
  CO_RETURN_IF_ERROR(co_await client.call_controller(request));
  co_return co_await send_retention_request(client, GetRetentionRequest{request.database_id});
}

// The controller cannot report a missing lease, because the retry after a lost reply finds none.
Task<Result<LeaseListing>> send_retention_request(Client& client, ReleaseHeldLeaseRequest request) {
  const GetRetentionRequest listing_request{request.database_id};
  CO_ASSIGN_OR_RETURN(LeaseListing listing,
                      co_await send_retention_request(client, listing_request));
  if (find_lease(listing, request) == nullptr) co_return make_missing_lease_error(listing, request);
  CO_RETURN_IF_ERROR(co_await client.call_controller(request));
  CO_ASSIGN_OR_RETURN(listing, co_await send_retention_request(client, listing_request));
  const RetentionStatus::Lease* lease = find_lease(listing, request);
  if (lease == nullptr) co_return listing;
  co_return make_error(
      ErrorCode::kConflict,
      "the lease of lsn={} is not released yet, because holder={:?} is running or was killed; it "
      "now ends at {}, unless that holder renews it",
      request.lsn, request.holder,
      postgres::make_timestamp(static_cast<int64_t>(lease->expiry_unix_time_ms / 1000)));
}

Json describe_retention(const LeaseListing& listing) {
  const RetentionStatus& status = listing.status;
  Json leases = Json::array();
  for (size_t index = 0; index < status.leases.size(); ++index) {
    leases.push_back({{"lsn", to_string(status.leases[index].lsn)},
                      {"expiry_unix_time_ms", status.leases[index].expiry_unix_time_ms},
                      {"holder", listing.holders[index]}});
  }
  return {{"retention_seconds", status.retention_seconds},
          {"retention_lsn", to_string(status.retention_lsn)},
          {"leases", leases}};
}

}  // namespace pagestore
