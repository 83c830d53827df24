#pragma once

#include "client/database.h"
#include "metadata/worker_context.h"
#include "shard/serving/fsm_read_limiter.h"

namespace pagestore {

// What the shard replicas of one database on one worker share: the route, the newest committed map
// and a client for reads from other shards.
class HostedDatabase {
 public:
  HostedDatabase(const WorkerContext& context, DatabaseRoute route)
      : worker_(context),
        client_(context.runtime, context.endpoint, std::move(route), report_no_route,
                kMaxReplayWait),
        route_signal_(context.runtime),
        fsm_read_limiter_(context.runtime, FsmReadLimiter::kMaxRequestCount),
        delayed_fsm_read_limiter_(context.runtime, FsmReadLimiter::kMaxDelayedRequestCount) {
    client_.skip_range_check();
  }

  [[nodiscard]] const WorkerContext& get_worker() const { return worker_; }
  [[nodiscard]] Database& get_client() { return client_; }
  // Is notified by update_route.
  [[nodiscard]] Signal& get_route_signal() { return route_signal_; }
  // See ReadScheduler::FlowId for is_delayed.
  [[nodiscard]] FsmReadLimiter& get_fsm_read_limiter(bool is_delayed) {
    return is_delayed ? delayed_fsm_read_limiter_ : fsm_read_limiter_;
  }
  // Valid until the caller next suspends.
  [[nodiscard]] const DatabaseRoute& get_route() const { return client_.get_route(); }
  [[nodiscard]] const ShardMap& get_map() const { return get_route().map; }
  [[nodiscard]] DatabaseId get_id() const { return get_route().database_id; }

  void update_route(DatabaseRoute route) {
    client_.get_route_cache().update_route(std::move(route));
    route_signal_.notify_all();
  }
  void update_map(ShardMap map) { client_.get_route_cache().update_map(std::move(map)); }

 private:
  static Task<Result<DatabaseRoute>> report_no_route(DatabaseRoute::Version /*known_version*/) {
    co_return make_error(ErrorCode::kUnavailable, "the controller sends routes unasked");
  }

  const WorkerContext& worker_;
  Database client_;
  Signal route_signal_;
  FsmReadLimiter fsm_read_limiter_;
  FsmReadLimiter delayed_fsm_read_limiter_;
};

}  // namespace pagestore
