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
    // It has been renamed, or another database, possibly a deleted one, has had its name. True for
    // the successor of such a branch, which lacks its former names.
    bool may_have_reused_name = false;
  };

  DatabaseId database_id = DatabaseId::kNone;
};

}  // namespace pagestore
