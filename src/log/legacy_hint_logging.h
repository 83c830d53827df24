// Version 0.1.0 turned hint logging on at a PARAMETER_CHANGE record, also after a base backup. Its
// layers and the cursors of its later entries have that state. So the entry with the record must be
// replayed in the same way, or pd_lsn of a page would depend on which version has ingested it.
#pragma once

#include "protocol/log_entry.h"

namespace pagestore {

// Returns false if the cursor after entry cannot matter to apply_legacy_hint_logging.
[[nodiscard]] bool may_need_legacy_hint_logging(const LogEntry& entry);
// Returns true if a record of entry, which has WAL, turns wal_log_hints on. Decodes the WAL.
[[nodiscard]] bool enables_wal_log_hints(const LogEntry& entry);

// Returns entry, or a copy whose replay ends with the hint logging of end_cursor, which the log has
// stored after it.
[[nodiscard]] LogEntryPtr apply_legacy_hint_logging(LogEntryPtr entry,
                                                    const postgres::WalCursor& end_cursor);

}  // namespace pagestore
