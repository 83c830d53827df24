#include "log/replication/election.h"

#include <spdlog/spdlog.h>

#include "base/log.h"
#include "log/replication/follower.h"
#include "metadata/history_guard.h"

namespace pagestore {
namespace {

std::pair<uint64_t, uint64_t> get_log_end(const FenceRequest::Vote& vote) {
  return {vote.outline.epochs.front().epoch, vote.outline.epochs.front().last_index};
}

// The timeout doubles after each round of failed candidates, so that a slow election completes.
Duration compute_stall_timeout(const Replica& replica, uint64_t epoch) {
  constexpr uint64_t kMaxDoublingCount = 3;
  const uint64_t failed_epoch_count = epoch - 1 - replica.get_last_state().tail.position.epoch;
  return replica.get_environment().options.election_timeout *
         (1 << std::min(failed_epoch_count / kLogMemberCount, kMaxDoublingCount));
}

// The size of the response is unknown, so the timeout allows for the largest append.
Duration get_fetch_timeout(const LogEnvironment& environment) {
  return environment.get_peer_timeout(kMaxEntryBytes / 8);
}

}  // namespace

bool VoteCount::has_current_majority() const {
  return current_count >=
         get_majority(current_count + recovering_count + lost_count + missing_count);
}

bool VoteCount::is_quorum() const {
  if (has_current_majority()) return true;
  if (missing_count > 0 || current_count + recovering_count == 0) return false;
  // A voter that seems lost may instead have left the log, in a change of membership that a
  // rolled-back voter has forgotten. Then only the member that replaced it has the later entries.
  return lost_count == 0 || (lost_count == 1 && missing_learner_count == 0);
}

Election::Election(ReplicaPtr replica, PeerLinks& links, uint64_t epoch)
    : environment_(replica->get_environment()),
      replica_(std::move(replica)),
      links_(links),
      epoch_(epoch),
      id_(environment_.runtime.get_random() | 1),
      stall_timeout_(compute_stall_timeout(*replica_, epoch)),
      start_time_(environment_.runtime.get_time()),
      vote_signal_(environment_.runtime),
      retry_signal_(environment_.runtime) {}

Task<Result<Voters>> Election::run() {
  Backoff backoff(environment_.runtime, 10ms, 500ms);
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    CO_RETURN_IF_ERROR(co_await collect_quorum());
    if (is_first_attempt) progress_time_ = environment_.runtime.get_time();
    const Participant& best = find_best_participant();
    Voters voters = get_voters(best);
    has_current_majority_ = count_votes(voters).has_current_majority();
    is_fetching_ = true;
    Status status = co_await compare_with_archive(best);
    if (status) status = co_await adopt_log(best);
    is_fetching_ = false;
    CO_RETURN_IF_ERROR(check_not_cancelled());
    if (status) {
      CO_RETURN_IF_ERROR(co_await confirm_appointment());
      co_return voters;
    }
    log_warning("log_fetch_failed", {{"database_id", replica_->get_database_id()},
                                     {"peer", best.member.location.node_name},
                                     {"error", status.error()}});
    co_await backoff.sleep();
  }
}

// Each voter has saved etcd's position before its vote. If etcd has the appointment after that,
// those positions include it, and an election on an etcd that lacks it stops one of the voters.
Task<Status> Election::confirm_appointment() {
  const WorkerContext& context = environment_.context;
  if (context.history_guard == nullptr) co_return {};
  const std::string key = make_database_key(replica_->get_database_id());
  for (Backoff backoff(environment_.runtime, 10ms, 500ms);; co_await backoff.sleep()) {
    const auto database = co_await load_record<DatabaseRecord>(context.metadata_store, key);
    const bool is_saved = database && co_await context.history_guard->save_position();
    CO_RETURN_IF_ERROR(check_not_cancelled());
    if (!is_saved) continue;
    starts_with_import_ = database->record.starts_with_import;
    if (const auto& branch = *database->record.branch) branch_point_ = branch->point;
    if (const auto& end = *database->record.archive_end) {
      CO_ASSIGN_OR_RETURN(archive_tail_, decode_tagged<LogTail>(end->encoded_tail));
    }
    const LogRecord& log = database->record.log;
    if (log.epoch == epoch_ && log.is_leader({context.node.name, context.worker_index}) &&
        log.leader_incarnation == context.node.incarnation) {
      co_return {};
    }
    co_return make_error(ErrorCode::kNotLeader, "etcd has epoch={} leader={}, not epoch={}",
                         log.epoch, log.leader_name, epoch_);
  }
}

