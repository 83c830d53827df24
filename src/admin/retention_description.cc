#include "admin/retention_description.h"

#include <nlohmann/json.hpp>

#include "base/quote.h"
#include "postgres/timestamp.h"

namespace pagestore {
namespace {

const RetentionStatus::Lease* find_lease(const RetentionStatus& status,
                                         const ReleaseLeaseRequest& request) {
  for (const RetentionStatus::Lease& lease : status.leases) {
    if (lease.lsn == request.lsn && lease.holder == request.holder) return &lease;
  }
  return nullptr;
}

Failure make_missing_lease_error(const RetentionStatus& status,
                                 const ReleaseLeaseRequest& request) {
  std::string alternatives;
  for (const RetentionStatus::Lease& lease : status.leases) {
    if (lease.lsn != request.lsn) continue;
    alternatives += fmt::format("; there is one of holder={}", quote_text(lease.holder));
  }
  return make_error(ErrorCode::kNotFound, "lsn={} has no lease of holder={}{}", request.lsn,
                    quote_text(request.holder), alternatives);
}

}  // namespace

Task<Result<RetentionStatus>> send_retention_request(Client& client, GetRetentionRequest request) {
  return client.call_controller(request);
}

Task<Result<RetentionStatus>> send_retention_request(Client& client, SetRetentionRequest request) {
  return client.call_controller(request);
}

// The controller cannot report a missing lease, because the retry after a lost reply finds none.
Task<Result<RetentionStatus>> send_retention_request(Client& client, ReleaseLeaseRequest request) {
  const GetRetentionRequest status_request{request.database_id};
  CO_ASSIGN_OR_RETURN(RetentionStatus status,
                      co_await send_retention_request(client, status_request));
  if (find_lease(status, request) == nullptr) co_return make_missing_lease_error(status, request);
  CO_RETURN_IF_ERROR(co_await client.call_controller(request));
  CO_ASSIGN_OR_RETURN(status, co_await send_retention_request(client, status_request));
  const RetentionStatus::Lease* lease = find_lease(status, request);
  if (lease == nullptr) co_return status;
  co_return make_error(
      ErrorCode::kConflict,
      "the lease of lsn={} is not released yet, because holder={} is running or was killed; it "
      "now ends at {}, unless that holder renews it",
      request.lsn, quote_text(request.holder),
      postgres::make_timestamp(static_cast<int64_t>(lease->expiry_unix_time_ms / 1000)));
}

Json describe_retention(const RetentionStatus& status) {
  Json leases = Json::array();
  for (const RetentionStatus::Lease& lease : status.leases) {
    leases.push_back({{"lsn", to_string(lease.lsn)},
                      {"expiry_unix_time_ms", lease.expiry_unix_time_ms},
                      {"holder", lease.holder}});
  }
  return {{"retention_seconds", status.retention_seconds},
          {"retention_lsn", to_string(status.retention_lsn)},
          {"leases", leases}};
}

}  // namespace pagestore
