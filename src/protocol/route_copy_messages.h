#pragma once

#include "protocol/route.h"

namespace pagestore {

// Returns a log or shard worker's copy of the route, which can be outdated, or an error if the
// worker does not host the database.
struct GetRouteCopyRequest {
  static constexpr uint16_t kType = 319;
  using Response = DatabaseRoute;

  DatabaseId database_id = DatabaseId::kNone;
};

}  // namespace pagestore
