#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/fifo_set.h"
#include "controller/health/activity_tracker.h"
#include "controller/placement/deferred_repairs.h"
#include "controller/placement/placement_repair.h"
#include "controller/term_context.h"

namespace pagestore {

// Applies placement_repair.h to the databases that an event may have affected. Active databases
// come first, and each class is served in the order of arrival. Nothing is done for a database
// without such an event. See journal/repair-order.md.
class RepairQueue {
 public:
  RepairQueue(const TermContext& context, const ActivityTracker& activity);

  void schedule_database(DatabaseId database_id);
  // Schedules the databases with a replica on the server, and those whose repair had to wait.
  void schedule_server(const std::string& node_name);
  // Schedules only the databases whose repair can depend on this change.
  void on_health_change(const std::string& node_name, ServerHealth health);
  // The database is no longer idle.
  void on_first_use(DatabaseId database_id);
  // Ends the deferral of an idle database, because an operation of the controller waits for it.
  void request_repair(DatabaseId database_id);
  // Returns true while more active databases wait than one transaction repairs.
  [[nodiscard]] bool has_active_backlog() const {
    return active_ids_.size() + running_active_count_ > CatalogWriter::kBatchWriteCount;
  }
  // Acts on the report of a log's appointed leader.
  void handle_log_report(const DatabaseRecord& database, const LogActivity& activity);

 private:
  struct Rotation {
    uint64_t epoch = 0;
    TimePoint time;
  };

  // Also removes the rotation of an earlier epoch.
  LeaderRotation update_rotation(const DatabaseRecord& database);
  Task<> resume_drain(DatabaseId database_id);
  Task<> end_report_interval(DatabaseId database_id);
  void schedule_blocked_databases();
  // Call it before each change of active_ids_.
  void count_wait_time();
  void update_deferrals(const std::string& node_name);
  std::vector<DatabaseId> take_batch();
  Task<> run_repairs();
  Status repair_database(CatalogWriter::DatabaseEdit& edit);

  const TermContext& context_;
  const ActivityTracker& activity_;
  FifoSet<DatabaseId> active_ids_;
  size_t running_active_count_ = 0;    // Of the present batch.
  FifoSet<DatabaseId> requested_ids_;  // Idle, but not to be deferred.
  FifoSet<DatabaseId> idle_ids_;
  DeferredRepairs deferred_{context_};
  absl::btree_set<DatabaseId> blocked_ids_;              // Their repair waits for a server.
  absl::btree_set<DatabaseId> recently_reported_ids_;    // See kMinReportInterval.
  absl::btree_map<DatabaseId, LogActivity> reports_;     // For the next repair.
  absl::flat_hash_map<DatabaseId, Rotation> rotations_;  // Those to a draining member.
  TimePoint wait_count_time_;
  Signal signal_{context_.runtime};
  TaskGroup tasks_;
};

}  // namespace pagestore