void Election::cancel() {
  is_cancelled_ = true;
  vote_signal_.notify_all();
}

Status Election::check_not_cancelled() const {
  if (!is_cancelled_) return {};
  return make_error(ErrorCode::kNotLeader, "epoch={} has ended", epoch_);
}

bool Election::is_isolated() const {
  const size_t reachable_count = std::ranges::count_if(
      participants_, [](const Participant& participant) { return !participant.is_unreachable; });
  return reachable_count == 1 && participants_.size() > 1 &&
         environment_.runtime.get_time() >= start_time_ + environment_.options.peer_timeout;
}

bool Election::is_stalled() const {
  const Duration fetch_timeout = is_fetching_ ? get_fetch_timeout(environment_) : Duration();
  return environment_.runtime.get_time() >= progress_time_ + stall_timeout_ + fetch_timeout;
}

// Every listed member is asked, so that the best log is found; only its voters are counted.
Task<Status> Election::collect_quorum() {
  CO_RETURN_IF_ERROR(check_not_cancelled());
  participants_.clear();
  participants_.push_back({environment_.self, replica_->make_vote()});
  TaskGroup requests;
  while (true) {
    const Voters voters = get_voters(find_best_participant());
    add_participants(replica_->find_route()->log.members, requests);
    add_participants(replica_->find_route()->log.leaving_members, requests);
    add_participants(voters, requests);
    const bool is_quorum = count_votes(voters).is_quorum();
    if (spdlog::should_log(spdlog::level::debug)) {
      log_debug("election_progress", {{"database_id", replica_->get_database_id()},
                                      {"epoch", epoch_},
                                      {"is_quorum", is_quorum},
                                      {"votes", describe_votes(voters)}});
    }
    if (is_quorum) co_return {};
    co_await vote_signal_.wait_until(environment_.runtime.get_time() +
                                     environment_.options.peer_timeout);
    CO_RETURN_IF_ERROR(check_not_cancelled());
  }
}

void Election::add_participants(const std::vector<LogMember>& members, TaskGroup& requests) {
  for (const LogMember& member : members) {
    if (std::ranges::none_of(participants_, [&](const Participant& participant) {
          return is_same_member(participant.member, member);
        })) {
      requests.spawn(request_vote(participants_.emplace_back(Participant{member})));
    }
  }
}

Task<> Election::request_vote(Participant& participant) {
  Backoff backoff(environment_.runtime, 4ms, 500ms);
  while (!is_cancelled_) {
    participant.member = replica_->resolve_member(participant.member);
    const std::shared_ptr<PeerLink> link = links_.get_link(participant.member);
    Result<FenceRequest::Vote> vote =
        co_await link->fence({replica_->get_database_id(), epoch_, id_});
    participant.is_unreachable = !vote;
    // The node is asked again, because it may restart with its former disk.
    if (!vote && vote.error().code == ErrorCode::kFenced &&
        !std::exchange(participant.has_other_disk, true)) {
      vote_signal_.notify_all();
    }
    if (vote && vote->outcome == ReplicaOutcome::kAccepted && !vote->outline.epochs.empty()) {
      participant.vote = std::move(*vote);
      break;
    }
    if (vote && vote->outcome == ReplicaOutcome::kNewerEpoch) is_cancelled_ = true;
    if (!is_cancelled_) {
      co_await retry_signal_.wait_until(environment_.runtime.get_time() + backoff.take_delay());
    }
  }
  vote_signal_.notify_all();
}

const Election::Participant& Election::find_best_participant() const {
  const Participant* best = &participants_.front();
  for (const Participant& participant : participants_) {
    if (participant.vote && get_log_end(*participant.vote) > get_log_end(*best->vote)) {
      best = &participant;
    }
  }
  return *best;
}

// The result is empty, which is never a quorum, if the log has been created and no replica has it.
Voters Election::get_voters(const Participant& best) const {
  if (!best.vote->voters.empty()) return best.vote->voters;
  const LogPlacement& placement = replica_->find_route()->log;
  return may_be_empty(placement) ? placement.members : Voters{};
}

VoteCount Election::count_votes(const Voters& voters) const {
  const LogPlacement& placement = replica_->find_route()->log;
  VoteCount count;
  for (const auto& [member, vote, has_other_disk, is_unreachable] : participants_) {
    const bool is_missing =
        !vote && !has_other_disk && !replica_->resolve_member(member).is_disk_lost;
    if (find_member(voters, member) == nullptr) {
      count.missing_learner_count += is_missing && is_listed(placement, member);
    } else if (is_missing) {
      ++count.missing_count;
    } else if (!vote || vote->is_incomplete) {
      ++count.lost_count;
    } else if (vote->is_recovering &&
               !is_defect_enabled(environment_.defects.votes_while_recovering)) {
      ++count.recovering_count;
    } else {
      ++count.current_count;
    }
  }
  return count;
}

