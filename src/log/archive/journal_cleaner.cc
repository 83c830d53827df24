#include "log/archive/journal_cleaner.h"

#include <absl/container/btree_set.h>

#include "base/log.h"
#include "log/archive/archive_uploader.h"
#include "log/entry_reader.h"
#include "metadata/history_guard.h"
#include "runtime/concurrency.h"

namespace pagestore {
namespace {

constexpr Duration kArchivePollInterval = 10ms;
// Without progress for this long, a replica no longer relies on the leader's archiving.
constexpr Duration kArchiveStallTimeout = 3s;
constexpr size_t kMaxConcurrentLogCount = 128;
// The segments that are due together wait for the object store together, up to this many.
constexpr uint64_t kMaxBatchSegmentCount = 64;
// The journal grows until copies are at most about this fraction of what it writes.
constexpr size_t kInverseCopyFraction = 4;

// A second archiver would read and upload the same entries again, and slow the first one further.
Task<> wait_for_leader_archive(const Replica& replica, uint64_t index) {
  LogEnvironment& environment = replica.get_environment();
  while (replica.get_archived_index() < index &&
         replica.count_bytes(replica.get_archived_index(), replica.get_commit_index()) >=
             environment.options.archive_object_bytes &&
         environment.runtime.get_time() < replica.get_archive_time() + kArchiveStallTimeout) {
    co_await sleep_for(environment.runtime, kArchivePollInterval);
  }
}

// Returns the distinct keys of the segments from first_sequence to last_sequence.
std::vector<uint64_t> list_keys(const Journal& journal, uint64_t first_sequence,
                                uint64_t last_sequence) {
  absl::btree_set<uint64_t> keys;
  for (uint64_t sequence = first_sequence; sequence <= last_sequence;
       sequence = journal.find_next_sequence(sequence)) {
    for (const uint64_t key : journal.list_segment_keys(sequence)) keys.insert(key);
  }
  return {keys.begin(), keys.end()};
}

bool is_in_later_segment(const Replica& replica, uint64_t index, uint64_t sequence) {
  const EntrySlot slot = replica.get_slot(index);
  return !slot.location.empty() && slot.location.front().segment_sequence > sequence;
}

}  // namespace

Task<> JournalCleaner::run() {
  environment_.tasks.spawn(archive_before_release());
  Journal& journal = environment_.journal;
  Backoff backoff(environment_.runtime, 20ms, 1s);
  while (true) {
    if (!exceeds_target_size() && !exceeds_target_entry_count() && !journal.has_retired_segment() &&
        !journal.lacks_space()) {
      co_await journal.wait_for_growth();
      continue;
    }
    std::optional<Journal::ClosedSegment> segment = journal.find_oldest_closed_segment();
    if (!segment) {
      // Small entries can reach their limit before their segment is full.
      if (exceeds_target_entry_count() && !journal.has_retired_segment()) {
        journal.close_segments(journal.get_last_sequence());
      }
      co_await backoff.sleep();
      continue;
    }
    const uint64_t earlier_copied_bytes = copied_bytes_;
    if (const Status status = co_await clean_segment(std::move(*segment)); !status) {
      log_warning("journal_release_failed",
                  {{"journal_bytes", journal.get_live_bytes()}, {"error", status.error()}});
      co_await backoff.sleep();
      continue;
    }
    copied_bytes_history_.push_back(earlier_copied_bytes);
    while (copied_bytes_history_.size() * environment_.options.segment_bytes >
           journal.get_live_bytes()) {
      copied_bytes_history_.pop_front();
    }
    // Cleaning that frees little, for example because no log can commit, must not spin.
    if (copied_bytes_ - earlier_copied_bytes > environment_.options.segment_bytes / 2 &&
        is_under_pressure()) {
      co_await backoff.sleep();
    } else {
      backoff.reset();
    }
  }
}

bool JournalCleaner::exceeds_target_entry_count() const {
  return environment_.entry_count > environment_.options.max_entry_count / 2;
}

bool JournalCleaner::is_under_pressure() const {
  return environment_.journal.get_live_bytes() > environment_.options.max_journal_bytes / 2 ||
         exceeds_target_entry_count() || environment_.journal.lacks_space();
}

uint64_t JournalCleaner::count_live_copied_bytes() const {
  return copied_bytes_history_.empty() ? 0 : copied_bytes_ - copied_bytes_history_.front();
}

uint64_t JournalCleaner::compute_target_bytes() const {
  const uint64_t retained_bytes = environment_.options.retained_journal_bytes;
  return std::max(retained_bytes,
                  retained_bytes / 4 + kInverseCopyFraction * count_live_copied_bytes());
}

bool JournalCleaner::exceeds_target_size() const {
  // Each release writes at least one frame, so a journal of two segments would clean itself.
  const size_t live_bytes = environment_.journal.get_live_bytes();
  return live_bytes > 2 * environment_.options.segment_bytes &&
         (is_under_pressure() || live_bytes > compute_target_bytes());
}

uint64_t JournalCleaner::count_overdue_segments() const {
  const uint64_t segment_bytes = environment_.options.segment_bytes;
  const uint64_t live_bytes = environment_.journal.get_live_bytes();
  const uint64_t kept_bytes = std::min(live_bytes, compute_target_bytes() + segment_bytes);
  return std::min((live_bytes - kept_bytes) / segment_bytes, kMaxBatchSegmentCount);
}

size_t JournalCleaner::compute_tail_limit_bytes() const {
  if (is_under_pressure()) return 0;
  const LogOptions& options = environment_.options;
  // Copies may enlarge the journal by a quarter of its limit. The first half of that is free.
  const double used_share = 4.0 * kInverseCopyFraction * count_live_copied_bytes() /
                            static_cast<double>(options.max_journal_bytes);
  const double factor = std::clamp(2 * (1 - used_share), 0.0, 1.0);
  return std::max(std::min(options.min_copied_tail_bytes, options.max_copied_tail_bytes),
                  static_cast<size_t>(factor * factor * options.max_copied_tail_bytes));
}

// Replicas whose journals advance in step would each upload the same entries. So the leader does
// that a little before its own release needs it, and the others find the entries archived.
Task<> JournalCleaner::archive_before_release() {
  Journal& journal = environment_.journal;
  const LogOptions& options = environment_.options;
  const auto is_due = [&](uint64_t sequence) {
    return sequence <= journal.get_last_sequence() &&
           (journal.get_last_sequence() + 1 - sequence) * options.segment_bytes >
               std::max<uint64_t>(compute_target_bytes() - options.retained_journal_bytes / 4,
                                  options.segment_bytes);
  };
  for (uint64_t sequence = journal.get_last_sequence();;
       sequence = journal.find_next_sequence(sequence)) {
    while (!is_due(sequence)) co_await journal.wait_for_growth();
    const uint64_t first_sequence = sequence;
    while (sequence + 1 < first_sequence + kMaxBatchSegmentCount && is_due(sequence + 1))
      ++sequence;
    co_await prepare_release(list_keys(journal, first_sequence, sequence), sequence);
  }
}

Task<> JournalCleaner::prepare_release(std::vector<uint64_t> keys, uint64_t sequence) {
  // The release repeats a failed upload, and reports it.
  std::ignore = co_await run_concurrently(
      environment_.runtime, keys.size(), kMaxConcurrentLogCount,
      [&](size_t index) { return archive_led_log(DatabaseId{keys[index]}, sequence); });
}

Task<Status> JournalCleaner::archive_led_log(DatabaseId database_id, uint64_t sequence) {
  const ReplicaPtr replica = find_replica_(database_id);
  if (!replica || !is_route_leader(*replica)) co_return {};
  const uint64_t archived_index = replica->get_archived_index();
  const uint64_t tail_bytes = replica->count_bytes(archived_index, replica->get_commit_index());
  // Below the followers' limit, which the tail could otherwise reach before their release.
  const size_t limit_bytes = compute_tail_limit_bytes() / 4 * 3;
  // A whole object is already being uploaded.
  if (tail_bytes > limit_bytes && tail_bytes < environment_.options.archive_object_bytes &&
      replica->find_last_index_in_segment(sequence) > archived_index) {
    CO_RETURN_IF_ERROR(co_await archive_entries(replica, limit_bytes));
  }
  co_return {};
}

Task<Status> JournalCleaner::relocate_entries(DatabaseId database_id, uint64_t sequence) {
  ReplicaPtr replica = find_replica_(database_id);
  if (!replica) co_return {};
  const Status status = co_await evacuate_replica(std::move(replica), sequence);
  co_await yield_to_io(environment_.runtime);
  co_return status;
}

Task<Status> JournalCleaner::relocate_logs(std::vector<uint64_t> keys, uint64_t sequence) {
  co_return co_await run_concurrently(
      environment_.runtime, keys.size(), kMaxConcurrentLogCount,
      [&](size_t index) { return relocate_entries(DatabaseId{keys[index]}, sequence); });
}

Task<Status> JournalCleaner::clean_segment(Journal::ClosedSegment segment) {
  Journal& journal = environment_.journal;
  // The release of the overdue segments then needs no request. It repeats what fails here.
  if (const uint64_t overdue_count = count_overdue_segments();
      overdue_count > 0 && segment.sequence > batch_end_sequence_ && !journal.lacks_space()) {
    batch_end_sequence_ = segment.sequence + overdue_count;
    std::ignore = co_await relocate_logs(list_keys(journal, segment.sequence, batch_end_sequence_),
                                         batch_end_sequence_);
  }
  CO_RETURN_IF_ERROR(co_await relocate_logs(segment.keys, segment.sequence));
  co_await journal.wait_until_durable(journal.get_last_ticket());
  journal.release_oldest_segment();
  environment_.findings.report_repair(FindingTarget::kJournal, DatabaseId::kNone,
                                      format_segment_name(segment.sequence), "replica");
  co_return {};
}

Task<Status> JournalCleaner::evacuate_replica(ReplicaPtr replica, uint64_t sequence) {
  co_await wait_for_leader_archive(*replica, replica->find_last_index_in_segment(sequence));
  const uint64_t last_index = replica->find_last_index_in_segment(sequence);
  if (last_index == replica->get_base_index() && !replica->has_checkpoint_in_segment(sequence)) {
    co_return {};
  }
  if (last_index > replica->get_archived_index()) {
    CO_RETURN_IF_ERROR(co_await archive_entries(replica, compute_tail_limit_bytes()));
  }
  // An object that has been read back is a durable copy, also of entries that no shard has flushed.
  const uint64_t trim_index = std::min(last_index, replica->get_archived_index());
  if (trim_index > verifier_.get_verified_index(*replica)) {
    CO_RETURN_IF_ERROR(co_await verifier_.verify_entries(replica, trim_index));
    if (HistoryGuard* guard = environment_.context.history_guard) {
      guard->get_object_store().request_own_marker();
    }
  }
  const uint64_t previous_base_index = replica->get_base_index();
  // The replica can have left the log meanwhile.
  replica->trim(std::min(trim_index, replica->get_archived_index()));
  if (environment_.observer != nullptr) environment_.observer->on_trim(replica->get_database_id());
  const size_t unsynced_bytes = environment_.journal.get_unsynced_bytes();
  replica->write_checkpoint();
  // A larger journal would move a checkpoint less often, but would not save that of a trim.
  if (replica->get_base_index() == previous_base_index) {
    copied_bytes_ += environment_.journal.get_unsynced_bytes() - unsynced_bytes;
  }
  co_return co_await copy_entries(replica, sequence);
}

Task<Status> JournalCleaner::copy_entries(ReplicaPtr replica, uint64_t sequence) {
  Journal& journal = environment_.journal;
  const uint64_t last_pinned_index = replica->find_last_index_in_segment(sequence);
  for (uint64_t index = 0;;) {
    index = std::max(index, replica->get_base_index());
    const uint64_t last_index = std::min(last_pinned_index, replica->get_last_index());
    // The earlier entries of a tail have usually been copied for the previous segments.
    while (index < last_index && is_in_later_segment(*replica, index + 1, sequence)) ++index;
    if (index >= last_index) co_return {};
    CO_ASSIGN_OR_RETURN(
        const std::vector<StoredEntry> entries,
        co_await read_journal_entries(
            replica, index + 1,
            replica->find_batch_end(index + 1, last_index, environment_.options.max_frame_bytes)));
    const size_t unsynced_bytes = journal.get_unsynced_bytes();
    for (const StoredEntry& entry : entries) {
      const LogPosition& position = entry.summary.get_position();
      if (replica->has_entry(position) &&
          !is_in_later_segment(*replica, position.index, sequence)) {
        replica->rewrite_entry(position, entry.payload);
      }
    }
    copied_bytes_ += journal.get_unsynced_bytes() - unsynced_bytes;
    index += entries.size();
    if (index < last_index) co_await journal.wait_until_durable(replica->get_last_ticket());
  }
}

}  // namespace pagestore
