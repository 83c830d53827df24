#pragma once

#include "controller/term_context.h"
#include "metadata/backup.h"
#include "metadata/worker_catalog.h"
#include "protocol/scrub_messages.h"
#include "runtime/coalesced_operation.h"

namespace pagestore {

// Keeps the backups of metadata/backup.h. A database's backup is stored before its creation or
// deletion is acknowledged, and before any of its log or objects is deleted. The cluster's backup
// precedes each of these and the acknowledgement of an operator's change to a server, and follows
// every other change of the catalog within about a second.
class BackupWriter {
 public:
  // history_guard may be null.
  BackupWriter(const TermContext& context, const Term& term, HistoryGuard* history_guard)
      : context_(context), term_(term), history_guard_(history_guard) {}

  void schedule_cluster_backup();
  // Succeeds when the cluster's backup has every change that was committed before the call.
  Future<Status> request_cluster_backup() { return cluster_saving_.request_execution(); }
  // Like request_cluster_backup, but succeeds at once if the backup has the present records of the
  // servers, the active version and no removed controller. A backup can take longer than one
  // attempt of a client.
  Future<Status> request_server_backup();
  // Call after the commit.
  void record_controller_removal() { ++controller_removal_count_; }

  // Stores the record, also that of a deleted database, with its current pointers. Returns these.
  Task<Result<std::vector<ShardPointer>>> save_database(DatabaseId database_id);
  // Like save_database, and also stores the copy of metadata/record_copy.h. While an earlier call
  // for the database is running, it is like save_leases.
  Task<Status> save_retention_change(DatabaseId database_id);
  // Like save_retention_change, but omits a backup if the stored one covers the leases. A backup
  // can take longer than one attempt of a client, and each attempt extends its lease.
  Task<Status> save_leases(DatabaseId database_id);
  // Returns true if save_database has succeeded in this term.
  [[nodiscard]] bool has_saved(DatabaseId id) const { return saved_digests_.contains(id); }
  // Returns true if this term has stored the cluster's backup, so that etcd is not rolled back.
  [[nodiscard]] bool has_saved_cluster() const { return has_recorded_backup_name_; }
  // For a deleted database whose data is gone.
  Task<Status> remove_database(DatabaseId database_id, ListingMethod list = &ObjectStore::list);
  // Like remove_database, for a deletion that cannot be saved. Checks first, as a backup does, that
  // the object store belongs to this history of etcd.
  Task<Status> discard_database(DatabaseId database_id);

  // Stores a backup again if it is damaged or missing, and returns a finding for that.
  // DatabaseId::kNone selects the cluster's backup.
  Task<Result<std::optional<Finding>>> repair_backup(DatabaseId database_id);

  // Returns true if a backup has been in progress at any time since the previous call.
  [[nodiscard]] bool poll_activity() {
    return std::exchange(has_ended_backup_, false) || !saving_ids_.empty() ||
           tasks_.get_task_count() != 0;
  }

 private:
  // The leases and the window in each backup of a database from `position` on.
  struct SavedRetention {
    // Returns true if a recovery from these would keep the leases and the window of database.
    [[nodiscard]] bool covers_record(const DatabaseRecord& database) const;

    std::vector<LeaseRecord> leases;
    uint64_t window_seconds = 0;
    HistoryPosition position;
    bool has_record_copy = false;
  };

  struct PreparedBackup {
    Buffer content;  // Empty if the stored backup has the same.
    std::vector<ObjectInfo> previous;
  };

  [[nodiscard]] bool has_saved_servers() const;
  // Returns nullptr unless the stored backup covers database.
  [[nodiscard]] std::shared_ptr<SavedRetention> find_covering_retention(
      const DatabaseRecord& database) const;
  Task<Status> save_record_copy(DatabaseId database_id);
  Task<Status> store_missing_record_copy(DatabaseRecord database, HistoryPosition position);
  Task<Status> replace_outdated_backup(DatabaseId database_id, const DatabaseBackup& stored);
  Task<> save_cluster_changes();
  Task<Status> save_cluster();
  Task<Status> store_cluster();
  Task<Status> refresh_controllers();
  Task<Result<std::vector<ShardPointer>>> save_current_state(DatabaseId database_id);
  [[nodiscard]] Result<DatabaseRecord> copy_record(DatabaseId database_id) const;
  Task<Status> check_generation();
  // Changes nothing in the object store.
  Task<Result<PreparedBackup>> prepare_backup(std::string name, DatabaseRecord database,
                                              std::vector<ShardPointer> pointers);
  Task<Status> store_database(std::string name, DatabaseRecord database,
                              std::vector<ShardPointer> pointers);

  const TermContext& context_;
  const Term& term_;
  HistoryGuard* history_guard_;
  std::string cluster_uuid_;
  bool is_cluster_backup_due_ = false;
  bool has_ended_backup_ = false;          // Since poll_activity, with any outcome.
  bool has_recorded_backup_name_ = false;  // In this term.
  std::optional<size_t> saved_server_digest_;
  uint64_t controller_removal_count_ = 0;
  std::vector<NodeRecord> controllers_;  // As in ClusterBackup.
  uint64_t controller_revision_ = 0;     // Of kRegistrationKey, before controllers_ was read.
  absl::btree_map<DatabaseId, size_t> saved_digests_;
  absl::btree_map<DatabaseId, std::shared_ptr<SavedRetention>> saved_retentions_;
  // Caches a scan of all databases. Only a change of a server's record can add a disk.
  std::optional<std::vector<ServerRecord>> former_disks_;
  absl::btree_set<DatabaseId> saving_ids_;
  absl::btree_set<DatabaseId> checked_copy_ids_;      // They have a record copy, or need none.
  absl::btree_set<DatabaseId> retention_change_ids_;  // With a running save_retention_change.
  Signal save_signal_{context_.runtime};
  TaskGroup removal_tasks_;
  CoalescedOperation generation_check_{context_.runtime, [this] { return check_generation(); }};
  CoalescedOperation cluster_saving_{context_.runtime, [this] { return save_cluster(); }};
  TaskGroup tasks_;
};

}  // namespace pagestore
