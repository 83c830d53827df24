#pragma once

#include <absl/container/btree_map.h>

#include "log/replica.h"
#include "protocol/archive_messages.h"

namespace pagestore {

// Reads archive objects back before a journal trims their entries, and uploads the entries of a
// damaged or missing one again. The leader's worker does that once for the replicas that trim at
// about the same time. A replica that trims later is the last source, and reads the objects again.
//
// Nothing is stored: a replica's base index was reached by a trim, here or on the sender of a
// snapshot, so the archive has been read back at least up to there.
class ArchiveVerifier {
 public:
  explicit ArchiveVerifier(LogEnvironment& environment) : environment_(environment) {}

  // Returns the index up to which replica may be trimmed, if that is archived.
  [[nodiscard]] uint64_t get_verified_index(const Replica& replica) const;
  // Advances that index to last_index, which is archived. Reads the objects only if the leader's
  // worker does not.
  Task<Status> verify_entries(ReplicaPtr replica, uint64_t last_index);
  // Implements ReadBackArchiveRequest.
  Task<Result<uint64_t>> read_back_entries(ReplicaPtr replica, ReadBackArchiveRequest request);
  // For an archived entry that neither the journal, a peer nor the archive has returned. Trims the
  // journal through it, once the earlier entries have been read back, if it stays unreadable.
  void request_trim(ReplicaPtr replica, LogPosition position, bool has_io_error);
  // For a log that the worker has left.
  void remove_log(DatabaseId database_id) { logs_.erase(database_id); }

 private:
  struct ReadBack {
    uint64_t first_index = 0;
    uint64_t last_index = 0;
    TimePoint time;
  };

  struct LogProgress {
    explicit LogProgress(Scheduler& scheduler) : mutex(scheduler, 1) {}

    Semaphore mutex;
    uint64_t verified_index = 0;               // For the trims of this worker.
    std::optional<LogPosition> lost_position;  // The lowest one while trim_lost_entry runs.
    TimePoint min_trim_time;                   // For lost_position.
    std::vector<ReadBack> recent_read_backs;
    // The unread objects of the last listing, sorted by first index.
    std::vector<Archive::ObjectRange> objects;
  };

  std::shared_ptr<LogProgress> get_progress(DatabaseId database_id);
  Task<> trim_lost_entry(ReplicaPtr replica, std::shared_ptr<LogProgress> progress);
  Task<> request_read_back(const Replica& replica, uint64_t last_index);
  void record_read_back(LogProgress& progress, const Archive::ObjectRange& range) const;
  // Returns the last index that has been read back, which is at least first_index.
  Task<Result<uint64_t>> read_back_next_objects(ReplicaPtr replica, LogProgress& progress,
                                                uint64_t first_index, uint64_t last_index);
  Task<Status> read_back_object(const Replica& replica, Archive::ObjectRange range);
  // Stores and reads back a prefix of the entries of `damaged` that the journal has. Returns the
  // index up to which no entry needs that any more. Fails if the journal has trimmed needed_index.
  // archived_index is the replica's from before the listing of the objects.
  Task<Result<uint64_t>> restore_entries(ReplicaPtr replica, LogProgress& progress,
                                         Archive::ObjectRange damaged, uint64_t needed_index,
                                         uint64_t archived_index, std::string cause);

  LogEnvironment& environment_;
  absl::btree_map<DatabaseId, std::shared_ptr<LogProgress>> logs_;
  // The workers whose last request has failed are not asked again until these times.
  absl::btree_map<Address, TimePoint> retry_times_;
  TimePoint failure_time_ = TimePoint::min();  // Of the last read-back for this worker.
  ByteSemaphore read_bytes_{environment_.runtime,
                            environment_.options.get_archive_transfer_bytes()};
};

}  // namespace pagestore
