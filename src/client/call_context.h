#pragma once

#include "client/peer_monitor.h"
#include "client/retry_budget.h"
#include "client/route_cache.h"

namespace pagestore {

// What the calls of one database share.
struct CallContext {
  // Returns how long a reply may take before its server is probed. A nested read that moves to
  // another replica repeats expensive work there, so it waits longer.
  [[nodiscard]] Duration get_overdue_delay() const { return is_nested ? 250ms : 10ms; }

  Runtime& runtime;
  RpcEndpoint& endpoint;
  PeerMonitor& peers;
  RouteCache& routes;
  const bool is_nested;
  RetryBudget budget{runtime};
};

}  // namespace pagestore