std::string Election::describe_votes(const Voters& voters) const {
  std::string text;
  for (const auto& [member, vote, has_other_disk, is_unreachable] : participants_) {
    std::string state = has_other_disk ? "lost" : "missing";
    if (vote) {
      state = fmt::format(
          "{} epoch={} index={}",
          vote->is_incomplete ? "incomplete" : (vote->is_recovering ? "recovering" : "current"),
          get_log_end(*vote).first, get_log_end(*vote).second);
    }
    text += fmt::format(" ({} node={} {})",
                        find_member(voters, member) != nullptr ? "voter" : "learner",
                        member.location.node_name, state);
  }
  return text;
}

// With one lost voter, a restarted one can have the only copy of committed entries. Its rollback
// to a state within an outage of etcd shows only in the archive.
Task<Status> Election::compare_with_archive(const Participant& best) {
  const VoteCount count = count_votes(get_voters(best));
  if (count.has_current_majority() || count.lost_count == 0) co_return {};
  uint64_t last_index = get_log_end(*best.vote).second;
  if (last_index == 0 && get_generation_base(epoch_) != 0) {
    // The log of a recovery's successor starts after the archive that the recovery has stored.
    CO_ASSIGN_OR_RETURN(const auto database, co_await load_record<DatabaseRecord>(
                                                 environment_.context.metadata_store,
                                                 make_database_key(replica_->get_database_id())));
    if (const auto& end = *database.record.archive_end) {
      CO_ASSIGN_OR_RETURN(const LogTail tail, decode_tagged<LogTail>(end->encoded_tail));
      last_index = tail.position.index;
    }
  }
  CO_ASSIGN_OR_RETURN(
      const std::vector<Archive::ObjectRange> objects,
      co_await environment_.archive.list_objects(replica_->get_database_id(), last_index + 1));
  for (const Archive::ObjectRange& object : objects) {
    if (object.last_index <= last_index) continue;
    co_return make_error(ErrorCode::kCorruption,
                         "a disk is lost and another is rolled back: the longest log ends at "
                         "index={}, below the archive's object={}",
                         last_index, object.name);
  }
  co_return check_not_cancelled();
}

Task<Status> Election::adopt_log(const Participant& source) {
  const FenceRequest::Vote& vote = *source.vote;
  const uint64_t last_index = get_log_end(vote).second;
  FetchLogRequest request{replica_->get_database_id(), epoch_, vote.instance_id};
  uint64_t index = replica_->find_common_index(vote.outline);
  const Duration timeout = get_fetch_timeout(environment_);
  // The replica's own log may be committed and trimmed beyond index during a fetch.
  while (std::max(index, replica_->get_commit_index()) < last_index) {
    index = std::max(index, replica_->get_commit_index());
    CO_RETURN_IF_ERROR(check_journal_capacity(environment_, /*has_entries=*/true));
    request.first_index = index + 1;
    const LogPosition previous = replica_->get_state(index).tail.position;
    CO_ASSIGN_OR_RETURN(FetchLogRequest::Response response,
                        co_await environment_.context.endpoint.call(source.member.location.address,
                                                                    request, timeout));
    CO_RETURN_IF_ERROR(
        co_await environment_.journal.reserve_space(count_journal_bytes(response.entries)));
    CO_RETURN_IF_ERROR(check_not_cancelled());
    // The fetches of other logs may have filled the journal meanwhile.
    CO_RETURN_IF_ERROR(check_journal_capacity(environment_, /*has_entries=*/true));
    progress_time_ = environment_.runtime.get_time();
    if (response.snapshot) {
      replica_->install_snapshot(*response.snapshot);
      index = response.snapshot->tail.position.index;
      continue;
    }
    index += response.entries.size();
    if (response.entries.empty() ||
        !store_entries(*replica_, previous, std::move(response.entries))) {
      co_return make_error(ErrorCode::kConflict, "the entries do not follow position={}", previous);
    }
    if (environment_.journal.get_unsynced_bytes() > environment_.options.max_unsynced_bytes) {
      co_await environment_.journal.wait_until_durable(replica_->get_last_ticket());
      CO_RETURN_IF_ERROR(check_not_cancelled());
    }
  }
  co_return {};
}

}  // namespace pagestore
