// The WAL of one server, as its data directory sees it.
#pragma once

#include <sys/types.h>

#include "compute/transaction_tracker.h"
#include "postgres/wal_cursor.h"
#include "runtime/task.h"

namespace pagestore::compute {

class ServerWal {
 public:
  virtual ~ServerWal() = default;

  // Has the timeline and the version of the server.
  [[nodiscard]] virtual const postgres::WalCursor& get_start_cursor() const = 0;
  // For these two, see Store.
  [[nodiscard]] virtual Lsn get_read_lsn() const = 0;
  [[nodiscard]] virtual Lsn get_truncation_bound() const = 0;
  // Returns the transactions of this server.
  [[nodiscard]] virtual const TransactionTracker& get_transactions() const = 0;
  // Returns the lowest LSN that PostgreSQL still needs, or kMaxLsn. pg_wal starts at first_lsn.
  [[nodiscard]] virtual Lsn get_oldest_needed_lsn(Lsn first_lsn) const = 0;
  // Returns true if the segment is complete, and recovery has read the WAL before it. The kernel
  // may then cache it for recovery, and each read that fills that cache calls record_cached_read.
  [[nodiscard]] virtual bool can_cache_segment(Lsn /*start_lsn*/) const { return false; }
  virtual void record_cached_read(Lsn /*end_lsn*/) {}

  // That process makes the next write.
  virtual void set_writer_id(pid_t /*process_id*/) {}
  virtual Task<Status> write_bytes(Lsn lsn, Buffer bytes) = 0;
  virtual Task<Status> sync_writes() = 0;
  // Unwritten bytes are zeros. For allows_gaps, see LogReader::read_page_with_gaps; without it, a
  // page of which the log lacks any byte is an error.
  virtual Task<Result<Buffer>> read_page(Lsn page_lsn, bool allows_gaps) = 0;
};

}  // namespace pagestore::compute
