#pragma once

#include "net/rpc.h"
#include "protocol/route.h"

namespace pagestore {

// To any member of a log.
struct GetWriterStatusRequest {
  static constexpr uint16_t kType = 130;
  struct Response {
    // The connection on which this worker last opened a writer of the database is still open.
    bool is_connected = false;
  };

  DatabaseId database_id = DatabaseId::kNone;
};

}  // namespace pagestore
