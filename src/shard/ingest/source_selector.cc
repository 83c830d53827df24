#include "shard/ingest/source_selector.h"

#include <algorithm>

#include "base/metrics.h"
#include "base/test_hook.h"

namespace pagestore {
namespace {

// Between two checks while reads wait, or while another member is ahead of the stream. A member is
// stalled if it lacks a commit that another one had at the previous check.
constexpr Duration kCheckInterval = 50ms;
// Between other checks; the second is for a live stream without new entries.
constexpr Duration kBusyCheckInterval = 200ms;
constexpr Duration kIdleCheckInterval = 2s;
// Below kMinSilenceDuration, so that its expiry closes no channel.
constexpr Duration kCommitIndexTimeout = 100ms;
constexpr Duration kMinSilenceTimeout = 200ms;
constexpr Duration kMaxSilenceTimeout = 16 * kMinSilenceTimeout;
// A source answers probes from memory, so only the position shows that its reads are stalled.
constexpr Duration kMinCatchUpTimeout = 3s;
constexpr Duration kFailureAvoidanceDuration = 200ms;
constexpr Duration kStallAvoidanceDuration = 2 * kIdleCheckInterval + 1s;
// For the followers of a leader that delegates. It lacks the bandwidth for their streams, and
// replaces a delegate that stays behind.
constexpr Duration kDelegateAvoidanceDuration = 400ms;

Counter& move_counter =
    get_counter("shard_stream_moves_total", "Open streams that moved to another log replica");

}  // namespace

SourceSelector::SourceSelector(Scheduler& scheduler, StreamChannels& channels,
                               const HostedDatabase& database, StateGetter get_state)
    : scheduler_(scheduler),
      channels_(channels),
      database_(database),
      get_state_(std::move(get_state)),
      stays_at_stalled_source_(is_test_hook_active("defect.shard.stay_at_stalled_source")),
      silence_timeout_(kMinSilenceTimeout),
      catch_up_timeout_(kMinCatchUpTimeout),
      check_signal_(scheduler) {}

void SourceSelector::inherit_state(const SourceSelector& parent) {
  phase_ = parent.phase_;
  delegate_name_ = parent.delegate_name_;
  avoidance_end_times_ = parent.avoidance_end_times_;
}

std::vector<const LogMember*> SourceSelector::list_members() const {
  const LogPlacement& log = database_.get_route().log;
  std::vector<const LogMember*> members;
  for (const LogMember& member : log.members) {
    if (!member.is_disk_lost) members.push_back(&member);
  }
  for (const LogMember& member : log.leaving_members) {
    if (log.is_leader(member.location)) members.push_back(&member);
  }
  return members;
}

SourceSelector::Rank SourceSelector::rank_member(const LogMember& member, TimePoint now) {
  const Address& address = member.location.address;
  const auto avoidance = avoidance_end_times_.find(address);
  const bool prefers_follower = phase_ == Phase::kCatchingUp || !delegate_name_.empty();
  return {.is_unreachable = channels_.is_unreachable(address, silence_timeout_),
          .avoidance_end_time =
              avoidance != avoidance_end_times_.end() ? std::max(now, avoidance->second) : now,
          .is_not_delegate = member.location.node_name != delegate_name_,
          .is_second_choice = is_leader(address) == prefers_follower};
}

bool SourceSelector::is_usable(const LogMember& member) {
  const TimePoint now = scheduler_.get_time();
  const Rank rank = rank_member(member, now);
  return !rank.is_unreachable && rank.avoidance_end_time == now;
}

bool SourceSelector::is_leader(const Address& address) const {
  const LogMember* leader = database_.get_route().find_log_leader();
  return leader != nullptr && leader->location.address == address;
}

bool SourceSelector::is_delegate(const Address& address) const {
  const LogMember* delegate = database_.get_route().find_log_member(delegate_name_);
  return delegate != nullptr && delegate->location.address == address;
}

// Equal ranks keep the order of the route, so all lagging shards of a database choose one follower.
const LogMember* SourceSelector::choose_source() {
  const std::vector<const LogMember*> members = list_members();
  if (members.empty()) return nullptr;
  const TimePoint now = scheduler_.get_time();
  return std::ranges::min(members, {},
                          [&](const LogMember* member) { return rank_member(*member, now); });
}

bool SourceSelector::accepts_referral(const LogMember& source) {
  return phase_ == Phase::kNormal && is_leader(source.location.address) &&
         std::ranges::any_of(list_members(), [&](const LogMember* member) {
           return member != &source && is_usable(*member);
         });
}

void SourceSelector::record_failure(const Address& address) {
  // Every member of a new log refuses until the first commit, of which the leader learns first.
  if (!database_.get_route().log.is_created && is_leader(address)) return;
  avoid_address(address, kFailureAvoidanceDuration);
}

void SourceSelector::record_live_stream() {
  phase_ = phase_ == Phase::kCatchingUp ? Phase::kReturning : Phase::kNormal;
  check_signal_.notify_all();
}

void SourceSelector::record_delegate(const std::string& node_name) {
  if (node_name == delegate_name_) return;
  delegate_name_ = node_name;
  check_signal_.notify_all();
}

void SourceSelector::avoid_address(const Address& address, Duration duration) {
  const TimePoint now = scheduler_.get_time();
  absl::erase_if(avoidance_end_times_, [&](const auto& entry) { return entry.second <= now; });
  TimePoint& end_time = avoidance_end_times_.try_emplace(address, now).first->second;
  end_time = std::max(end_time, now + duration);
}

// A stream always leaves a leader that delegates.
bool SourceSelector::should_leave(const Address& address, bool may_leave_usable_source) {
  const LogMember* best = choose_source();
  if (best == nullptr || best->location.address == address || !is_usable(*best) ||
      channels_.is_unreachable(best->location.address, 0s)) {
    return false;
  }
  if (is_leader(address) && best->location.node_name == delegate_name_) return true;
  const TimePoint now = scheduler_.get_time();
  return std::ranges::none_of(list_members(), [&](const LogMember* member) {
    return member->location.address == address && is_usable(*member) &&
           (!may_leave_usable_source || rank_member(*member, now) == rank_member(*best, now));
  });
}

Task<uint64_t> SourceSelector::avoid_stalled_members(uint64_t min_commit_index,
                                                     Address exempt_address) {
  std::vector<std::pair<Address, Future<Result<uint64_t>>>> calls;
  const std::vector<const LogMember*> members = list_members();
  // The link of a leader that delegates is full, so its probe would delay every round.
  const bool skips_leader =
      !delegate_name_.empty() && std::ranges::count_if(members, [&](const LogMember* member) {
                                   const Address& address = member->location.address;
                                   return !is_leader(address) &&
                                          !channels_.is_unreachable(address, silence_timeout_);
                                 }) > 1;
  for (const LogMember* member : members) {
    const Address& address = member->location.address;
    if (skips_leader && is_leader(address)) continue;
    calls.emplace_back(address, channels_.get_channel(address)->call(
                                    ProbeStreamRequest{database_.get_id()}, kCommitIndexTimeout));
    channels_.check_silence(address);
  }
  uint64_t max_commit_index = 0;
  for (auto& [address, call] : calls) {
    const Result<uint64_t> commit_index = co_await call;
    if (!commit_index) continue;
    max_commit_index = std::max(max_commit_index, *commit_index);
    if (*commit_index < min_commit_index && address != exempt_address &&
        !is_defect_enabled(stays_at_stalled_source_)) {
      const bool is_preferred =
          is_delegate(address) || (!delegate_name_.empty() && !is_leader(address));
      avoid_address(address, is_preferred ? kDelegateAvoidanceDuration : kStallAvoidanceDuration);
    }
  }
  co_return max_commit_index;
}

// A live stream at the leader costs no timer and no request until a read waits for it in vain.
Task<> SourceSelector::wait_for_better_source(Address address) {
  uint64_t commit_index = 0;
  StreamState state = get_state_();
  TimePoint progress_time = scheduler_.get_time();
  while (true) {
    const uint64_t previous_index = state.index;
    const bool was_live = state.is_live;
    co_await sleep_for(scheduler_, kCheckInterval);
    state = get_state_();
    const bool has_advanced = state.index != previous_index;
    const bool needs_probe =
        !is_leader(address) || (!has_advanced && (state.has_waiting_reads || !state.is_live));
    const bool has_probe_token = needs_probe && channels_.take_probe_token();
    if (has_probe_token) {
      commit_index =
          co_await avoid_stalled_members(commit_index, state.is_live ? Address() : address);
      state = get_state_();
    }
    if (was_live || state.is_live || state.index != previous_index) {
      progress_time = scheduler_.get_time();
      if (state.index != previous_index) catch_up_timeout_ = kMinCatchUpTimeout;
    } else if (scheduler_.get_time() >= progress_time + catch_up_timeout_ &&
               !channels_.is_transferring_frame(address)) {
      // A transfer only defers the timeout, because the frame may belong to another stream.
      catch_up_timeout_ *= 2;
      // Outlasts the attempt at the next source, so that the third one is also tried.
      avoid_address(address, 2 * catch_up_timeout_);
    }
    // A catch-up stays where it may share a cursor. The token bounds the rate at which a worker's
    // streams return to a leader, which refuses them while it restarts.
    if (should_leave(address, state.is_live && (has_probe_token || !needs_probe))) break;
    if (state.has_waiting_reads || (!has_advanced && state.index < commit_index)) continue;
    if (state.is_live && is_leader(address) && delegate_name_.empty()) {
      co_await check_signal_.wait();
      state = get_state_();
      progress_time = scheduler_.get_time();
    } else {
      const bool is_idle = state.is_live && !has_advanced;
      co_await check_signal_.wait_until(scheduler_.get_time() +
                                        (is_idle ? kIdleCheckInterval : kBusyCheckInterval));
    }
  }
  move_counter.Increment();
  silence_timeout_ = std::exchange(last_move_index_, state.index) == state.index && !state.is_live
                         ? std::min(2 * silence_timeout_, kMaxSilenceTimeout)
                         : kMinSilenceTimeout;
}

}  // namespace pagestore
