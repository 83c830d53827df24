#pragma once

#include <stop_token>

#include "cli/append_pipeline.h"
#include "cli/branch_guard.h"
#include "client/client.h"
#include "net/system_runtime.h"
#include "wal_source/wal_receiver.h"

namespace pagestore {

// Appends the WAL of a live server to one database.
class WalFollower {
 public:
  struct Progress {
    bool is_streaming = false;
    uint64_t lag_bytes = 0;       // WAL that the source has announced and the log lacks.
    uint64_t appended_bytes = 0;  // Acknowledged since the previous report.
  };
  using ProgressHandler = std::function<void(const Progress&)>;

  // Orders the followers of a database. A restart within one process keeps it.
  struct Identity {
    uint64_t id = 0;
    TimePoint start_time;
  };

  // The log that this process has followed before its restart.
  struct FormerLog {
    DatabaseId database_id = DatabaseId::kNone;
    Lsn end_lsn;
  };

  WalFollower(SystemRuntime& runtime, Client& client, std::string database_name,
              DatabaseId database_id, bool refuses_branch, wal_source::WalReceiver::Options source,
              ProgressHandler on_progress, std::optional<Identity> identity = std::nullopt)
      : runtime_(runtime),
        client_(client),
        database_name_(std::move(database_name)),
        database_id_(database_id),
        refuses_branch_(refuses_branch),
        source_(std::move(source)),
        on_progress_(std::move(on_progress)),
        identity_(identity.value_or(Identity{runtime.get_random(), runtime.get_time()})) {}

  // Another database of the name is then followed only if it is a later import.
  void set_former_log(FormerLog log) { former_log_ = log; }

  // Succeeds after a stop signal, or a request of stop_token. Retries transient failures: for
  // startup_timeout before the first stream has started, and without a limit afterwards.
  Task<Status> follow_source(Duration startup_timeout, std::stop_token stop_token = {});

  [[nodiscard]] Lsn get_acknowledged_lsn() const { return acknowledged_lsn_; }
  // Returns nullptr if the database has not been opened.
  [[nodiscard]] const Database* find_database() const { return database_.get(); }
  [[nodiscard]] Identity get_identity() const { return identity_; }
  [[nodiscard]] bool has_opened_writer() const { return writer_epoch_ != 0; }

 private:
  [[nodiscard]] bool should_stop() const;
  Task<Status> follow_once();
  Task<Status> check_same_database_or_later_import(Database& database) const;
  Task<Status> load_log_position();
  Task<Status> run_until_stop_or_deadline(Task<Status> task);
  Task<Result<std::shared_ptr<wal_source::WalReceiver>>> open_receiver();
  void start_at(const postgres::WalCursor& cursor);
  Task<> announce_periodically();
  Task<Status> check_has_no_successor();
  Task<Status> open_writer();
  Task<Status> append_stream(std::shared_ptr<wal_source::WalReceiver> receiver,
                             std::vector<postgres::WalChunk> chunks, AppendPipeline& pipeline);
  Task<Result<std::vector<postgres::WalChunk>>> receive_chunks(
      std::shared_ptr<wal_source::WalReceiver> receiver);
  void report_progress(bool is_streaming, uint64_t appended_bytes = 0) const;

  SystemRuntime& runtime_;
  Client& client_;
  std::string database_name_;
  DatabaseId database_id_;  // As for Client::open_database.
  bool refuses_branch_;     // False once database_ has passed the check.
  wal_source::WalReceiver::Options source_;
  ProgressHandler on_progress_;

  const Identity identity_;
  FormerLog former_log_;
  std::optional<uint64_t> known_writer_epoch_;  // An active one that is not a successor's.
  TimePoint startup_deadline_;
  std::stop_token stop_token_;
  std::unique_ptr<Database> database_;
  TaskGroup announcements_;
  std::unique_ptr<Writer> writer_;
  uint64_t writer_epoch_ = 0;   // Of the last writer_.
  postgres::WalCursor cursor_;  // After the last chunk that was sent.
  // These two are loaded anew for each connection.
  std::optional<postgres::PendingBackup> pending_backup_;
  postgres::RecordIdentity last_timed_record_;
  wal_source::WalReceiver::SlotIdentity created_slot_;
  Lsn acknowledged_lsn_;
  Lsn source_end_lsn_;
  bool has_streamed_ = false;
  std::string last_warning_;
};

// Call it when the following of a database ends. It has no effect if source has no slot.
void log_retained_slot(const std::string& database_name,
                       const wal_source::WalReceiver::Options& source);

}  // namespace pagestore
