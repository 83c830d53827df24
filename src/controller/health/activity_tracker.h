#pragma once

#include <absl/container/flat_hash_map.h>

#include "controller/controller_options.h"
#include "protocol/node_messages.h"

namespace pagestore {

// Knows which databases clients use, and how fast their logs grow. Only a read, a higher commit LSN
// or a client's request is use. Replays, flushes and elections are not: idle databases have them
// too, and most of all after a fault.
class ActivityTracker {
 public:
  ActivityTracker(Scheduler& scheduler, const ControllerOptions& options);

  // Returns true if the database was idle before.
  bool record_use(DatabaseId database_id);
  // Returns true if commit_lsn is above that of a recent report, which is use.
  [[nodiscard]] bool record_commit_lsn(DatabaseId database_id, Lsn commit_lsn);

  // Returns true if the database was used in the last 30 to 60 s.
  [[nodiscard]] bool is_active(DatabaseId database_id) const {
    return use_times_.contains(database_id);
  }
  // See ControllerOptions::busy_log_bytes_per_second.
  [[nodiscard]] bool is_log_busy(DatabaseId database_id) const;
  [[nodiscard]] uint64_t get_log_bytes_per_second(DatabaseId database_id) const;

 private:
  struct LogSample {
    TimePoint time;
    Lsn lsn;                        // At time.
    Lsn commit_lsn;                 // The highest reported one.
    uint64_t bytes_per_second = 0;  // Between the previous sample and this one.
  };

  Task<> expire_activity();

  Scheduler& scheduler_;
  const ControllerOptions& options_;
  absl::flat_hash_map<DatabaseId, TimePoint> use_times_;
  absl::flat_hash_map<DatabaseId, LogSample> log_samples_;
  TaskGroup tasks_;
};

}  // namespace pagestore
