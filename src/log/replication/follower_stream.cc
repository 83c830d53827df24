#include "log/replication/follower_stream.h"

#include "log/entry_reader.h"

namespace pagestore {
namespace {

constexpr Duration kLoadRetryDelay = 200ms;

}  // namespace

FollowerStream::FollowerStream(StreamOwner& owner, ReplicaPtr replica, uint64_t epoch,
                               LogMember member, std::shared_ptr<PeerLink> link)
    : owner_(owner),
      replica_(std::move(replica)),
      epoch_(epoch),
      member_(std::move(member)),
      link_(std::move(link)) {}

void FollowerStream::close() {
  ++generation_;
  phase_ = Phase::kClosed;
  link_ = nullptr;
}

void FollowerStream::restart() {
  ++generation_;
  phase_ = Phase::kNeedsHandshake;
  schedule();
  link_->send_soon();
}

bool FollowerStream::join_queue() {
  if (is_queued_) return false;
  if (has_work()) return is_queued_ = true;
  if (has_unsent_indexes() && !deferral_period_number_) {
    deferral_period_number_ = link_->get_links().defer_stream(weak_from_this());
  }
  return false;
}

void FollowerStream::schedule() {
  if (join_queue()) link_->enqueue(shared_from_this());
}

void FollowerStream::send_now() { link_->send_now(join_queue() ? shared_from_this() : nullptr); }

void FollowerStream::end_deferral(uint64_t period_number) {
  if (deferral_period_number_ != period_number) return;
  deferral_period_number_.reset();
  if (!has_unsent_indexes()) return;
  is_item_due_ = true;
  schedule();
  link_->send_soon();
}

void FollowerStream::handle_handshake_request(InstanceId instance_id) {
  is_handshake_requested_ = true;
  if (phase_ == Phase::kNoReplica ||
      (phase_ != Phase::kAwaitingHandshake && instance_id != instance_id_)) {
    restart();
  }
  link_->cancel_backoff();
}

bool FollowerStream::is_caught_up() const {
  if (is_recovering_ || (phase_ != Phase::kStreaming && phase_ != Phase::kLoading) ||
      match_index_ < replica_->get_base_index()) {
    return false;
  }
  return replica_->count_bytes(match_index_, replica_->get_commit_index()) <=
         replica_->get_environment().options.replication_window_bytes;
}

bool FollowerStream::has_work() const {
  if (phase_ != Phase::kStreaming) return phase_ == Phase::kNeedsHandshake;
  return is_item_due_ || sent_index_ < replica_->get_last_index() ||
         (has_unsent_indexes() &&
          (!accepts_late_commit_index_ || replica_->get_delegation().has_delegate())) ||
         sent_round_ < owner_.get_confirmation_round() || should_request_durable_end();
}

bool FollowerStream::has_unsent_indexes() const {
  return phase_ == Phase::kStreaming && (sent_commit_index_ < replica_->get_commit_index() ||
                                         sent_archived_index_ < replica_->get_archived_index());
}

bool FollowerStream::should_request_durable_end() const {
  return sent_index_ > std::max(requested_durable_index_, replica_->get_commit_index()) &&
         !is_defect_enabled(replica_->get_environment().defects.commits_without_durable_end);
}

bool FollowerStream::leave_queue() {
  is_queued_ = false;
  return has_work();
}

std::optional<ReplicateRequest::Item> FollowerStream::take_item(size_t max_bytes) {
  if (phase_ == Phase::kNeedsHandshake) {
    phase_ = Phase::kAwaitingHandshake;
    is_handshake_requested_ = false;
    return ReplicateRequest::Item{replica_->get_database_id(), epoch_};
  }
  if (sent_index_ < replica_->get_base_index()) {
    sent_index_ = replica_->get_base_index();
    ReplicateRequest::Item item = make_item({});
    item.snapshot = make_state_change(replica_->get_state(sent_index_));
    return item;
  }
  if (sent_index_ == replica_->get_last_index()) return make_item({});
  std::vector<StoredEntry> entries = get_cached_entries(
      *replica_, sent_index_ + 1,
      replica_->find_batch_end(sent_index_ + 1, replica_->get_last_index(), max_bytes));
  if (entries.empty()) return std::nullopt;
  return make_item(std::move(entries));
}

Task<std::optional<ReplicateRequest::Item>> FollowerStream::load_item(size_t max_bytes) {
  LogEnvironment& environment = replica_->get_environment();
  const uint64_t generation = generation_;
  phase_ = Phase::kLoading;
  auto entries = co_await read_journal_entries(
      replica_, sent_index_ + 1,
      replica_->find_batch_end(sent_index_ + 1, replica_->get_last_index(), max_bytes));
  const bool is_trimmed = sent_index_ < replica_->get_base_index();
  if (!entries && !is_trimmed) co_await sleep_for(environment.runtime, kLoadRetryDelay);
  if (generation != generation_) co_return std::nullopt;
  phase_ = Phase::kStreaming;
  if (!entries || is_trimmed) co_return std::nullopt;
  co_return make_item(std::move(*entries));
}

ReplicateRequest::Item FollowerStream::make_item(std::vector<StoredEntry> entries) {
  const LogPosition previous = replica_->get_state(sent_index_).tail.position;
  is_item_due_ = false;
  deferral_period_number_.reset();
  sent_index_ += entries.size();
  sent_commit_index_ = replica_->get_commit_index();
  sent_archived_index_ = replica_->get_archived_index();
  sent_round_ = owner_.get_confirmation_round();
  const bool needs_durable_end = should_request_durable_end();
  if (needs_durable_end) requested_durable_index_ = sent_index_;
  return {.database_id = replica_->get_database_id(),
          .epoch = epoch_,
          .instance_id = instance_id_,
          .recovery_index = recovery_index_,
          .commit_index = sent_commit_index_,
          .archived_index = sent_archived_index_,
          .previous = previous,
          .entries = std::move(entries),
          .delegation = replica_->get_delegation(),
          .needs_durable_end = needs_durable_end};
}

void FollowerStream::handle_reply(const ReplicateRequest::Reply& reply, uint64_t last_index,
                                  uint64_t round) {
  if (reply.outcome == ReplicaOutcome::kNewerEpoch) return owner_.on_newer_epoch();
  if (reply.outcome == ReplicaOutcome::kMismatch) return complete_handshake(reply);
  if (reply.outcome != ReplicaOutcome::kAccepted) {
    if (is_handshake_requested_) return restart();
    ++generation_;
    phase_ = Phase::kNoReplica;
    return;
  }
  match_index_ = std::max(match_index_, last_index);
  if (reply.has_durable_end) durable_index_ = std::max(durable_index_, last_index);
  is_recovering_ = is_recovering_ && reply.is_recovering;
  if (!is_recovering_) confirmed_round_ = std::max(confirmed_round_, round);
  has_journal_space_ = reply.has_journal_space;
  if (std::exchange(accepts_late_commit_index_, *reply.accepts_late_commit_index)) schedule();
  replica_->advance_archived_index(reply.archived_index);
  owner_.on_follower_progress();
}

void FollowerStream::complete_handshake(const ReplicateRequest::Reply& reply) {
  ++generation_;
  if (reply.instance_id != instance_id_) {
    instance_id_ = reply.instance_id;
    recovery_index_ = replica_->get_last_index();
    is_recovering_ = true;
    match_index_ = durable_index_ = 0;
  }
  requested_durable_index_ = 0;
  phase_ = Phase::kStreaming;
  sent_index_ = replica_->find_common_index(reply.outline);
  is_item_due_ = true;
  schedule();
  link_->send_soon();
}

}  // namespace pagestore
