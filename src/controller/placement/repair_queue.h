#pragma once

#include <absl/container/flat_hash_map.h>

#include "controller/placement/placement_repair.h"
#include "controller/term_context.h"

namespace pagestore {

// Applies placement_repair.h to the databases that an event may have affected, active databases
// first. Nothing is done for a database without such an event.
class RepairQueue {
 public:
  explicit RepairQueue(const TermContext& context);

  void schedule_database(DatabaseId database_id);
  // Schedules the databases with a replica on the server, and those whose repair had to wait.
  void schedule_server(const std::string& node_name);

  // Notes that the database is in use.
  void record_activity(DatabaseId database_id);
  // Returns true if the database had activity in the last 30 to 60 s.
  [[nodiscard]] bool is_active(DatabaseId database_id) const {
    return activity_times_.contains(database_id);
  }
  // Returns true while the repairs of idle databases fill several transactions.
  [[nodiscard]] bool has_backlog() const { return idle_ids_.size() > kMinBacklogCount; }
  // Acts on the report of a log's appointed leader.
  void handle_log_report(const DatabaseRecord& database, const LogActivity& activity);
  // See ControllerOptions::busy_log_bytes_per_second.
  [[nodiscard]] bool is_log_busy(DatabaseId database_id) const;

 private:
  static constexpr size_t kMinBacklogCount = 512;

  struct LogSample {
    TimePoint time;
    Lsn commit_lsn;
    bool is_busy = false;  // Between the previous sample and this one.
  };

  struct Rotation {
    uint64_t epoch = 0;
    TimePoint time;
  };

  // Also removes the rotation of an earlier epoch.
  LeaderRotation update_rotation(const DatabaseRecord& database);
  Task<> resume_drain(DatabaseId database_id);
  void sample_log_rate(const LogActivity& activity);
  Task<> run_repairs();
  Task<> expire_activity();
  Status repair_database(CatalogWriter::DatabaseEdit& edit);

  const TermContext& context_;
  absl::btree_set<DatabaseId> urgent_ids_;
  absl::btree_set<DatabaseId> idle_ids_;
  absl::btree_set<DatabaseId> blocked_ids_;  // Their repair waits for a server.
  absl::flat_hash_map<DatabaseId, TimePoint> activity_times_;
  absl::flat_hash_map<DatabaseId, TimePoint> report_times_;  // Of the last report acted on.
  absl::btree_map<DatabaseId, LogActivity> reports_;         // For the next repair.
  absl::flat_hash_map<DatabaseId, LogSample> log_samples_;
  absl::flat_hash_map<DatabaseId, Rotation> rotations_;  // Those to a draining member.
  Signal signal_{context_.runtime};
  TaskGroup tasks_;
};

}  // namespace pagestore
