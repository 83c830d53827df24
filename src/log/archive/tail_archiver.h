// Bounds the time for which a committed record is missing from the archive.
#pragma once

#include "log/archive/oldest_tail_file.h"
#include "log/replica_table.h"

namespace pagestore {

// Archives a log whose oldest unarchived record approaches max_archive_delay. Its leader does so
// first, and the other replicas only if that has had no effect.
class TailArchiver {
 public:
  TailArchiver(LogEnvironment& environment, const ReplicaTable& table)
      : environment_(environment), table_(table) {}

  // Never returns. Has no timer while everything is archived.
  Task<> run();

 private:
  struct Tail {
    TimePoint start_time;       // No unarchived record was committed earlier.
    uint64_t commit_index = 0;  // At the last sweep.
  };

  // Returns the tail with the earliest start_time, or only the current time.
  Task<OldestTail> sweep_logs(TimePoint previous_sweep_time);
  [[nodiscard]] Duration get_max_tail_age(const Replica& replica) const;
  Task<> archive_due_logs();

  LogEnvironment& environment_;
  const ReplicaTable& table_;
  absl::btree_map<DatabaseId, Tail> tails_;
  OldestTailFile oldest_tail_file_{environment_.runtime, environment_.context.data_directory};
  bool has_uncommitted_entries_ = false;  // These can become tails without a journal write.
  // The index up to which each log is to be archived.
  absl::btree_map<DatabaseId, uint64_t> due_indexes_;
  TaskGroup upload_tasks_;
};

}  // namespace pagestore
