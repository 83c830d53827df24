#pragma once

#include "controller/absent_servers.h"
#include "controller/backup_writer.h"
#include "controller/shared_objects.h"
#include "protocol/branch_messages.h"
#include "protocol/controller_messages.h"
#include "protocol/import_messages.h"

namespace pagestore {

// A name has 1 to 255 bytes without control characters. It is never part of a key or a path.
Status validate_database_name(std::string_view name);

// Creates and deletes databases, and completes what an earlier controller began.
class DatabaseLifecycle {
 public:
  DatabaseLifecycle(const TermContext& context, BackupWriter& backups, BranchFamilies& families,
                    SharedObjects& shared_objects)
      : context_(context),
        backups_(backups),
        families_(families),
        shared_objects_(shared_objects) {}

  Task<Result<DatabaseRoute>> create_database(CreateDatabaseRequest request);
  Task<Result<EmptyResponse>> delete_database(DatabaseId database_id, std::optional<Lsn> idle_lsn);

  void on_database_change(const DatabaseRecord* previous, const DatabaseRecord& current);
  void on_health_change(const std::string& node_name, ServerHealth health) {
    absent_servers_.on_health_change(node_name, health);
  }

  Task<Result<EmptyResponse>> rename_database(RenameDatabaseRequest request);
  // As SharedObjects::ReleaseListener.
  void on_references_released(DatabaseId database_id);

  // These three are steps of a creation.
  Status place_database(DatabaseRecord& database) const;
  Task<Status> wait_until_serving(DatabaseId database_id, TimePoint deadline) const;
  // Removes the data and the record of a deleted database.
  void start_purge(const DatabaseRecord& database);

 private:
  Task<Status> check_shards_attached(DatabaseId database_id) const;
  Task<> confirm_log_start(DatabaseId database_id);
  Task<bool> remove_log_replica(DatabaseId database_id, LogMemberRecord member) const;
  Task<> stop_deleted_log(DatabaseId database_id, LogRecord log);
  // Returns false if no branch needs anything.
  Task<Result<bool>> prepare_deletion(DatabaseId database_id, bool is_forced);
  Task<> release_deleted_log(DatabaseId database_id);
  Task<> wait_for_late_uploads(DatabaseId database_id, std::vector<std::string> node_names);
  Task<Status> persist_deletion(DatabaseId database_id);
  Task<Status> save_former_holders(std::string name);
  Task<> purge_database(std::string name, DatabaseId database_id);
  Task<Status> delete_stored_data(DatabaseId database_id);

  const TermContext& context_;
  BackupWriter& backups_;
  BranchFamilies& families_;
  SharedObjects& shared_objects_;
  // The deleted databases whose objects branches referenced at the last pass, and those for which
  // branches have dropped references since its start.
  absl::btree_set<DatabaseId> shared_ids_;
  absl::btree_set<DatabaseId> released_ids_;
  // The deleted databases whose archive stays until their descendants have read back their layers.
  absl::btree_set<DatabaseId> retained_log_ids_;
  AbsentServers absent_servers_{context_};
  // The deleted databases that need another pass after the return of absent servers.
  absl::btree_set<DatabaseId> late_upload_ids_;
  Signal release_signal_{context_.runtime};
  // The names that databases have lost by a deletion or a rename, and may still have in their
  // backups.
  absl::btree_set<std::pair<std::string, DatabaseId>> freed_names_;
  Semaphore purge_permits_{context_.runtime, 8};
  // The deleted databases of which several log members may not know of the deletion.
  absl::btree_set<DatabaseId> unstopped_logs_;
  TaskGroup tasks_;
};

}  // namespace pagestore
