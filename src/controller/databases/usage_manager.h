#pragma once

#include "controller/backup_writer.h"
#include "controller/databases/stored_byte_counter.h"
#include "protocol/usage_messages.h"

namespace pagestore {

// Measures the usage of databases, and keeps their limits. A database causes work only after a
// request, a read, or a growth of its log while it has a size limit.
class UsageManager {
 public:
  UsageManager(const TermContext& context, BackupWriter& backups)
      : context_(context), backups_(backups) {}

  Task<Result<DatabaseUsage>> get_usage(GetUsageRequest request);
  Result<LimitStatus> get_limits(DatabaseId database_id) const;
  Task<Result<LimitStatus>> set_limits(SetLimitsRequest request);

  void record_reads(const WorkerId& worker, const PingRequest::Response& response);
  void record_commit_lsn(const DatabaseRecord& database, Lsn commit_lsn);
  void on_database_change(const DatabaseRecord* previous, const DatabaseRecord& current);

 private:
  struct Size {
    Lsn lsn;
    uint64_t logical_bytes = 0;
  };
  // Exists while watch_size runs.
  struct SizeWatch {
    Lsn commit_lsn;  // The last reported.
    bool is_due = false;
  };
  using Outcome = std::shared_ptr<std::optional<Result<DatabaseUsage>>>;

  Task<> run_measurement(GetUsageRequest request, Outcome outcome);
  Task<Result<DatabaseUsage>> measure_usage(DatabaseId database_id);
  // Sets lsn, logical_bytes and log_bytes, and applies the size limit.
  Task<Result<DatabaseUsage>> measure_size(DatabaseId database_id);
  Task<Status> apply_size_limit(DatabaseId database_id);
  Task<Result<DatabaseRoute>> get_route(DatabaseId database_id) const;
  SizeWatch& start_size_watch(DatabaseId database_id);
  Task<> watch_size(DatabaseId database_id);
  Task<> save_reads_periodically();
  Task<Status> save_reads(DatabaseId database_id);

  const TermContext& context_;
  BackupWriter& backups_;
  StoredByteCounter stored_bytes_{context_.runtime, context_.object_store};
  absl::btree_map<DatabaseId, Size> sizes_;  // The last measurements.
  std::map<DatabaseId, SizeWatch> size_watches_;
  // The next values of DatabaseRecord::read_count.
  absl::btree_map<DatabaseId, uint64_t> unsaved_read_counts_;
  // The incarnation and the number of each worker's last counted sample.
  std::map<WorkerId, std::pair<uint64_t, uint64_t>> counted_samples_;
  bool is_saving_reads_ = false;
  std::map<std::pair<DatabaseId, uint64_t>, Outcome> measurements_;  // With the request's token.
  Signal outcome_signal_{context_.runtime};
  Semaphore request_permits_{context_.runtime, 8};
  Semaphore watch_permits_{context_.runtime, 8};
  TaskGroup tasks_;
};

}  // namespace pagestore
