// Requests for a database that starts with a base backup.
#pragma once

#include <optional>

#include "postgres/pending_backup.h"
#include "postgres/record_identity.h"
#include "postgres/wal_cursor.h"
#include "protocol/controller_messages.h"

namespace pagestore {

// Makes a database readable whose validation is undecidable or blocked. Succeeds if it is readable,
// and otherwise fails as check_readable does.
struct AcceptDatabaseRequest {
  static constexpr uint16_t kType = 66;
  using Response = Validation;

  DatabaseId database_id = DatabaseId::kNone;
};

// Sets SourceState::kPresent. Succeeds when the database's backup has it too. Needs version 9.
struct RecordSourceRequest {
  static constexpr uint16_t kType = 67;
  using Response = EmptyResponse;

  DatabaseId database_id = DatabaseId::kNone;
};

// What the next WAL of a log must continue.
struct WalPosition {
  postgres::WalCursor cursor;
  std::optional<postgres::PendingBackup> pending_backup;
  bool is_importing = false;
  uint64_t active_writer_epoch = 0;  // Of the last writer if it has appended; otherwise 0.
  // The last record with a timestamp. Two histories can end with equal records of other types, such
  // as a segment switch.
  postgres::RecordIdentity last_timed_record;
  Lsn backup_end_lsn;  // Of the record that has ended pending_backup; 0 if there is none.

  [[nodiscard]] bool is_before_consistency_point() const {
    return is_importing || (pending_backup && cursor.end_lsn < cursor.consistent_lsn);
  }
};

// Log leader only. Includes every append acknowledged before the request was sent.
struct GetWalPositionRequest {
  static constexpr uint16_t kType = 109;
  using Response = WalPosition;

  DatabaseId database_id = DatabaseId::kNone;
};

}  // namespace pagestore
