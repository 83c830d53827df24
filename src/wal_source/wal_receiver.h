// Reads validated chunks from a live server.
#pragma once

#include <atomic>

#include "postgres/wal_chunker.h"
#include "wal_source/source_check.h"

namespace pagestore::wal_source {

// Reads up to the end of one timeline. After kUnavailable, which includes the end of a timeline,
// open a new receiver at the cursor of the last chunk. One thread at a time calls read_chunks.
class WalReceiver {
 public:
  struct Options {
    std::string conninfo;
    std::string slot_name;  // A physical slot, created if it is missing; empty for none.
    // If the log ends here, an existing slot beyond it is refused, unless the source's timeline
    // ends here too. Such a slot belongs to the parent of a branch that starts at this LSN.
    Lsn branch_lsn;
    // If set, this is the result for a source whose timeline continues after the log's end.
    std::optional<Error> branch_refusal;
  };

  // Identifies a slot that has not advanced.
  struct SlotIdentity {
    ReplicationConnection::Endpoint endpoint;
    std::optional<Lsn> restart_lsn;

    bool operator==(const SlotIdentity&) const = default;
  };

  // Starts at cursor, or at the segment of the slot, or else the current one, if cursor is unbound.
  // Returns kInvalidWal if the server is another cluster, or its history does not contain cursor.
  // With pending_backup, it first reads the WAL up to the backup's end, and returns kInvalidWal if
  // that is other WAL. After a permanent error it drops the slot if it has created it.
  // created_slot, if not null, carries such a slot from one attempt to the next, until the caller
  // clears it at the first record.
  static Result<std::shared_ptr<WalReceiver>> open(
      const Options& options, const postgres::WalCursor& cursor,
      const std::optional<postgres::PendingBackup>& pending_backup,
      const ReplicationConnection::WaitCheck& check_wait,
      const postgres::RecordIdentity& earlier_record = {}, SlotIdentity* created_slot = nullptr);

  // Drops created_slot over a new connection, unless it has advanced. Blocks, and logs a failure.
  static void drop_abandoned_slot(const Options& options, const SlotIdentity& created_slot);

  WalReceiver(std::unique_ptr<ReplicationConnection> connection, SourceState source)
      : connection_(std::move(connection)), source_(std::move(source)) {}

  // Returns the whole records that have arrived; none if timeout passes first. The server
  // disconnects unless this is called well within its wal_sender_timeout.
  Result<std::vector<postgres::WalChunk>> read_chunks(std::chrono::milliseconds timeout);

  // If true, read_chunks returns nothing new until start_next_stream has succeeded.
  [[nodiscard]] bool needs_next_stream() const {
    return !range_.ends_with_timeline && stream_lsn_ == range_.end_lsn && !pending_error_;
  }
  // Continues in a new stream, also within a record. Blocks.
  Status start_next_stream();

  // Ends the stream and drops the slot, if open has created it. Blocks, and logs a failure.
  void drop_new_slot();

  // The last read_chunks has consumed all input, so the next one returns nothing new until
  // get_socket() is readable.
  [[nodiscard]] bool needs_input() const { return is_input_drained_ && !pending_error_; }
  // It has also left no large part of a record, so the next one is cheap.
  [[nodiscard]] bool is_caught_up() const;
  [[nodiscard]] int get_socket() const { return connection_->get_socket(); }
  // Returns the end of the server's WAL as of the last WAL that was received.
  [[nodiscard]] Lsn get_source_end_lsn() const { return source_end_lsn_; }

  // Tells the server that its WAL up to lsn is durable, which releases synchronous commits and
  // advances the slot. The report waits until the history is checked and lsn is readable.
  // Thread-safe; does not block.
  void report_flushed(Lsn lsn);

 private:
  using Clock = std::chrono::steady_clock;

  Status start_stream(const postgres::WalCursor& cursor,
                      const std::optional<postgres::PendingBackup>& pending_backup,
                      const std::string& slot_name);
  Status request_stream();
  Status read_to_backup_end(const postgres::WalCursor& cursor,
                            const postgres::PendingBackup& backup,
                            const ReplicationConnection::WaitCheck& check_wait);
  [[nodiscard]] bool may_be_switching_timeline() const;
  Status receive_messages(std::chrono::milliseconds timeout);
  Status consume_message(const ReplicationConnection::Message& message);
  void send_status(bool requests_reply);
  void answer_keepalive();

  std::unique_ptr<ReplicationConnection> connection_;
  SourceState source_;
  std::string new_slot_name_;  // Empty unless open has created the slot.
  std::unique_ptr<postgres::WalChunker> chunker_;
  Lsn unbound_start_lsn_ = source_.flushed_lsn;  // In the first segment of an empty log.
  Lsn stream_lsn_;                               // The next byte from the server.
  Lsn parsed_lsn_;                               // Every whole record below this is in a chunk.
  std::string stream_slot_name_;
  StreamRange range_;
  size_t skipped_size_ = 0;  // Of the WAL before stream_lsn_ that the server has yet to send.
  // Nothing is reported to a server that may have a different history.
  std::atomic<bool> is_history_checked_ = false;
  // The end of a chunk that includes the end of the base backup; kMaxLsn until there is one.
  std::atomic<Lsn> readable_lsn_;
  std::atomic<Lsn> flushed_lsn_;
  Lsn source_end_lsn_;
  std::optional<Error> pending_error_;
  bool is_input_drained_ = false;
  Clock::time_point message_time_ = Clock::now();
  Clock::time_point ping_time_ = message_time_;
};

// Returns true if it has created the physical slot, which then retains the WAL from now on.
Result<bool> create_slot_if_missing(ReplicationConnection& connection, const std::string& name);

Status drop_slot(ReplicationConnection& connection, const std::string& name);
// Logs a warning if drop_status is a failure.
void log_slot_drop_failure(const std::string& name, const Status& drop_status);

// Returns nullopt if the slot retains no WAL, as after its invalidation.
Result<std::optional<Lsn>> read_slot_lsn(ReplicationConnection& connection,
                                         const std::string& name);

// Returns whether name is valid for a replication slot.
[[nodiscard]] bool is_valid_slot_name(std::string_view name);

// Returns "pagestore_" and database_name, with the changes that make it a valid slot name.
[[nodiscard]] std::string make_slot_name(std::string_view database_name);

}  // namespace pagestore::wal_source
