#include "client/retention_lease.h"

#include "base/log.h"
#include "protocol/retention_messages.h"

namespace pagestore {
namespace {

constexpr Duration kRenewalInterval = 15s;
constexpr Duration kPollInterval = 500ms;

Task<Status> request_lease(Client* client, DatabaseId database_id, std::string holder, Lsn lsn,
                           Duration duration) {
  CO_RETURN_IF_ERROR(co_await client->call_controller(
      LeaseLsnRequest{database_id, lsn, static_cast<uint64_t>(duration / 1s), std::move(holder),
                      /*is_renewed=*/true}));
  co_return {};
}

}  // namespace

LeaseRequester make_lease_requester(Client& client, const Database& database, std::string holder) {
  return std::bind_front(request_lease, &client, database.get_route().database_id,
                         std::move(holder));
}

Task<> hold_retention_lease(Scheduler& scheduler, RetentionNeeds needs) {
  // A running comparison can have read at any LSN since the previous iteration.
  Lsn previous_end_lsn = needs.get_end_lsn();
  for (Duration delay = kPollInterval;;) {
    co_await sleep_for(scheduler, std::exchange(delay, kPollInterval));
    const Lsn lsn = needs.select_lsn(std::exchange(previous_end_lsn, needs.get_end_lsn()));
    if (lsn == previous_end_lsn && !needs.can_lag) continue;
    const Status status = co_await needs.request_lease(lsn, kRetentionLeaseDuration);
    if (!status) log_warning("lease_failed", {{"lsn", lsn}, {"error", status.error()}});
    if (status || !is_transient(status.error().code)) delay = kRenewalInterval;
  }
}

}  // namespace pagestore
