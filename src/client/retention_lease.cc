#include "client/retention_lease.h"

#include "base/log.h"

namespace pagestore {
namespace {

constexpr Duration kRenewalInterval = 15s;
constexpr Duration kPollInterval = 500ms;

}  // namespace

Task<Result<Lsn>> take_retention_lease(Client& client, DatabaseId database_id, std::string holder,
                                       Lsn min_lsn, Lsn max_lsn) {
  for (Lsn lsn = min_lsn;;) {
    const auto response = co_await client.call_controller(
        LeaseLsnRequest{database_id, lsn, static_cast<uint64_t>(kRetentionLeaseDuration / 1s),
                        holder, /*is_renewed=*/true});
    if (response) co_return lsn;
    if (response.error().code != ErrorCode::kLsnTooOld) co_return Failure(response.error());
    CO_ASSIGN_OR_RETURN(const RetentionStatus status,
                        co_await client.call_controller(GetRetentionRequest{database_id}));
    if (status.retention_lsn <= lsn || status.retention_lsn > max_lsn)
      co_return Failure(response.error());
    lsn = status.retention_lsn;
  }
}

LeaseRequester make_lease_requester(Client& client, const Database& database, std::string holder) {
  return [&client, id = database.get_route().database_id, holder = std::move(holder)](Lsn min_lsn) {
    return take_retention_lease(client, id, holder, min_lsn, kMaxLsn);
  };
}

Task<> hold_retention_lease(Scheduler& scheduler, RetentionNeeds needs) {
  // A running comparison can have read at any LSN since the previous iteration.
  Lsn previous_end_lsn = needs.get_end_lsn();
  for (Duration delay = kPollInterval;;
       co_await sleep_for(scheduler, std::exchange(delay, kPollInterval))) {
    const Lsn lsn = needs.select_lsn(std::exchange(previous_end_lsn, needs.get_end_lsn()));
    if (lsn == previous_end_lsn && !needs.can_lag) continue;
    const Result<Lsn> leased_lsn = co_await needs.request_lease(lsn);
    if (!leased_lsn) {
      log_warning("lease_failed", {{"lsn", lsn}, {"error", leased_lsn.error()}});
    } else if (*leased_lsn > lsn && needs.on_expired_history) {
      needs.on_expired_history(*leased_lsn);
    }
    if (leased_lsn || !is_transient(leased_lsn.error().code)) delay = kRenewalInterval;
  }
}

}  // namespace pagestore
