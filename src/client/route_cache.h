#pragma once

#include "net/rpc.h"
#include "protocol/route.h"

namespace pagestore {

// The newest known route and map of one database.
class RouteCache {
 public:
  using Fetcher = absl::AnyInvocable<Task<Result<DatabaseRoute>>()>;

  [[nodiscard]] const DatabaseRoute& get_route() const { return route_; }

 private:
  DatabaseRoute route_;
};

}  // namespace pagestore
