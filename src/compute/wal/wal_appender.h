// Appends the WAL that PostgreSQL writes, and keeps its last pages for readers.
#pragma once

#include <map>

#include "client/writer.h"
#include "compute/startup/saved_files.h"
#include "compute/wal/server_wal.h"
#include "compute/wal/wal_buffers.h"
#include "compute/wal/wal_parser.h"
#include "runtime/position_waiters.h"
#include "wal_server/log_reader.h"

namespace pagestore::compute {

// After the first failure, every call fails.
//
// PostgreSQL makes one flush at a time. While several processes commit, a sync therefore also sends
// the records that are waiting in the WAL buffers for the next one. No sync ends earlier by that
// than the log's acknowledgement of its records. See journal/compute-early-appends.md.
class WalAppender final : public ServerWal {
 public:
  // The log ends at cursor. For last_page, see WalParser.
  WalAppender(Scheduler& scheduler, Database& database, Writer& writer, SavedFiles& saved_files,
              const postgres::WalCursor& cursor, ByteSpan last_page,
              std::function<void(const Error&)> on_failure);

  void set_writer_id(pid_t process_id) override { writer_id_ = process_id; }
  // Sends the records that the pages complete. Waits only while too much is unacknowledged.
  Task<Status> write_bytes(Lsn lsn, Buffer pages) override;
  // Succeeds when the log has saved every complete record of the earlier writes, and the size of
  // an incomplete one at the end of a segment.
  Task<Status> sync_writes() override;
  Task<Result<Buffer>> read_page(Lsn page_lsn, bool allows_gaps) override;

  [[nodiscard]] const postgres::WalCursor& get_start_cursor() const override {
    return start_cursor_;
  }
  [[nodiscard]] Lsn get_read_lsn() const override { return acknowledged_lsn_; }
  // A primary flushes the record before it truncates or removes a file.
  [[nodiscard]] Lsn get_truncation_bound() const override { return acknowledged_lsn_; }
  // Returns when the last acknowledged append was sent. No successor had been opened by then.
  [[nodiscard]] TimePoint get_confirmation_time() const { return confirmation_time_; }
  [[nodiscard]] const TransactionTracker& get_transactions() const override {
    return transactions_;
  }
  [[nodiscard]] Lsn get_oldest_needed_lsn(Lsn first_lsn) const override;

 private:
  void append_records(Lsn lsn, ByteSpan pages);
  void record_poll_outcome(bool has_sent_next_flush);
  Task<> locate_buffers(Lsn write_lsn);
  Task<> append_buffered_records();
  Task<> append_chunk(ParsedChunk chunk);
  void keep_pages(Lsn lsn, const Buffer& pages);
  void record_failure(const Error& error);

  Scheduler& scheduler_;
  Writer& writer_;
  SavedFiles& saved_files_;
  const std::function<void(const Error&)> on_failure_;
  const postgres::WalCursor start_cursor_;
  wal_server::LogReader reader_;
  const bool skips_wait_;
  TransactionTracker transactions_;
  WalParser parser_;
  Status status_;
  Lsn sent_lsn_;
  Lsn written_lsn_;  // The part of sent_lsn_ that PostgreSQL has written.
  pid_t writer_id_ = 0;
  std::optional<pid_t> synced_writer_id_;  // Present from a sync until the next write.
  std::optional<WalBuffers> buffers_;      // As located by the last write.
  int failed_poll_count_ = 0;              // Of consecutive flushes.
  int unpolled_count_ = 0;                 // The next flushes that will not poll.
  Lsn acknowledged_lsn_;
  TimePoint confirmation_time_;
  PositionWaiters<Lsn> waiters_;
  std::map<Lsn, Buffer> recent_pages_;
  TaskGroup tasks_;
};

}  // namespace pagestore::compute
