#pragma once

#include "protocol/controller_messages.h"

namespace pagestore {

// Like DeleteDatabaseRequest, after a search for a live writer.
// Returns kConflict if one has connected or appended since.
struct DeleteIdleDatabaseRequest {
  static constexpr uint16_t kType = 234;
  using Response = EmptyResponse;

  DatabaseId database_id = DatabaseId::kNone;
  Lsn commit_lsn;  // At that check.
};

// To the leader. Makes it refuse writers with kUnavailable for the rest
// of its epoch, or returns kConflict if a writer is connected or the log does not end at
// commit_lsn.
//
// A later epoch needs a transaction in etcd, so a deletion on the condition of this epoch follows
// no further append. If no deletion arrives, the leader asks for a successor, which accepts
// writers.
struct CloseIdleLogRequest {
  static constexpr uint16_t kType = 238;
  using Response = uint64_t;  // The leader's epoch.

  DatabaseId database_id = DatabaseId::kNone;
  Lsn commit_lsn;
};

[[nodiscard]] inline Failure make_new_writer_error(DatabaseId database_id, Lsn commit_lsn) {
  return make_error(ErrorCode::kConflict,
                    "database_id={} has got a writer since lsn={}; stop it, or force the deletion",
                    database_id, commit_lsn);
}

}  // namespace pagestore
