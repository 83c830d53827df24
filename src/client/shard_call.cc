#include "client/shard_call.h"

#include "sharding/partition_name.h"

namespace pagestore {
namespace {

// After this long a silent replica's reads also go to a cold one.
constexpr Duration kColdFailoverDelay = 250ms;
// A reachable replica may have lost the shard and be unable to learn of it.
constexpr Duration kRefreshDelay = 50ms;
// A replica's wait for replay ends this long before the call does, so that its error arrives.
constexpr Duration kMaxReplyMargin = 20ms;
constexpr Duration kYieldDuration = 100us;

}  // namespace

Result<Call::Step> ShardCall::plan_step(TimePoint now) {
  if (queue_) deadlines_.replay += now - std::exchange(last_blocked_time_, now);
  if (now >= deadlines_.call) return make_deadline_error();
  if (!start_time_) {
    start_time_ = now;
    next_hedge_time_ = now + context_.get_overdue_delay();
    if (const Address* address = find_sharing_secondary(now)) {
      return start_attempt(*address, Purpose::kEarlyFailover, now);
    }
  } else {
    if (queue_ && caller_.count_resumed_call()) return Step{now + kYieldDuration};
    RETURN_IF_ERROR(check_shard());
    if (const Attempt* attempt = poll_attempts(now))
      return wait_for_attempt(attempt->send_time, now);
  }
  const Purpose purpose = choose_purpose(now);
  const Address* address = select_replica(purpose, now);
  const bool is_failover = purpose == Purpose::kRead || purpose == Purpose::kEarlyFailover;
  if (address != nullptr && (is_failover || context_.budget.take_retry_token())) {
    return start_attempt(*address, purpose, now);
  }
  if (error_) return Failure(std::move(*error_));
  return wait_in_queue(now);
}

Status ShardCall::check_shard() const {
  const ShardInfo* shard = context_.routes.get_route().map.find_shard(target_.shard_id);
  if (shard == nullptr || !shard->owns_lsn(target_.lsn)) {
    return make_error(ErrorCode::kWrongShard, "shard_id={} was split during the read",
                      target_.shard_id);
  }
  return context_.routes.check_readable(target_.lsn);
}

const ShardCall::Attempt* ShardCall::poll_attempts(TimePoint now) {
  const bool has_missed_lsn = std::ranges::any_of(attempts_, &Attempt::has_missed_lsn);
  const Attempt* pending_attempt = nullptr;
  for (const Attempt& attempt : attempts_) {
    if (attempt.outcome != Outcome::kPending) continue;
    // A replica that was paused starts its wait for replay late.
    if (has_missed_lsn && attempt.purpose <= Purpose::kEarlyFailover) continue;
    if (now >= attempt.send_time + context_.get_overdue_delay()) {
      context_.peers.check_silence(attempt.address);
    }
    if (context_.peers.find_outage(attempt.address) == nullptr) pending_attempt = &attempt;
  }
  return pending_attempt;
}

Call::Step ShardCall::wait_for_attempt(TimePoint send_time, TimePoint now) {
  leave_queue();
  if (now >= send_time + kRefreshDelay) caller_.count_diverted_call(now);
  if (!context_.is_nested && now >= next_hedge_time_) {
    next_hedge_time_ = now + std::min<Duration>(3 * (now - *start_time_), 1s);
    if (const Address* address = select_replica(Purpose::kHedge, now)) {
      if (context_.budget.take_hedge_token()) {
        Step step = start_attempt(*address, Purpose::kHedge, now);
        step.wake_time = std::min(deadlines_.call, get_next_poll_time(send_time, now));
        return step;
      }
      std::ignore = context_.endpoint.get_channel(*address);  // Connects ahead of a failover.
    }
  }
  return {std::min(deadlines_.call, get_next_poll_time(send_time, now))};
}

const Address* ShardCall::find_sharing_secondary(TimePoint now) {
  if (key_ == nullptr || context_.is_nested) return nullptr;
  const DatabaseRoute& route = context_.routes.get_route();
  const ShardPlacement* placement = route.find_placement(target_.shard_id);
  if (placement != nullptr && (placement->replicas.size() < 2 || placement->hot_stripe_hash)) {
    return nullptr;
  }
  const RouteCache::AddressList addresses = context_.routes.get_replica_addresses(target_.shard_id);
  if (addresses.size() < 2 || !belongs_to_secondary(placement, addresses, now)) return nullptr;
  const Address& address = *addresses[1];
  if (context_.peers.find_outage(address) != nullptr ||
      context_.peers.is_catching_up(address, now)) {
    return nullptr;
  }
  const ShardCaller::Replica* replica = caller_.find_replica(target_.shard_id, address);
  const bool is_ready =
      replica == nullptr || (!replica->is_lagging(now) && !replica->declines_hedge(Lsn{}, now));
  return is_ready ? &address : nullptr;
}

bool ShardCall::belongs_to_secondary(const ShardPlacement* placement,
                                     const RouteCache::AddressList& addresses, TimePoint now) {
  const auto is_congested = [&](size_t replica_index) {
    return placement != nullptr &&
           caller_.get_congestion(placement->replicas[replica_index].node_name).is_congested(now);
  };
  const std::string& zone = context_.routes.get_client_zone();
  const bool is_secondary_nearer = placement != nullptr && !zone.empty() &&
                                   placement->zones->size() > 1 && (*placement->zones)[0] != zone &&
                                   (*placement->zones)[1] == zone;
  const ShardInfo& shard = context_.routes.get_route().map.get_shard(target_.shard_id);
  if (caller_.get_sharing().count_read(shard, now) || is_congested(is_secondary_nearer ? 1 : 0)) {
    // A key stays at its server if the two replicas exchange their roles.
    return ReadSharing::get_partition(*key_) == (*addresses[1] < *addresses[0] ? 0 : 1);
  }
  return is_secondary_nearer && !ReadSharing::is_sampled(*key_);
}

CongestionMeter* ShardCall::find_congestion(const Address& address) {
  const ShardPlacement* placement = context_.routes.get_route().find_placement(target_.shard_id);
  if (placement == nullptr) return nullptr;
  const auto replica = std::ranges::find(placement->replicas, address, &WorkerLocation::address);
  return replica != placement->replicas.end() ? &caller_.get_congestion(replica->node_name)
                                              : nullptr;
}

void ShardCall::record_timing(size_t attempt_index, const ReadTiming& timing) {
  const Attempt& attempt = attempts_[attempt_index];
  if (attempt.congestion == nullptr) return;
  const TimePoint now = scheduler_.get_time();
  attempt.congestion->record_reply(timing, now - attempt.send_time,
                                   scheduler_.get_backlog_duration(), now);
}

ShardCall::Purpose ShardCall::choose_purpose(TimePoint now) const {
  if (error_ && error_->code == ErrorCode::kOverloaded) return Purpose::kHedge;
  if (error_ && error_->code == ErrorCode::kTimeout) return Purpose::kLastResort;
  if (!context_.peers.has_outage()) return Purpose::kRead;
  const RouteCache::AddressList addresses = context_.routes.get_replica_addresses(target_.shard_id);
  const PeerMonitor::Outage* outage =
      addresses.empty() ? nullptr : context_.peers.find_outage(*addresses.front());
  const bool is_early =
      outage != nullptr && outage->is_silent && now < outage->start_time + kColdFailoverDelay;
  return is_early ? Purpose::kEarlyFailover : Purpose::kRead;
}

const Address* ShardCall::select_replica(Purpose purpose, TimePoint now) {
  if (purpose == Purpose::kHedge && context_.is_nested) return nullptr;
  const RouteCache::AddressList addresses = context_.routes.get_replica_addresses(target_.shard_id);
  if (addresses.size() > 1 && attempts_.empty()) {
    const ShardPlacement* placement = context_.routes.get_route().find_placement(target_.shard_id);
    if (placement != nullptr && placement->hot_stripe_hash) {
      rotation_ = context_.runtime.get_random() % addresses.size();
    }
  }
  const Address* lagging_address = nullptr;
  for (size_t index = 0; index < addresses.size(); ++index) {
    const Address* address = addresses[(index + rotation_) % addresses.size()];
    const auto* attempt = std::ranges::find(attempts_, *address, &Attempt::address);
    if (attempt != attempts_.end() && attempt->outcome != Outcome::kRepeatable) continue;
    if (index == 1 && attempts_.empty()) caller_.count_diverted_call(now);
    if (context_.peers.find_outage(*address) != nullptr) continue;
    const ShardCaller::Replica* replica = caller_.find_replica(target_.shard_id, *address);
    if (replica == nullptr) return address;
    if (replica->refusal && (purpose == Purpose::kHedge || now < replica->next_trial_time))
      continue;
    // A secondary refuses a damaged key, which can take longer than the interval between trials.
    if (replica->refusal && attempt != attempts_.end() && error_ &&
        error_->code == ErrorCode::kCorruption) {
      continue;
    }
    if (purpose == Purpose::kHedge && replica->declines_hedge(target_.lsn, now)) continue;
    if (purpose == Purpose::kEarlyFailover && replica->declines_hedge(Lsn{}, now)) continue;
    if (!replica->is_lagging(now)) return address;
    if (lagging_address == nullptr) lagging_address = address;
  }
  return lagging_address;
}

Call::Step ShardCall::start_attempt(const Address& address, Purpose purpose, TimePoint now) {
  leave_queue();
  if (ShardCaller::Replica* replica = caller_.find_replica(target_.shard_id, address);
      replica != nullptr && replica->refusal) {
    replica->record_trial(now);
  }
  auto* attempt = std::ranges::find(attempts_, address, &Attempt::address);
  if (attempt == attempts_.end()) attempt = &attempts_.emplace_back(Attempt{address});
  attempt->channel = context_.endpoint.get_channel(address);
  attempt->send_time = now;
  attempt->purpose = purpose;
  attempt->outcome = Outcome::kPending;
  attempt->congestion = find_congestion(address);
  target_.prefers_compression =
      attempt->congestion != nullptr && attempt->congestion->is_link_congested(now);

  const Duration timeout = deadlines_.call - now;
  const Duration replay_wait =
      std::min(deadlines_.replay - now, timeout - std::min(timeout / 4, kMaxReplyMargin));
  target_.max_replay_wait_ms =
      purpose == Purpose::kHedge ? 0 : std::max(replay_wait, Duration::zero()) / 1ms;
  target_.is_hedge = purpose == Purpose::kHedge || purpose == Purpose::kEarlyFailover;
  return {now + std::min(timeout, context_.get_overdue_delay()), attempt->channel.get(),
          static_cast<size_t>(attempt - attempts_.begin()), timeout};
}

Call::Step ShardCall::wait_in_queue(TimePoint now) {
  if (!queue_) {
    queue_ = caller_.get_blocked_calls(target_.shard_id);
    queue_entry_ = queue_->emplace(deadlines_.call, this);
  }
  last_blocked_time_ = now;
  if (queue_entry_ != queue_->begin()) return {deadlines_.call};
  context_.routes.request_refresh();
  return {
      std::min(deadlines_.call, now + std::clamp<Duration>((now - *start_time_) / 4, 1ms, 20ms))};
}

void ShardCall::leave_queue() {
  if (!queue_) return;
  const bool was_first = queue_entry_ == queue_->begin();
  queue_->erase(queue_entry_);
  if (was_first && !queue_->empty()) queue_->begin()->second->wake();
  queue_.reset();
}

bool ShardCall::accept_response(size_t attempt_index) {
  const Attempt& winner = attempts_[attempt_index];
  context_.routes.fetch_if_outdated(winner.address);
  if (ShardCaller::Replica* replica = caller_.find_replica(target_.shard_id, winner.address)) {
    replica->refusal.reset();
    if (attempts_.size() > 1) replica->lost_race_count = 0;
  }
  if (winner.purpose <= Purpose::kEarlyFailover) return true;
  const TimePoint now = scheduler_.get_time();
  // A race between two replicas that both work is a cost. Otherwise the token was well spent.
  bool is_duplicate = false;
  for (const Attempt& loser : attempts_) {
    if (&loser == &winner) continue;
    ShardCaller::Replica& replica = caller_.get_replica(target_.shard_id, loser.address);
    if (loser.has_missed_lsn) replica.record_missed_lsn(now);
    if (loser.outcome != Outcome::kPending) continue;
    // A longer diversion would fill the winner's link, and the two would exchange all reads in
    // turn.
    if (winner.congestion != nullptr && winner.congestion->is_congested(now) &&
        !replica.is_lagging(now)) {
      replica.lagging_end_time = TimePoint::min();
    }
    replica.record_lost_race(now);
    is_duplicate |= !replica.is_lagging(now);
  }
  if (!is_duplicate) context_.budget.return_token();
  return true;
}

void ShardCall::handle_failure(size_t attempt_index, Error error) {
  const TimePoint now = scheduler_.get_time();
  if (now >= deadlines_.call) return;
  Attempt& attempt = attempts_[attempt_index];
  attempt.outcome = Outcome::kRepeatable;
  if (context_.peers.report_failure(attempt.address, *attempt.channel, error)) {
    return context_.routes.request_refresh();
  }
  ShardCaller::Replica& replica = caller_.get_replica(target_.shard_id, attempt.address);
  const bool is_unserved =
      error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kNotLeader;
  const bool may_decline =
      attempt.purpose == Purpose::kHedge || attempt.purpose == Purpose::kEarlyFailover;
  if (may_decline && (is_unserved || error.code == ErrorCode::kOverloaded)) {
    return replica.record_declined_hedge(Lsn{}, now);
  }
  if (error.code == ErrorCode::kOverloaded && attempt.congestion != nullptr) {
    attempt.congestion->record_overload(now);
  }
  if (attempt.purpose == Purpose::kHedge && error.code == ErrorCode::kTimeout) {
    return replica.record_declined_hedge(target_.lsn, now);
  }
  if (is_unserved) {
    context_.routes.request_refresh();
    return replica.record_refusal(std::move(error), now);
  }
  replica.refusal.reset();
  attempt.outcome = Outcome::kFailed;
  attempt.has_missed_lsn = error.code == ErrorCode::kTimeout;
  // A replica that has waited for the LSN knows more than one that was only asked afterwards.
  if (attempt.purpose != Purpose::kLastResort) error_ = std::move(error);
}

Failure ShardCall::make_deadline_error() const {
  if (error_) return Failure(*error_);
  const std::string name = describe_partition(context_.routes.get_route().map, target_.shard_id);
  const auto* attempt = std::ranges::find(attempts_, Outcome::kPending, &Attempt::outcome);
  if (attempt != attempts_.end()) {
    // The deadline can fall within the round trip of one of many refusals.
    const ShardCaller::Replica* replica = caller_.find_replica(target_.shard_id, attempt->address);
    if (replica != nullptr && replica->refusal &&
        deadlines_.call < attempt->send_time + context_.get_overdue_delay()) {
      return Failure(*replica->refusal);
    }
    const std::string refusal = replica != nullptr && replica->refusal
                                    ? "; its last refusal: " + replica->refusal->message
                                    : "";
    return make_error(ErrorCode::kTimeout, "no reply before the deadline: {} address={}{}", name,
                      attempt->address, refusal);
  }
  const RouteCache::AddressList addresses = context_.routes.get_replica_addresses(target_.shard_id);
  for (const Address* address : addresses) {
    if (const auto* outage = context_.peers.find_outage(*address)) {
      return wrap_error(outage->error,
                        "{}; start that server, or check the controllers and etcd, without which "
                        "{} does not fail over",
                        outage->error.message, name);
    }
    const ShardCaller::Replica* replica = caller_.find_replica(target_.shard_id, *address);
    if (replica != nullptr && replica->refusal) return Failure(*replica->refusal);
  }
  if (addresses.empty()) {
    return make_error(ErrorCode::kUnavailable, "{} has no server", name);
  }
  return make_error(ErrorCode::kTimeout, "the deadline passed before a read of {} was sent", name);
}

}  // namespace pagestore
