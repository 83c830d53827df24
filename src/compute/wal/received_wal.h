// The WAL of a replica. It is in the log already, so only the last writes are kept, in memory.
#pragma once

#include <deque>
#include <map>

#include "compute/wal/server_wal.h"
#include "wal_server/log_reader.h"

namespace pagestore::compute {

class ReceivedWal final : public ServerWal {
 public:
  // Recovery starts at start_cursor, on the state at base_lsn.
  ReceivedWal(Scheduler& scheduler, Database& database, const postgres::WalCursor& start_cursor,
              Lsn base_lsn);

  // Recovery reads these bytes instead of the log's. It has passed them before any client connects.
  void set_patches(std::map<Lsn, uint8_t> patches) { patches_ = std::move(patches); }
  // PostgreSQL has reported that it has replayed every record up to lsn.
  void advance_replayed_lsn(Lsn lsn) { replayed_lsn_ = std::max(replayed_lsn_, lsn); }
  // PostgreSQL has completed a restartpoint, and reads no record before its redo_lsn.
  void advance_restart_lsn(Lsn redo_lsn) { restart_lsn_ = std::max(restart_lsn_, redo_lsn); }
  // PostgreSQL has stored lsn as the minimum recovery point in pg_control.
  void advance_min_recovery_lsn(Lsn lsn) { min_recovery_lsn_ = std::max(min_recovery_lsn_, lsn); }

  [[nodiscard]] const postgres::WalCursor& get_start_cursor() const override {
    return start_cursor_;
  }
  // A base backup of a standby ends at the minimum recovery point, so no file may be ahead of it.
  [[nodiscard]] Lsn get_read_lsn() const override {
    return std::min(replayed_lsn_, min_recovery_lsn_);
  }
  [[nodiscard]] Lsn get_truncation_bound() const override {
    return std::min(read_end_lsn_, written_end_lsn_);
  }
  [[nodiscard]] const TransactionTracker& get_transactions() const override {
    return no_transactions_;
  }
  [[nodiscard]] Lsn get_oldest_needed_lsn(Lsn /*first_lsn*/) const override { return restart_lsn_; }
  [[nodiscard]] bool can_cache_segment(Lsn start_lsn) const override {
    return start_cursor_.end_lsn <= start_lsn && start_lsn <= read_end_lsn_ &&
           start_lsn + start_cursor_.segment_size <= written_end_lsn_;
  }
  void record_cached_read(Lsn end_lsn) override {
    read_end_lsn_ = std::max(read_end_lsn_, end_lsn);
  }
  Task<Status> write_bytes(Lsn lsn, Buffer bytes) override;
  Task<Status> sync_writes() override { co_return {}; }
  Task<Result<Buffer>> read_page(Lsn page_lsn, bool allows_gaps) override;

 private:
  struct Write {
    [[nodiscard]] Lsn get_end_lsn() const { return lsn + bytes.size(); }

    Lsn lsn;
    Buffer bytes;
  };

  const postgres::WalCursor start_cursor_;
  const TransactionTracker no_transactions_;
  wal_server::LogReader reader_;
  Lsn replayed_lsn_;
  Lsn min_recovery_lsn_;
  Lsn restart_lsn_;
  Lsn read_end_lsn_;  // Recovery has read nothing beyond it, except its first checkpoint.
  Lsn written_end_lsn_;
  std::map<Lsn, uint8_t> patches_;
  std::deque<Write> writes_;  // Contiguous, up to written_end_lsn_.
};

}  // namespace pagestore::compute
