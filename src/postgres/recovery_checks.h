// Well-formed records at which stock recovery stops.
#pragma once

#include "base/result.h"
#include "postgres/redo/resource_manager.h"
#include "postgres/wal_cursor.h"
#include "postgres/wal_record.h"

namespace pagestore::postgres {

[[nodiscard]] bool sets_minimal_wal_level(const WalRecord& record);

// The part of check_recoverable for the XLOG resource manager.
Status check_xlog_record(const WalRecord& record, uint32_t timeline, const WalCursor& cursor);

// The part of check_recoverable for a record after which the cursor has another timeline. No CRC
// covers the timeline of a page header, so the record must state it.
Status check_timeline_switch(const WalRecord& record, uint32_t timeline, const WalCursor& cursor);

// Returns kInvalidWal with the LSN and the cause if stock recovery would stop at record. timeline
// is that of the cursor before the record, and cursor is the one after it. Only new input is
// checked: the decoder must still read the logs that version 0.1.0 accepted.
inline Status check_recoverable(const WalRecord& record, uint32_t timeline,
                                const WalCursor& cursor) {
  if (cursor.timeline != timeline) RETURN_IF_ERROR(check_timeline_switch(record, timeline, cursor));
  return record.resource_manager == kXlogId ? check_xlog_record(record, timeline, cursor)
                                            : Status();
}

// Returns the error for a PARAMETER_CHANGE record at lsn that sets wal_level to minimal.
[[nodiscard]] Failure make_minimal_wal_error(Lsn lsn);

}  // namespace pagestore::postgres
