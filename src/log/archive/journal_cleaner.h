// Moves entries out of old journal segments: into the archive, or forward in the journal.
#pragma once

#include <absl/container/btree_map.h>

#include "log/archive/archive_verifier.h"

namespace pagestore {

// Releases the oldest segments whenever the journal exceeds its target size.
class JournalCleaner {
 public:
  // Returns nullptr for a deleted database.
  using ReplicaFinder = absl::AnyInvocable<ReplicaPtr(DatabaseId)>;

  JournalCleaner(LogEnvironment& environment, ArchiveVerifier& verifier, ReplicaFinder find_replica)
      : environment_(environment), verifier_(verifier), find_replica_(std::move(find_replica)) {}

  // Never returns.
  Task<> run();
  // Ahead of the release of the segments up to sequence, archives those logs among keys that this
  // worker leads.
  Task<> prepare_release(std::vector<uint64_t> keys, uint64_t sequence);

 private:
  [[nodiscard]] bool exceeds_target_entry_count() const;
  [[nodiscard]] bool is_under_pressure() const;
  [[nodiscard]] bool exceeds_target_size() const;
  [[nodiscard]] uint64_t count_live_copied_bytes() const;
  [[nodiscard]] uint64_t compute_target_bytes() const;
  // Returns how many segments after the oldest exceed the target size, up to a limit.
  [[nodiscard]] uint64_t count_overdue_segments() const;
  // Returns the size up to which a committed tail stays in the journal.
  [[nodiscard]] size_t compute_tail_limit_bytes() const;
  Task<> archive_before_release();
  Task<Status> archive_led_log(DatabaseId database_id, uint64_t sequence);
  Task<Status> clean_segment(Journal::ClosedSegment segment);
  Task<Status> relocate_logs(std::vector<uint64_t> keys, uint64_t sequence);
  Task<Status> relocate_entries(DatabaseId database_id, uint64_t sequence);
  Task<Status> evacuate_replica(ReplicaPtr replica, uint64_t sequence);
  Task<Status> copy_entries(ReplicaPtr replica, uint64_t sequence);

  LogEnvironment& environment_;
  ArchiveVerifier& verifier_;
  ReplicaFinder find_replica_;
  uint64_t batch_end_sequence_ = 0;  // Of the last segments that were relocated together.
  // Bytes that cleaning has written, in total and at each of the last releases.
  uint64_t copied_bytes_ = 0;
  std::deque<uint64_t> copied_bytes_history_;
};

}  // namespace pagestore
