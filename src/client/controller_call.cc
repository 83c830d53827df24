#include "client/controller_call.h"

#include "protocol/controller_messages.h"

namespace pagestore {
namespace {

// Longer than for a read, because the next seed may be a shard server with an outdated route.
constexpr Duration kProbeDelay = 100ms;

}  // namespace

ControllerCall::ControllerCall(Runtime& runtime, RpcEndpoint& endpoint, PeerMonitor& peers,
                               Seeds& seeds, const Options& options)
    : Call(runtime),
      endpoint_(endpoint),
      peers_(peers),
      seeds_(seeds),
      options_(options),
      deadline_(runtime.get_time() + options.timeout),
      operation_deadline_(runtime.get_time() +
                          std::max(options.timeout, options.operation_timeout)),
      backoff_(runtime, 5ms, 200ms),
      attempts_(seeds.addresses.size()) {
  start_round(TimePoint::min());
}

void ControllerCall::start_round(TimePoint start_time) {
  round_start_time_ = start_time;
  first_seed_index_ = seeds_.active_index;
  visited_seed_count_ = 0;
  has_other_outcome_ = false;
}

Result<Call::Step> ControllerCall::plan_step(TimePoint now) {
  if (attempts_.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "no controller address is configured");
  }
  if (has_failed_ || now >= operation_deadline_) return Failure(std::move(error_));
  if (const std::optional<Step> step = poll_attempts(now)) return *step;
  if (now >= deadline_) return Failure(std::move(error_));
  if (now >= round_start_time_) {
    if (const std::optional<Step> step = ask_next_seed(now)) return *step;
    if (error_rank_ == ErrorRank::kUnauthenticated && !has_other_outcome_) {
      return Failure(std::move(error_));
    }
    start_round(now + backoff_.take_delay());
  }
  return Step{std::min(deadline_, round_start_time_)};
}

// Returns nullopt unless a seed that is not silent is working on the request.
std::optional<Call::Step> ControllerCall::poll_attempts(TimePoint now) {
  for (size_t index = 0; index < attempts_.size(); ++index) {
    const Attempt& attempt = attempts_[index];
    if (attempt.channel == nullptr || peers_.find_outage(seeds_.addresses[index]) != nullptr)
      continue;
    if (now >= attempt.send_time + kProbeDelay) peers_.check_silence(seeds_.addresses[index]);
    const TimePoint poll_time =
        std::max(attempt.send_time + kProbeDelay, get_next_poll_time(attempt.send_time, now));
    return Step{std::min(operation_deadline_, poll_time)};
  }
  return std::nullopt;
}

std::optional<Call::Step> ControllerCall::ask_next_seed(TimePoint now) {
  while (visited_seed_count_ < attempts_.size()) {
    // The last active controller first, then the others in order: controllers precede shard
    // servers, whose routes can be outdated.
    const size_t position = visited_seed_count_++;
    const size_t index =
        position == 0 ? first_seed_index_ : position - (position <= first_seed_index_);
    const Address& address = seeds_.addresses[index];
    Attempt& attempt = attempts_[index];
    // A connection that has failed is tried again, which takes no longer than its probe.
    const PeerMonitor::Outage* outage = peers_.find_outage(address);
    if (outage != nullptr && (outage->is_silent || attempt.channel != nullptr)) {
      has_other_outcome_ = true;
      record_error(index, ErrorRank::kNoAnswer, outage->error);
      continue;
    }
    const Duration timeout = std::min(kControllerAttemptTimeout, operation_deadline_ - now);
    attempt = {endpoint_.get_channel(address), now, now + timeout};
    return Step{now + std::min(kProbeDelay, timeout), attempt.channel.get(), index, timeout};
  }
  return std::nullopt;
}

bool ControllerCall::accept_response(size_t seed_index) {
  if (!options_.is_route_request) seeds_.active_index = seed_index;
  return true;
}

void ControllerCall::handle_failure(size_t seed_index, Error error) {
  const TimePoint now = scheduler_.get_time();
  const Attempt attempt = std::exchange(attempts_[seed_index], {});
  if (has_failed_) return;
  if (!is_transient(error.code)) {
    has_failed_ = true;
    error_ = std::move(error);
    return;
  }
  const bool has_expired = now >= attempt.expiry_time;
  const bool has_answered = !attempt.channel->is_closed() && !has_expired;
  has_other_outcome_ |= has_answered || has_expired;
  ErrorRank rank = ErrorRank::kNoAnswer;
  if (error.code == ErrorCode::kUnauthenticated) rank = ErrorRank::kUnauthenticated;
  if (has_answered && error.code != ErrorCode::kNotLeader) rank = ErrorRank::kAnswer;
  if (has_answered && error.code == ErrorCode::kTimeout) {
    deadline_ = std::min(now + options_.timeout, operation_deadline_);
    backoff_.reset();
    if (!options_.is_route_request) {
      // This is the active controller, so the other seeds would only cost connections.
      seeds_.active_index = seed_index;
      start_round(now + backoff_.take_delay());
    }
  }
  record_error(seed_index, rank, std::move(error));
}

// Controllers precede shard servers, so an earlier seed's error says more at the same rank.
void ControllerCall::record_error(size_t seed_index, ErrorRank rank, Error error) {
  if (rank < error_rank_) return;
  if (rank == error_rank_ && rank != ErrorRank::kAnswer && seed_index > error_seed_index_) return;
  error_ = std::move(error);
  error_rank_ = rank;
  error_seed_index_ = seed_index;
}

}  // namespace pagestore
