// Reads raw WAL from the log by LSN.
#pragma once

#include <list>

#include "base/metrics.h"
#include "client/database.h"
#include "postgres/abridged_chunk.h"

namespace pagestore::wal_server {

// Returns the index of the entry that has the byte at lsn, the first index if the log has released
// that entry, or the next index if lsn is the end of the log.
Task<Result<uint64_t>> find_log_index(Database& database, Lsn lsn);

// The padding after a segment switch is zeros. A read returns kLsnTooOld if the log has released
// its range or never had it, and kNotFound within an abridged chunk without raw WAL.
class LogReader {
 public:
  // Keeps only the last response of the log.
  LogReader(Scheduler& scheduler, Database& database) : database_(database), mutex_(scheduler, 1) {}

  // Also keeps earlier responses, for callers at several LSNs, and counts the new ones.
  void enable_sharing(Counter& response_counter) { response_counter_ = &response_counter; }

  // The bytes before cursor.end_lsn are then pages without records. PostgreSQL requests whole
  // segments, but uses only the page headers before the start of its recovery.
  void omit_records_before(const postgres::WalCursor& cursor) { start_cursor_ = cursor; }
  // A read then returns kConflict instead of WAL of a later timeline.
  void set_last_timeline(uint32_t timeline) { last_timeline_ = timeline; }

  // The range must be committed.
  Task<Result<Buffer>> read_wal(Lsn lsn, size_t byte_count);
  // Reads the committed start of a page for a reader of records, which needs whole pages and the
  // header of each segment, but uses only the bytes of its records. Returns zeros under a header
  // from cursor for bytes that the log lacks, if it has others or the page starts a segment.
  Task<Result<Buffer>> read_page_with_gaps(postgres::WalCursor cursor, Lsn page_lsn,
                                           size_t byte_count);
  // Returns up to max_bytes of committed WAL. The result can be empty, after a wait of at most
  // kMaxLogWait.
  Task<Result<Bytes>> wait_for_wal(Lsn lsn, size_t max_bytes);

 private:
  struct Response {
    std::vector<LogEntry> entries;  // Not empty.
    size_t charged_bytes = 0;
  };

  // Moves the response that has lsn to the front. Returns false if there is none.
  bool select_response(Lsn lsn);
  Task<Status> fetch_entries(Lsn lsn);
  Status append_abridged_wal(Bytes& output, const WalChunk& chunk, Lsn lsn, Lsn end_lsn);

  Database& database_;
  Counter* response_counter_ = nullptr;
  Semaphore mutex_;
  postgres::WalCursor start_cursor_;
  std::optional<uint32_t> last_timeline_;
  std::list<Response> responses_;                  // The most recently used one is first.
  std::optional<postgres::RawWalReader> raw_wal_;  // Of the last abridged chunk that was read.
  Lsn raw_wal_start_lsn_;
};

}  // namespace pagestore::wal_server
