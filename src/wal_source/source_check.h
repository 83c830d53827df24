// Decides whether the WAL of a live server continues a log.
#pragma once

#include "postgres/pending_backup.h"
#include "postgres/wal_files.h"
#include "wal_source/replication_connection.h"

namespace pagestore::wal_source {

// What a server reports at the start of a connection.
struct SourceState {
  uint64_t system_identifier = 0;
  uint16_t major_version = 0;
  uint32_t segment_size = 0;
  bool is_standby = false;
  Lsn flushed_lsn;
  postgres::TimelineHistory history;

  [[nodiscard]] Lsn get_segment_start(Lsn lsn) const { return lsn - lsn.value % segment_size; }
};

Result<SourceState> read_source_state(ReplicationConnection& connection);

// A primary's pg_wal has WAL before that is flushed, so a log can end above flushed_lsn. Updates
// source until the primary has flushed that much, or has had the time to.
Status wait_for_source_flush(ReplicationConnection& connection, SourceState& source,
                             const postgres::WalCursor& cursor,
                             const ReplicationConnection::WaitCheck& check_wait);

// Fails unless the server has a supported major version.
Result<uint16_t> read_major_version(const ReplicationConnection& connection);
Result<uint32_t> read_wal_segment_size(ReplicationConnection& connection);

// Of the WAL in one message of a WAL sender.
inline constexpr size_t kMaxWalMessageSize = 128 * kKiB;

struct StreamRange {
  Lsn start_lsn;  // Of the first message.
  Lsn end_lsn;    // The server can send WAL, or an error, beyond it.
  // If true, the source's history leaves the stream's timeline at end_lsn. Otherwise end_lsn starts
  // a segment that needs another stream, and can be within a record.
  bool ends_with_timeline = true;
};

// Starts a stream at or before start_lsn, through the slot unless slot_name is empty.
Result<StreamRange> start_replication(ReplicationConnection& connection, const SourceState& source,
                                      Lsn start_lsn, const std::string& slot_name);

// Returns kInvalidWal if the source is another cluster, or its history does not contain the bound
// cursor, earlier_record or the end of pending_backup. Returns true if it has the cursor's last
// record, and false if that is unknown, so that only the link of the next record can show its
// history.
Result<bool> check_source(ReplicationConnection& connection, const SourceState& source,
                          const postgres::WalCursor& cursor,
                          const std::optional<postgres::PendingBackup>& pending_backup,
                          const postgres::RecordIdentity& earlier_record);

}  // namespace pagestore::wal_source
