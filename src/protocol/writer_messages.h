#pragma once

#include "net/rpc.h"
#include "protocol/route.h"

namespace pagestore {

// To a log worker, or to the controller, which asks every log worker.
struct GetWriterStatusRequest {
  static constexpr uint16_t kType = 130;
  struct Response {
    // A connection that has carried a request of a writer of the database is still open.
    bool is_connected = false;
  };

  DatabaseId database_id = DatabaseId::kNone;
};

// To the leader. Marks the connection as a writer's, and changes nothing in the log.
struct AnnounceWriterRequest {
  static constexpr uint16_t kType = 131;
  using Response = EmptyResponse;

  DatabaseId database_id = DatabaseId::kNone;
};

}  // namespace pagestore
