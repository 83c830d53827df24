#include "compute/retention_lease.h"

#include "base/log.h"

namespace pagestore::compute {
namespace {

constexpr Duration kLeaseDuration = 1min;
constexpr Duration kRenewalInterval = 15s;
constexpr Duration kPollInterval = 500ms;

}  // namespace

Task<> hold_retention_lease(Scheduler& scheduler, RetentionNeeds needs) {
  // A running comparison can have read at any LSN since the previous iteration.
  Lsn previous_end_lsn = needs.get_end_lsn();
  for (Duration delay = kPollInterval;;) {
    co_await sleep_for(scheduler, std::exchange(delay, kPollInterval));
    const Lsn lsn = needs.select_lsn(std::exchange(previous_end_lsn, needs.get_end_lsn()));
    if (lsn == previous_end_lsn) continue;
    const Status status = co_await needs.request_lease(lsn, kLeaseDuration);
    if (!status) log_warning("lease_failed", {{"lsn", lsn}, {"error", status.error()}});
    if (status || !is_transient(status.error().code)) delay = kRenewalInterval;
  }
}

}  // namespace pagestore::compute
