#pragma once

#include "controller/backup_writer.h"
#include "controller/retention/retention_rules.h"
#include "controller/shared_objects.h"
#include "metadata/worker_catalog.h"
#include "protocol/controller_messages.h"
#include "protocol/retention_messages.h"

namespace pagestore {

// Advances retention LSNs, releases log and collects objects. A database gets periodic rounds while
// it changes, and afterwards one round for each sample that leaves its window; then none.
class RetentionManager {
 public:
  RetentionManager(const TermContext& context, BackupWriter& backups, BranchFamilies& families,
                   SharedObjects& shared_objects);

  Task<Result<EmptyResponse>> lease_lsn(LeaseLsnRequest request);
  Result<RetentionStatus> get_status(DatabaseId database_id) const;
  Task<Result<RetentionStatus>> set_retention(SetRetentionRequest request);
  Task<Result<RetentionStatus>> release_lease(ReleaseLeaseRequest request);

  // Notes that the database's log has grown to commit_lsn or, without one, that a shard has
  // published.
  void record_activity(const DatabaseRecord& database, Lsn commit_lsn = {});
  void on_database_change(const DatabaseRecord* previous, const DatabaseRecord& current);
  // As SharedObjects::ReleaseListener.
  void on_references_released(DatabaseId database_id);

 private:
  // The highest pointer revision and the placed shard count.
  using PointerVersion = std::pair<uint64_t, size_t>;

  struct DatabaseState {
    // Such a task refers to this state.
    [[nodiscard]] bool has_task() const { return is_running || is_releasing || is_collecting; }

    TimePoint due_time = TimePoint::max();
    TimePoint collection_time = TimePoint::min();
    bool is_running = false;
    bool is_releasing = false;
    bool is_collecting = false;
    bool has_deferred_release = false;     // A round has found a later bound meanwhile.
    bool has_unsaved_members = false;      // Of the log.
    bool has_released_references = false;  // By a branch, since the last collection started.
    // The longest delay of the next round, if something has changed since the last one started.
    Duration requested_delay = Duration::max();
    Lsn commit_lsn;    // At the last round, or at the first activity.
    Lsn archived_lsn;  // A lower bound of the archive's end.
    PointerVersion collected_version;
    std::pair<uint64_t, Lsn> released_bound;  // Of the last release, unless that has failed.
    // When a round has first seen each LeaseRecord::grant_id, which is after that grant.
    std::map<uint64_t, TimePoint> grant_times;
  };

  // Applies change to the record and to its backup.
  Task<Result<RetentionStatus>> change_record(DatabaseId database_id,
                                              std::function<void(DatabaseRecord&)> change);
  [[nodiscard]] Duration get_round_interval(const DatabaseRecord& database, int factor = 1) const;
  void request_round(const DatabaseRecord& database, Duration delay);
  void schedule_round(DatabaseId database_id, TimePoint due_time);
  void schedule_next_round(DatabaseId database_id, DatabaseState& state, bool has_failed);
  Task<> dispatch_rounds();
  Task<> dispatch_takeover_rounds();
  Task<> run_round(DatabaseId database_id, Semaphore::Permit permit);
  Task<Status> maintain_database(DatabaseId database_id, DatabaseState& state,
                                 Semaphore::Permit& permit);
  void remove_elapsed_leases(DatabaseRecord& database, DatabaseState& state,
                             LeaseExpiry expiry) const;
  Task<Status> release_log(DatabaseId database_id, DatabaseState& state,
                           const std::vector<ShardPointer>& pointers, const LogStatus& log);
  // Runs beside the rounds, because a read-back or a repair can take hours.
  Task<> run_release(ReleaseLogRequest request, uint64_t first_index, DatabaseState& state);
  // Takes the round's permit if a collection is due.
  void start_collection(const DatabaseRecord& database, DatabaseState& state,
                        const std::vector<ShardPointer>& pointers, Semaphore::Permit& permit);
  // Runs beside the rounds too, so that a long listing does not delay retention.
  Task<> run_collection(DatabaseId database_id, DatabaseState& state, PointerVersion version,
                        Semaphore::Permit permit);
  Task<Status> collect_garbage(DatabaseId database_id);
  // Ends a release or a collection. Can destroy state.
  void finish_task(DatabaseId database_id, DatabaseState& state, const Status& status,
                   bool needs_round);

  const TermContext& context_;
  BackupWriter& backups_;
  BranchFamilies& families_;
  SharedObjects& shared_objects_;
  std::map<DatabaseId, DatabaseState> states_;
  absl::btree_set<std::pair<TimePoint, DatabaseId>> schedule_;
  Signal signal_{context_.runtime};
  // On S3 a round takes about 2 s, and 300 busy databases need 10 rounds a second.
  Semaphore permits_{context_.runtime, 32};
  // The databases that have had no round since the takeover, and when each gets one at the latest.
  absl::btree_set<DatabaseId> unvisited_ids_;
  absl::btree_set<std::pair<TimePoint, DatabaseId>> takeover_schedule_;
  Signal takeover_signal_{context_.runtime};
  Semaphore takeover_permits_{context_.runtime, 16};
  TaskGroup tasks_;
};

}  // namespace pagestore
