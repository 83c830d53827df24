// The positions and CRCs of a log's records, without their content.
#pragma once

#include "protocol/log_entry.h"

namespace pagestore {

struct RecordCursors {
  static constexpr size_t kMaxCursorCount = 16384;

  Lsn end_lsn;  // Of the entry.
  // The cursor before the entry. If the entry has WAL at the given LSN, it is followed by the
  // cursors after the last kMaxCursorCount records that start below that LSN.
  std::vector<postgres::WalCursor> cursors;
  bool has_wal_at_lsn = false;
};

Result<RecordCursors> list_record_cursors(const LogEntry& entry, Lsn lsn);

// To any log replica. Lets a writer that may not read compare its source with
// the committed entry at index.
struct ListRecordCursorsRequest {
  static constexpr uint16_t kType = 233;
  using Response = RecordCursors;

  DatabaseId database_id = DatabaseId::kNone;
  uint64_t index = 0;
  Lsn lsn;
};

}  // namespace pagestore
