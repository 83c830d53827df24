#include "log/replication/follower.h"

#include "log/archive/backlog_archiver.h"
#include "log/entry_reader.h"

namespace pagestore {
namespace {

// A smaller payload is copied, so that the cache does not pin a whole receive buffer for it.
constexpr size_t kMinSharedPayloadBytes = 32 * kKiB;
constexpr size_t kMaxWaitingRequestCount = 16384;

ReplicaOutcome check_sender(Replica* replica, const ReplicateRequest::Item& item) {
  if (replica == nullptr || replica->find_route() == nullptr) return ReplicaOutcome::kNoReplica;
  if (!replica->promise_epoch(item.epoch)) return ReplicaOutcome::kNewerEpoch;
  if (item.instance_id != replica->get_instance_id()) return ReplicaOutcome::kMismatch;
  return ReplicaOutcome::kAccepted;
}

bool exceeds_journal_limits(const LogEnvironment& environment, size_t percent) {
  return environment.journal.lacks_space() ||
         environment.journal.get_live_bytes() >
             environment.options.max_journal_bytes * percent / 100 ||
         environment.entry_count > environment.options.max_entry_count * percent / 100;
}

struct ItemResult {
  ReplicaOutcome outcome = ReplicaOutcome::kNoReplica;
  uint64_t last_index = 0;
};

ItemResult store_item(Replica* replica, const ReplicateRequest::Item& item) {
  const ItemResult result{check_sender(replica, item), item.previous.index + item.entries.size()};
  if (result.outcome != ReplicaOutcome::kAccepted) return result;
  if (item.snapshot) replica->install_snapshot(*item.snapshot);
  if (!store_entries(*replica, item.previous, item.entries)) {
    return {ReplicaOutcome::kMismatch};
  }
  return result;
}

// Runs while the item's entries are being written.
void apply_leader_state(const ReplicaPtr& replica, const ReplicateRequest::Item& item,
                        uint64_t last_index) {
  const std::string& node_name = replica->get_environment().context.node.name;
  replica->set_delegation(item.delegation);
  replica->advance_commit_index(std::min(item.commit_index, last_index));
  replica->advance_archived_index(item.archived_index);
  if (item.delegation.secondary_source == node_name) {
    start_archiving_backlog(replica);
  } else if (item.delegation.primary_source != node_name) {
    return;
  }
  for (const StoredEntry& entry : item.entries) {
    if (entry.summary.get_position().index > replica->get_commit_index()) {
      replica->announce_entry(entry.payload);
    }
  }
}

// Called when the item's entries are synced. The replica may have changed meanwhile.
ReplicateRequest::Reply make_reply(Replica* replica, const ReplicateRequest::Item& item,
                                   const ItemResult& result) {
  ReplicateRequest::Reply reply{result.outcome};
  if (reply.outcome == ReplicaOutcome::kNoReplica) return reply;
  if (const ReplicaOutcome outcome = check_sender(replica, item);
      outcome != ReplicaOutcome::kAccepted) {
    reply.outcome = outcome;
  }
  if (reply.outcome == ReplicaOutcome::kMismatch) reply.outline = replica->make_outline();
  if (reply.outcome == ReplicaOutcome::kAccepted && result.last_index >= item.recovery_index) {
    replica->finish_recovery();
  }
  reply.instance_id = replica->get_instance_id();
  reply.is_recovering = replica->is_recovering();
  reply.has_journal_space = !exceeds_journal_limits(replica->get_environment(), /*percent=*/75);
  reply.archived_index = replica->get_archived_index();
  LogObserver* observer = replica->get_environment().observer;
  reply.accepts_late_commit_index =
      observer == nullptr || !observer->needs_entries(item.database_id);
  return reply;
}

}  // namespace

bool is_journal_full(const LogEnvironment& environment) {
  return exceeds_journal_limits(environment, /*percent=*/100);
}

// A follower's limits are higher than a leader's, so that a leader normally stops first, and an
// election can complete while appends wait.
Status check_journal_capacity(const LogEnvironment& environment, bool has_entries) {
  const Journal& journal = environment.journal;
  const LogOptions& options = environment.options;
  if (!journal.is_healthy())
    return make_error(ErrorCode::kIoError, "the journal's disk is failing");
  const bool is_full = journal.lacks_space() ||
                       journal.get_unsynced_bytes() > 2 * options.max_unsynced_bytes ||
                       journal.get_live_bytes() > options.max_journal_bytes / 4 * 5 ||
                       environment.entry_count > options.max_entry_count / 4 * 5;
  if ((is_full && has_entries) || journal.get_waiter_count() > kMaxWaitingRequestCount) {
    return make_error(ErrorCode::kOverloaded, "journal_bytes={} unsynced_bytes={} is_disk_full={}",
                      journal.get_live_bytes(), journal.get_unsynced_bytes(),
                      journal.lacks_space());
  }
  return {};
}

FenceRequest::Vote fence_replica(Replica* replica, uint64_t epoch) {
  if (replica == nullptr) return {ReplicaOutcome::kNoReplica};
  if (!replica->promise_epoch(epoch)) return {ReplicaOutcome::kNewerEpoch};
  if (!replica->has_unreadable_entry()) return replica->make_vote();
  // No candidate could fetch this log, so the replica votes like one that has lost it.
  return {.outcome = ReplicaOutcome::kAccepted,
          .instance_id = replica->get_instance_id(),
          .outline = {.epochs = {{0, 0}}}};
}

size_t count_journal_bytes(std::span<const StoredEntry> entries) {
  size_t byte_count = 0;
  for (const StoredEntry& entry : entries) byte_count += kEntryMetadataBytes + entry.payload.size();
  return byte_count;
}

bool store_entries(Replica& replica, LogPosition previous, std::vector<StoredEntry> entries) {
  if (!replica.contains(previous)) return false;
  for (StoredEntry& entry : entries) {
    if (entry.summary.get_position().index != previous.index + 1 ||
        entry.summary.previous_epoch != previous.epoch) {
      return false;
    }
    if (entry.payload.size() < kMinSharedPayloadBytes)
      entry.payload = Buffer::copy_from(entry.payload);
    // The frame's CRC covers only the transfer. The sender reads the entry again after a refusal.
    if (compute_crc32c(entry.payload) != entry.summary.payload_crc) return false;
    replica.store_entry(entry);
    previous = entry.summary.get_position();
  }
  return true;
}

Task<Result<ReplicateRequest::Response>> accept_items(LogEnvironment& environment,
                                                      std::vector<ReplicaPtr> replicas,
                                                      std::vector<ReplicateRequest::Item> items) {
  const bool has_entries =
      std::ranges::any_of(items, [](const auto& item) { return !item.entries.empty(); });
  CO_RETURN_IF_ERROR(check_journal_capacity(environment, has_entries));
  const TimePoint arrival_time = environment.runtime.get_time();
  size_t byte_count = 0;
  for (const ReplicateRequest::Item& item : items) byte_count += count_journal_bytes(item.entries);
  CO_RETURN_IF_ERROR(co_await environment.journal.reserve_space(byte_count));
  std::vector<ItemResult> results;
  Journal::Ticket ticket = 0;
  for (size_t index = 0; index < items.size(); ++index) {
    results.push_back(store_item(replicas[index].get(), items[index]));
    if (results.back().outcome != ReplicaOutcome::kAccepted) continue;
    ticket = std::max(ticket, replicas[index]->get_last_ticket());
  }
  environment.journal.flush();
  for (size_t index = 0; index < items.size(); ++index) {
    if (results[index].outcome != ReplicaOutcome::kAccepted ||
        check_sender(replicas[index].get(), items[index]) != ReplicaOutcome::kAccepted) {
      continue;
    }
    apply_leader_state(replicas[index], items[index], results[index].last_index);
  }
  for (ReplicateRequest::Item& item : items) item.entries.clear();
  const bool needs_durable_end =
      std::ranges::any_of(items, &ReplicateRequest::Item::needs_durable_end);
  if (!is_defect_enabled(environment.defects.acknowledges_before_sync)) {
    if (needs_durable_end) co_await environment.journal.wait_until_durable(ticket);
    co_await environment.journal.wait_until_synced(ticket);
  }

  Journal::Ticket checkpoint_ticket = 0;
  ReplicateRequest::Response replies;
  for (size_t index = 0; index < items.size(); ++index) {
    Replica* replica = replicas[index].get();
    replies.push_back(make_reply(replica, items[index], results[index]));
    replies.back().has_durable_end = needs_durable_end;
    // Waits for the record that clears the flag, which a concurrent request may have appended.
    if (replica != nullptr && !replica->is_incomplete() && replica->is_incomplete_on_disk()) {
      checkpoint_ticket = environment.journal.get_last_ticket();
    }
  }
  if (!is_defect_enabled(environment.defects.acknowledges_before_sync)) {
    co_await environment.journal.wait_until_durable(checkpoint_ticket);
  }
  const Duration handling_duration = environment.runtime.get_time() - arrival_time;
  for (ReplicateRequest::Reply& reply : replies) reply.handling_us = handling_duration / 1us;
  co_return replies;
}

Task<Result<FetchLogRequest::Response>> read_log_for_candidate(ReplicaPtr replica,
                                                               FetchLogRequest request) {
  // While both hold, only the candidate could have changed the log, and it has not.
  if (!replica || replica->get_promised_epoch() != request.epoch ||
      replica->get_instance_id() != request.instance_id || request.first_index == 0 ||
      request.first_index > replica->get_last_index()) {
    co_return make_error(ErrorCode::kConflict, "the replica of database_id={} has changed",
                         request.database_id);
  }
  if (request.first_index <= replica->get_base_index()) {
    co_return FetchLogRequest::Response{
        make_state_change(replica->get_state(replica->get_base_index()))};
  }
  const uint64_t last_index =
      replica->find_batch_end(request.first_index, replica->get_last_index(),
                              4 * replica->get_environment().options.max_batch_bytes);
  CO_ASSIGN_OR_RETURN(std::vector<StoredEntry> entries,
                      co_await read_journal_entries(replica, request.first_index, last_index));
  co_return FetchLogRequest::Response{.entries = std::move(entries)};
}

}  // namespace pagestore
