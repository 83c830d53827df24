#pragma once

#include "protocol/route.h"

namespace pagestore {

// To the active controller.
struct GetOriginRequest {
  static constexpr uint16_t kType = 89;
  struct Response {
    // `metadata recover --from-archive` has created the database. False if the lost one was a
    // branch without WAL of its own.
    bool is_recovered = false;
    // Commands of version 8 append to a branch without its ID if this is false.
    bool needs_database_id = true;
  };

  DatabaseId database_id = DatabaseId::kNone;
};

}  // namespace pagestore
