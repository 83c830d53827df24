#pragma once

#include "net/rpc.h"
#include "protocol/route.h"

namespace pagestore {

// To the controller, which then prefers a leader in that zone. Needs version 9.
struct SetWriterZoneRequest {
  static constexpr uint16_t kType = 69;
  using Response = EmptyResponse;

  DatabaseId database_id = DatabaseId::kNone;
  std::string zone;
};

}  // namespace pagestore
