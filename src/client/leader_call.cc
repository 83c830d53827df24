#include "client/leader_call.h"

namespace pagestore {
namespace {

// A leader that answers probes may still have lost its majority.
constexpr Duration kRefreshDelay = 100ms;
constexpr Duration kPollInterval = 10ms;

}  // namespace

Result<Call::Step> LeaderCall::plan_step(TimePoint now) {
  if (has_failed_ || now >= deadline_) {
    if (error_) return Failure(std::move(*error_));
    return make_error(ErrorCode::kTimeout,
                      "no reply from the log leader before the deadline: address={}", address_);
  }
  RouteCache& routes = context_.routes;
  RETURN_IF_ERROR(routes.check_exists());
  const uint64_t epoch = routes.get_route().log.epoch;
  if (channel_ != nullptr && epoch == epoch_) {
    if (now >= send_time_ + context_.get_overdue_delay()) context_.peers.check_silence(address_);
    if (now >= send_time_ + kRefreshDelay || context_.peers.find_outage(address_) != nullptr) {
      routes.request_refresh();
    }
    return Step{std::min(deadline_, now + kPollInterval)};
  }
  if (now < retry_time_) return Step{std::min(deadline_, retry_time_)};

  Result<Address> address = routes.get_leader_address();
  const PeerMonitor::Outage* outage = address ? context_.peers.find_outage(*address) : nullptr;
  if (!address || outage != nullptr) {
    error_ = address ? outage->error : address.error();
    routes.request_refresh();
    return Step{std::min(deadline_, now + kPollInterval)};
  }
  if (attempt_index_ == 0) context_.budget.count_request();
  address_ = std::move(*address);
  channel_ = context_.endpoint.get_channel(address_);
  epoch_ = epoch;
  send_time_ = now;
  return Step{std::min(deadline_, now + kPollInterval), channel_.get(), ++attempt_index_,
              deadline_ - now};
}

void LeaderCall::handle_failure(size_t attempt_index, Error error) {
  if (attempt_index != attempt_index_) return;
  const TimePoint now = scheduler_.get_time();
  context_.peers.report_failure(address_, *std::exchange(channel_, nullptr), error);
  if (is_transient(error.code)) context_.routes.request_refresh();
  has_failed_ = !is_transient(error.code) ||
                (error.code == ErrorCode::kOverloaded && !context_.budget.take_retry_token());
  retry_time_ = now + backoff_.take_delay();
  // The expiry of the last attempt says less than the error that caused it.
  if (!error_ || now < deadline_) error_ = std::move(error);
}

}  // namespace pagestore
