#pragma once

#include <absl/container/btree_map.h>

#include "log/replica.h"

namespace pagestore {

// Reads archive objects back before a journal trims their entries, and uploads the entries of a
// damaged or missing one again. The leader's worker does that for all replicas of a log.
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
  // Reads the objects here, and returns get_verified_index.
  Task<Result<uint64_t>> read_back_entries(ReplicaPtr replica, uint64_t last_index);
  // For a log that the worker has left.
  void remove_log(DatabaseId database_id) { logs_.erase(database_id); }

 private:
  struct LogProgress {
    explicit LogProgress(Scheduler& scheduler) : mutex(scheduler, 1) {}

    Semaphore mutex;
    uint64_t verified_index = 0;
    // The unread objects of the last listing, sorted by first index.
    std::vector<Archive::ObjectRange> objects;
  };

  std::shared_ptr<LogProgress> get_progress(DatabaseId database_id);
  Task<> request_read_back(const Replica& replica, uint64_t last_index);
  // Either advances the verified index, or fails.
  Task<Status> read_back_next_objects(ReplicaPtr replica, LogProgress& progress,
                                      uint64_t last_index);
  Task<Status> read_back_object(DatabaseId database_id, Archive::ObjectRange range);
  // Stores and reads back a prefix of the entries of `damaged` that the journal has.
  Task<Status> restore_entries(ReplicaPtr replica, LogProgress& progress,
                               Archive::ObjectRange damaged, std::string cause);

  static constexpr size_t kMaxConcurrentReads = 4;

  LogEnvironment& environment_;
  absl::btree_map<DatabaseId, std::shared_ptr<LogProgress>> logs_;
  // The workers whose last request has failed are not asked again until these times.
  absl::btree_map<Address, TimePoint> retry_times_;
  Semaphore read_permits_{environment_.runtime, kMaxConcurrentReads};
};

}  // namespace pagestore
