#pragma once

#include "protocol/controller_messages.h"

namespace pagestore {

// From controllers of version 8 on. Like DeleteDatabaseRequest, after a search for a live writer.
// Returns kConflict if one has connected or appended while the controller has waited for the
// database's branches.
struct DeleteIdleDatabaseRequest {
  static constexpr uint16_t kType = 234;
  static constexpr uint32_t kFirstVersion = 8;
  using Response = EmptyResponse;

  DatabaseId database_id = DatabaseId::kNone;
  Lsn commit_lsn;  // At that check.
};

}  // namespace pagestore
