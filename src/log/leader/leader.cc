// Replication, commit and membership.
#include "log/leader/leader.h"

#include "base/trace.h"
#include "log/archive/backlog_archiver.h"
#include "log/archive/epoch_starts.h"
#include "log/replication/follower.h"

namespace pagestore {
namespace {

constexpr Duration kActivityDuration = 3s;
// For which a closed log waits for its deletion. The log must still be polled at its end.
constexpr Duration kMaxClosedDuration = 2s;
static_assert(kMaxClosedDuration < kActivityDuration);

constexpr Duration kSpaceProbeInterval = 500ms;

}  // namespace

Leader::Leader(ReplicaPtr replica, PeerLinks& links, Callback on_activity)
    : environment_(replica->get_environment()),
      replica_(std::move(replica)),
      links_(links),
      epoch_(replica_->find_route()->log.epoch),
      election_signal_(environment_.runtime),
      proposal_mutex_(environment_.runtime, 1),
      release_mutex_(environment_.runtime, 1),
      expiry_timer_(environment_.runtime),
      on_activity_(std::move(on_activity)) {}

// A queued stream and its link refer to each other.
Leader::~Leader() {
  for (const auto& stream : streams_) stream->close();
}

void Leader::start() {
  mark_active();
  if (replica_->get_promised_epoch() != epoch_) {
    is_stopped_ = true;
    return admission_.stop(check_leading().error());
  }
  replica_->set_listeners({.on_synced = [this] { advance_commit_index(); },
                           .on_archived =
                               [this] {
                                 schedule_streams();
                                 admission_.grant_credits();
                               },
                           .on_step_down = [this] { stop(); }});
  LogDelegation delegation = replica_->get_delegation();
  // The previous leader's link was the limit, so this one's probably is.
  if (!delegation.primary_source.empty()) environment_.mark_link_limited();
  delegation.proof_key = environment_.runtime.get_random();
  replica_->set_delegation(std::move(delegation));
  election_ = std::make_unique<Election>(replica_, links_, epoch_);
  environment_.tasks.spawn(become_leader(shared_from_this()));
}

void Leader::stop() {
  if (std::exchange(is_stopped_, true)) return;
  replica_->set_listeners({});
  if (election_) election_->cancel();
  for (const auto& stream : std::exchange(streams_, {})) stream->close();
  for (Waiters* waiters : {&commit_waiters_, &confirmation_waiters_}) {
    for (const auto& [value, waiter] : *waiters) waiter.promise.set_value(check_leading());
    waiters->clear();
  }
  admission_.stop(check_leading().error());
  entry_waiters_.fail_all();
  expiry_timer_.cancel();
  delegation_timer_.cancel();
  staged_chunk_ = nullptr;
  election_signal_.notify_all();
  mark_active();
}

Status Leader::check_leading() const {
  if (!is_stopped_) return {};
  return make_error(ErrorCode::kNotLeader, "node={} no longer leads database_id={} in epoch={}",
                    environment_.context.node.name, replica_->get_database_id(), epoch_);
}

Task<> Leader::become_leader([[maybe_unused]] std::shared_ptr<Leader> self) {
  Result<Voters> voters = co_await election_->run();
  const bool starts_with_import = election_->starts_with_import();
  const std::optional<BranchPoint> branch_point = election_->get_branch_point();
  const std::optional<LogTail> archive_tail = election_->get_archive_tail();
  epoch_starts_ = list_idle_epoch_starts(*replica_);
  if (!election_->has_current_majority() && replica_->get_last_index() != 0) {
    epoch_starts_.push_back({epoch_, replica_->get_last_index() + 1});
  }
  is_epoch_start_due_ = !epoch_starts_.empty();
  election_ = nullptr;
  if (!voters || is_stopped_) {
    stop();
    co_return;
  }
  writer_contacts_.record_election(environment_.runtime.get_time());
  if (archive_tail && replica_->get_last_index() == 0) start_archived_log(*archive_tail, *voters);
  const bool omits_own_entry = is_defect_enabled(environment_.defects.commits_without_own_epoch) &&
                               replica_->get_last_state().map;
  commits_.start_epoch(replica_->get_commit_index(),
                       replica_->get_last_index() + (omits_own_entry ? 0 : 1));
  voters_ = std::make_shared<const Voters>(*voters);
  if (branch_point && replica_->get_last_index() == 0) start_branch_log(*branch_point, *voters);
  ready_index_ =
      omits_own_entry ? commits_.get_first_own_index() : propose_voters(std::move(*voters));
  if (LogState state = make_next_state(); !state.map) {
    const ShardMap& map = replica_->find_route()->map;
    state.map = std::make_shared<const ShardMap>(map);
    if (starts_with_import) state.tail.import_lsn = kUnknownImportLsn;
    ready_index_ = propose(state, MapEntry{map});
  }
  update_streams();
  start_delegation_timer();
  advance_commit_index();
  election_signal_.notify_all();
}

LogState Leader::make_next_state() const {
  LogState state = replica_->get_last_state();
  state.tail.position.epoch = epoch_;
  ++state.tail.position.index;
  return state;
}

uint64_t Leader::propose(const LogState& state, EntryBody body) {
  const LogEntry entry{state.tail.position, replica_->get_last_state().tail.cursor,
                       std::move(body)};
  return replicate_entry(state, encode_entry(entry, /*compresses=*/false));
}

// The appends of one socket read share their sends and their write. Under overload a read returns
// more of them, so the cost of each falls.
uint64_t Leader::replicate_entry(const LogState& state, const EncodedEntry& encoded) {
  if (unsent_payloads_.empty()) {
    environment_.runtime.post([weak_self = weak_from_this()] {
      if (const auto self = weak_self.lock()) self->send_entries();
    });
  }
  trace_event(TraceEvent::kEntryProposed, state.tail.position.index, state.tail.position.lsn.value,
              state.tail.sequence);
  unsent_payloads_.push_back(encoded.uncompressed_payload);
  const LogState& previous = replica_->get_last_state();
  replica_->store_entry(
      {{make_state_change(state, previous), previous.tail.position.epoch, encoded.crc},
       encoded.payload});
  mark_active();
  return state.tail.position.index;
}

void Leader::schedule_streams() {
  for (const auto& stream : streams_) stream->schedule();
}

void Leader::send_entries() {
  const std::vector<Buffer> payloads = std::exchange(unsent_payloads_, {});
  if (payloads.empty() || is_stopped_) return;
  for (const auto& stream : streams_) stream->send_now();
  environment_.journal.flush();
  for (const Buffer& payload : payloads) replica_->announce_entry(payload);
}

// As in Raft, a membership takes effect when it is appended.
uint64_t Leader::propose_voters(Voters voters) {
  for (LogMember& voter : voters) voter = replica_->resolve_member(voter);
  LogState state = make_next_state();
  if (!state.voters || *state.voters != voters)
    state.voters = std::make_shared<const Voters>(voters);
  voters_ = state.voters;
  membership_index_ = propose(state, MembershipEntry{std::move(voters)});
  return membership_index_;
}

void Leader::handle_route_change() {
  mark_active();
  if (is_stopped_) return;
  admission_.handle_route_change();
  if (election_) return election_->retry_now();
  update_streams();
  reconcile_membership();
}

void Leader::handle_handshake_request(const LogMember& sender, InstanceId instance_id) {
  if (election_) return election_->retry_now();
  if (FollowerStream* stream = find_stream(sender)) stream->handle_handshake_request(instance_id);
}

FollowerStream* Leader::find_stream(const LogMember& member) const {
  const auto stream = std::ranges::find_if(streams_, [&](const auto& candidate) {
    return is_same_member(candidate->get_member(), member);
  });
  return stream != streams_.end() ? stream->get() : nullptr;
}

// Streams go to the voters, and to the desired members that are not voters yet: the learners.
void Leader::update_streams() {
  std::vector<LogMember> followers;
  for (const Voters* members : {&get_voters(), &replica_->find_route()->log.members}) {
    for (const LogMember& listed : *members) {
      LogMember member = replica_->resolve_member(listed);
      if (!member.is_disk_lost && !is_same_member(member, environment_.self) &&
          find_member(followers, member) == nullptr) {
        followers.push_back(std::move(member));
      }
    }
  }
  std::erase_if(streams_, [&](const auto& stream) {
    if (std::ranges::find(followers, stream->get_member()) != followers.end()) return false;
    stream->close();
    return true;
  });
  for (const LogMember& member : followers) {
    if (find_stream(member) != nullptr) continue;
    StreamOwner& owner = *this;
    streams_.push_back(
        std::make_shared<FollowerStream>(owner, replica_, epoch_, member, links_.get_link(member)));
    streams_.back()->restart();
  }
}

bool Leader::is_caught_up(const LogMember& member) const {
  if (is_same_member(member, environment_.self)) {
    return !replica_->is_recovering() && !replica_->is_incomplete_on_disk();
  }
  const FollowerStream* stream = find_stream(member);
  return stream != nullptr && stream->is_caught_up() && stream->get_link().is_reachable();
}

// Prefers a voter that is not keeping up, and removes this replica last.
const LogMember* Leader::choose_removed_voter() const {
  const auto get_rank = [&](const LogMember& voter) {
    return std::pair(is_caught_up(voter), is_same_member(voter, environment_.self));
  };
  const LogMember* chosen = nullptr;
  for (const LogMember& voter : get_voters()) {
    if (find_member(replica_->find_route()->log.members, voter) != nullptr) continue;
    if (chosen == nullptr || get_rank(voter) < get_rank(*chosen)) chosen = &voter;
  }
  return chosen;
}

// Changes one voter at a time, and only after an entry of this epoch is committed.
void Leader::reconcile_membership() {
  const Voters& desired = replica_->find_route()->log.members;
  if (is_tail_reserved_ || desired.empty() ||
      replica_->get_commit_index() < std::max(membership_index_, ready_index_) ||
      has_same_members(desired, get_voters())) {
    return;
  }
  Voters voters = get_voters();
  if (voters.size() > desired.size()) {
    const LogMember* removed = choose_removed_voter();
    if (removed == nullptr) return;
    std::erase_if(voters, [&](const LogMember& voter) { return is_same_member(voter, *removed); });
  } else {
    const auto learner = std::ranges::find_if(desired, [&](const LogMember& member) {
      return find_member(voters, member) == nullptr && is_caught_up(member);
    });
    if (learner == desired.end()) return;
    // A lost voter leaves first. Otherwise the loss of the new one would leave two of four.
    const auto lost_voter = std::ranges::find_if(voters, [&](const LogMember& voter) {
      return find_member(desired, voter) == nullptr && replica_->resolve_member(voter).is_disk_lost;
    });
    if (lost_voter != voters.end() && voters.size() == desired.size()) {
      voters.erase(lost_voter);
    } else {
      voters.push_back(*learner);
    }
  }
  // No further change could follow one that cannot commit, so a returning disk would be a learner.
  const size_t caught_up_count =
      std::ranges::count_if(voters, std::bind_front(&Leader::is_caught_up, this));
  if (caught_up_count < get_majority(voters.size())) return;
  propose_voters(std::move(voters));
  update_streams();
}

bool Leader::has_majority(bool counts_self,
                          absl::FunctionRef<bool(const FollowerStream&)> is_satisfied) const {
  const size_t voter_count = std::ranges::count_if(get_voters(), [&](const LogMember& voter) {
    if (is_same_member(voter, environment_.self)) return counts_self;
    const FollowerStream* stream = find_stream(voter);
    return stream != nullptr && is_satisfied(*stream);
  });
  return voter_count >= get_majority(get_voters().size());
}

VoterValues<VoterProgress> Leader::collect_progress() const {
  const bool counts_unsynced = is_defect_enabled(environment_.defects.acknowledges_before_sync);
  VoterValues<VoterProgress> voters;
  for (const LogMember& voter : get_voters()) {
    VoterProgress& progress = voters.emplace_back();
    if (is_same_member(voter, environment_.self)) {
      progress = {counts_unsynced ? replica_->get_last_index() : replica_->get_synced_index(),
                  own_durable_index_, commits_.get_current_round()};
    } else if (const FollowerStream* stream = find_stream(voter)) {
      progress = {stream->get_counted_index(), stream->get_durable_index(),
                  stream->get_confirmed_round()};
    }
    if (counts_unsynced || is_defect_enabled(environment_.defects.commits_without_durable_end)) {
      progress.durable_index = progress.synced_index;
    }
  }
  return voters;
}

Task<> Leader::store_own_durable_end([[maybe_unused]] std::shared_ptr<Leader> self) {
  Journal& journal = environment_.journal;
  const uint64_t index = replica_->get_synced_index();
  co_await journal.wait_until_durable(journal.get_synced_ticket());
  own_durable_index_ = index;
  is_storing_durable_end_ = false;
  advance_commit_index();
}

void Leader::on_follower_progress() { advance_commit_index(); }

void Leader::advance_commit_index() {
  if (!voters_ || is_stopped_) return;
  if (replica_->is_recovering() && replica_->get_synced_index() >= commits_.get_first_own_index()) {
    replica_->finish_recovery();
  }
  if (commits_.apply_progress(collect_progress(), replica_->get_last_index())) {
    const uint64_t index = commits_.get_commit_index();
    trace_event(TraceEvent::kEntryCommitted, index);
    update_delegation();
    replica_->advance_commit_index(index);
    schedule_streams();
    send_commit_index_to_primary_source();
    mark_active();
    start_archiving_backlog(replica_);
    admission_.grant_credits();
    if (is_stopped_) return;
  }
  const auto release_waiters = [](Waiters& waiters, uint64_t reached_value) {
    while (!waiters.empty() && waiters.begin()->first <= reached_value) {
      waiters.extract(waiters.begin()).mapped().promise.set_value({});
    }
  };
  release_waiters(commit_waiters_, replica_->get_commit_index());
  entry_waiters_.notify_through(replica_->get_commit_index());
  release_waiters(confirmation_waiters_, commits_.get_confirmed_round());
  reconcile_membership();
  if (replica_->get_synced_index() > std::max(own_durable_index_, replica_->get_commit_index()) &&
      !std::exchange(is_storing_durable_end_, true)) {
    environment_.tasks.spawn(store_own_durable_end(shared_from_this()));
  }
}

Future<Status> Leader::wait_for_commit(uint64_t index) {
  if (is_stopped_ || index <= replica_->get_commit_index())
    return make_ready_future(check_leading());
  return add_waiter(commit_waiters_, index);
}

Future<Status> Leader::confirm_leadership() {
  if (is_stopped_) return make_ready_future(check_leading());
  Future<Status> future = add_waiter(confirmation_waiters_, commits_.start_confirmation_round());
  for (const auto& stream : streams_) {
    stream->schedule();
    stream->get_link().send_soon();
  }
  advance_commit_index();
  return future;
}

Future<Status> Leader::add_waiter(Waiters& waiters, uint64_t value) {
  const Duration timeout = environment_.options.request_timeout;
  if (!std::exchange(is_expiry_timer_running_, true)) {
    expiry_timer_.start(timeout / 4, [this] { expire_waiters(); });
  }
  const Waiter waiter{Promise<Status>(environment_.runtime),
                      environment_.runtime.get_time() + timeout};
  waiters.emplace(value, waiter);
  return waiter.promise.get_future();
}

void Leader::expire_waiters() {
  const TimePoint now = environment_.runtime.get_time();
  for (Waiters* waiters : {&commit_waiters_, &confirmation_waiters_}) {
    std::erase_if(*waiters, [&](const auto& item) {
      if (item.second.deadline > now) return false;
      item.second.promise.set_value(make_error(ErrorCode::kUnavailable,
                                               "no majority of database_id={} answered in epoch={}",
                                               replica_->get_database_id(), epoch_));
      return true;
    });
  }
  is_expiry_timer_running_ = !commit_waiters_.empty() || !confirmation_waiters_.empty();
  if (!is_expiry_timer_running_) return;
  mark_active();
  expiry_timer_.start(environment_.options.request_timeout / 4, [this] { expire_waiters(); });
}

void Leader::mark_active() {
  if (!std::exchange(activity_time_, environment_.runtime.get_time())) on_activity_();
}

void Leader::probe_follower_space() {
  const TimePoint now = environment_.runtime.get_time();
  if (now < space_probe_time_ + kSpaceProbeInterval) return;
  space_probe_time_ = now;
  mark_active();
  std::ignore = confirm_leadership();
}

bool Leader::is_only_full_journal() const {
  const auto has_space = [](const FollowerStream& stream) {
    return stream.get_link().is_reachable() && stream.has_journal_space();
  };
  return environment_.runtime.get_time() < space_probe_time_ + 2 * kSpaceProbeInterval &&
         (is_journal_full(environment_) || environment_.journal.is_disk_full()) &&
         has_majority(/*counts_self=*/false, has_space);
}

bool Leader::needs_new_leader() const {
  if (is_stopped_ || !environment_.journal.is_healthy() || replica_->has_unreadable_entry()) {
    return true;
  }
  if (closing_time_ && environment_.runtime.get_time() >= *closing_time_ + kMaxClosedDuration) {
    return true;
  }
  if (election_) return election_->is_isolated() || election_->is_stalled();
  const bool is_waiting =
      replica_->get_commit_index() < replica_->get_last_index() || !confirmation_waiters_.empty();
  const auto is_reachable = [](const FollowerStream& stream) {
    return stream.get_link().is_reachable();
  };
  const bool has_left =
      find_member(get_voters(), environment_.self) == nullptr &&
      find_member(replica_->find_route()->log.members, environment_.self) == nullptr;
  return has_left || is_only_full_journal() ||
         (is_waiting && !has_majority(/*counts_self=*/true, is_reachable));
}

std::optional<LogActivity> Leader::poll_activity() {
  const DatabaseRoute& route = *replica_->find_route();
  const LogState& state = replica_->get_committed_state();
  const bool is_settled = !is_stopped_ && voters_ &&
                          replica_->get_commit_index() >= std::max(membership_index_, ready_index_);
  const LogActivity activity{
      .database_id = route.database_id,
      .epoch = epoch_,
      .commit_lsn = state.tail.position.lsn,
      .needs_new_leader = needs_new_leader(),
      .has_desired_members = is_settled && has_same_members(get_voters(), route.log.members),
      .map_version = state.map ? state.map->version : 0,
      .route_revision = route.revision};
  if (activity.needs_new_leader || !activity.has_desired_members ||
      !route.log.leaving_members.empty() ||
      replica_->get_commit_index() < replica_->get_last_index() ||
      (activity_time_ && environment_.runtime.get_time() < *activity_time_ + kActivityDuration)) {
    return activity;
  }
  activity_time_.reset();
  return std::nullopt;
}

}  // namespace pagestore
