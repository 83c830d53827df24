// Where a branch starts, as its record stores it.
#pragma once

#include <optional>

#include "postgres/pending_backup.h"
#include "postgres/record_identity.h"
#include "postgres/wal_cursor.h"

namespace pagestore {

// The state of a log after the last record that a branch inherits. See WalPosition for the fields.
struct BranchPoint {
  postgres::WalCursor cursor;
  std::optional<postgres::PendingBackup> pending_backup;
  postgres::RecordIdentity last_timed_record;  // All zeros if it is unknown.
  Lsn backup_end_lsn;
};

// The first entry of a branch's log stands for all inherited history, and is released from the
// start. So every inherited layer has the entries (0, 1], and nothing is rebuilt without them.
constexpr uint64_t kInheritedLogIndex = 1;

}  // namespace pagestore
