// Validates each database once, before it is readable, and completes the ImportState of those that
// predate version 9. See src/validation/README.md.
#pragma once

#include "controller/backup_writer.h"
#include "protocol/import_messages.h"

namespace pagestore {

class Database;

// Returns true if an advance of the retention LSN could remove what the validation will read.
[[nodiscard]] inline bool is_retained_for_validation(const Validation& validation,
                                                     const postgres::WalCursor& log_end) {
  return !validation.is_finished() &&
         (log_end.consistent_lsn == kMaxLsn || log_end.end_lsn >= log_end.consistent_lsn);
}

class DatabaseValidator {
 public:
  DatabaseValidator(const TermContext& context, BackupWriter& backups)
      : context_(context), backups_(backups) {}
  ~DatabaseValidator();

  void on_database_change(const DatabaseRecord* previous, const DatabaseRecord& current);
  // Starts an attempt soon, if the validation is unfinished.
  void record_activity(DatabaseId database_id);

  Task<Result<Validation>> accept_database(AcceptDatabaseRequest request);
  Task<Result<EmptyResponse>> record_source(RecordSourceRequest request);

 private:
  // Attempts for databases without activity take at most half, so that an upgrade of many idle
  // databases does not delay one that is being read.
  static constexpr size_t kMaxAttemptCount = 64;

  struct Activity {
    Signal signal;
    bool is_new = false;  // Since the start of the last attempt.
  };

  [[nodiscard]] bool is_unfinished(DatabaseId database_id) const;
  Task<> validate_until_finished(DatabaseId database_id);
  Task<Status> attempt_validation(DatabaseId database_id);
  Task<> check_imports_after_activation();
  Task<Status> store_import_state(Database& database);
  Task<Result<DatabaseRoute>> get_route(DatabaseId database_id) const;

  const TermContext& context_;
  BackupWriter& backups_;
  std::map<DatabaseId, Activity> activities_;  // Of the databases with a task.
  Semaphore permits_{context_.runtime, kMaxAttemptCount};
  size_t attempt_count_ = 0;  // Includes those that wait for a permit.
  int64_t unreadable_count_ = 0;
  bool awaits_activation_ = false;
  TaskGroup tasks_;
};

}  // namespace pagestore
