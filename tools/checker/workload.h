#pragma once

#include "tools/checker/recording_client.h"
#include "tools/checker/wal_branch.h"

namespace pagestore::checker {

struct WorkloadOptions {
  ClientOptions client;
  CreateDatabaseRequest database;
  generator::ComputeOptions compute;  // Its seed also determines the workload's choices.
  Duration max_clock_skew{};          // Between the wall clocks of two controllers.
  // If not 0, the database starts from a base backup of the compute after this much log.
  size_t base_backup_log_bytes = 0;
  size_t max_append_bytes = 4 * kKiB;
  // Mean intervals between two actions of a kind. Zero disables the action.
  Duration append_interval = 20ms;
  Duration read_interval = 20ms;
  Duration takeover_interval = 2s;  // A new writer is opened while the old one continues.
  Duration split_interval = 1s;
  Duration merge_interval = 0s;
  Duration migration_interval = 3s;
  Duration flush_interval = 1s;
  Duration lease_interval = 4s;
  Duration max_read_duration = Duration::max();  // See History.
  std::optional<Duration> availability_limit;    // See History.
  size_t max_concurrent_read_count = 16;         // Of each kind. Reads that wait count too.
  size_t max_shard_count = 16;                   // Of the map, with sealed and aborted shards.
};

// Random appends, reads, splits and migrations on one new database, which tolerate any failure and
// are recorded for check_history.
class Workload {
 public:
  // Each runtime gets one client. All of them run on the calling thread.
  Workload(const std::vector<Runtime*>& runtimes, WorkloadOptions options);

  Task<Status> create_database();
  // Returns the workload of a new branch at a recent acknowledged append. Its load is not started.
  Task<Result<std::unique_ptr<Workload>>> create_branch(std::string name);
  // After stop_load.
  Task<Status> delete_database();
  [[nodiscard]] DatabaseId get_database_id() const {
    return clients_.front()->get_database().get_route().database_id;
  }
  void start_load();
  // Abandons the calls in progress.
  void stop_load();
  // For a cluster without faults, after stop_load. Appends once, and records reads of everything.
  // Returns the last failure unless the cluster has recovered completely by deadline.
  Task<Status> verify_recovery(TimePoint deadline);

  // After start_load. Adds reads at read_interval for duration, and does not wait for them.
  Task<> send_extra_reads(Duration read_interval, Duration duration);
  // For a cluster without faults, after start_load. One attempt to read every key beside the load
  // must succeed within max_duration.
  Task<Status> verify_all_keys_readable(Duration max_duration);

  // After verify_recovery. Succeeds if a shard refuses an LSN beyond the log's end within max_wait.
  Task<Status> verify_replay_wait(Duration max_wait);

  // end_time is when the last node from before the recovery has stopped.
  void record_metadata_recovery(TimePoint end_time) { metadata_recovery_time_ = end_time; }
  void record_object_damage() { history_.object_damage_time = runtime_.get_time(); }
  [[nodiscard]] size_t get_acknowledged_count() const { return acknowledged_lsns_.size(); }
  [[nodiscard]] const History& get_history() const { return history_; }

 private:
  struct Session {
    size_t index = 0;  // In History::sessions.
    std::unique_ptr<WalBranch> branch;
    std::unique_ptr<Writer> writer;
    bool has_failed = false;
  };
  using SessionPtr = std::shared_ptr<Session>;
  using Action = Task<> (Workload::*)(RecordingClient&);

  Task<> repeat_action(Action action, Duration mean_interval, size_t max_concurrency);
  Task<> sleep_randomly(Duration mean_interval);
  RecordingClient& choose_client();

  Task<Status> import_base_backup();
  Task<> run_writers();
  Task<Result<SessionPtr>> open_session(RecordingClient& client);
  Task<> run_session(SessionPtr session);
  Task<Status> append_once(Session& session);

  Lsn choose_lsn(RecordingClient& client);
  Lsn choose_hint(Lsn lsn);
  PageKey choose_key();
  Task<> read_through_client(RecordingClient& client);
  Task<> read_directly(RecordingClient& client);
  std::optional<PageKey> choose_key_in_range(HashRange range);
  Task<> read_around_cutover(RecordingClient& client);
  Task<> read_log_replica(RecordingClient& client);
  Task<Result<ShardInfo>> choose_active_shard(RecordingClient& client);
  Task<> split_shard(RecordingClient& client);
  Task<> merge_shards(RecordingClient& client);
  Task<> migrate_shard(RecordingClient& client);
  Task<> flush_shard(RecordingClient& client);
  Task<> lease_lsn(RecordingClient& client);

  Task<Status> commit_last_append();
  Task<Status> verify_placement();
  Task<Status> verify_pages();
  Task<Status> verify_cutovers();
  Task<Status> verify_owners();
  Task<Status> read_all_pages(Lsn lsn);

  const WorkloadOptions options_;
  Runtime& runtime_;
  generator::Random random_;
  History history_;
  std::vector<std::unique_ptr<RecordingClient>> clients_;
  SessionPtr last_session_;
  std::vector<PageKey> probed_keys_;
  std::vector<Lsn> acknowledged_lsns_;
  Lsn last_sent_lsn_;
  TimePoint metadata_recovery_time_ = TimePoint::min();
  TaskGroup tasks_;
};

}  // namespace pagestore::checker
