#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "net/rpc.h"
#include "protocol/route.h"
#include "runtime/coalesced_operation.h"

namespace pagestore {

// The newest known route and map of one database. The map can be newer than the rest of the route,
// because acknowledgements and refusals carry it without the controller.
class RouteCache {
 public:
  // Returns a route, if possible one with a revision above the argument.
  using Fetcher = absl::AnyInvocable<Task<Result<DatabaseRoute>>(DatabaseRoute::Version)>;
  using AddressList = absl::InlinedVector<const Address*, 3>;

  RouteCache(Runtime& runtime, RpcEndpoint& endpoint, DatabaseRoute route, Fetcher fetch_route)
      : runtime_(runtime),
        endpoint_(endpoint),
        route_(std::move(route)),
        fetch_route_(std::move(fetch_route)) {}

  // References into the route are valid until the caller next suspends or updates it.
  [[nodiscard]] const DatabaseRoute& get_route() const { return route_; }
  // Returns kNotFound once a refresh has shown that the database is deleted.
  [[nodiscard]] Status check_exists() const;
  // Like check_exists, and returns kLsnTooOld if lsn is below the retention LSN.
  [[nodiscard]] Status check_readable(Lsn lsn) const;
  // Fetches the route, and waits for it briefly and at most until deadline. Call it before refusing
  // a new read as too old, because a recovery of the metadata can lower the retention LSN.
  Task<> confirm_route(TimePoint deadline);

  // Returns when the map last got a higher version, or TimePoint::min().
  [[nodiscard]] TimePoint get_map_change_time() const { return map_change_time_; }
  // Both keep whatever is newer, and connect to the servers of staged shards.
  void update_route(DatabaseRoute route);
  void update_map(ShardMap map);
  // Fetches the route in the background, at a bounded rate.
  void request_refresh();

  // Returns the replicas of a shard, the primary first. For a shard that the route does not place
  // yet, returns those of its nearest placed ancestor and its initial address. May be empty.
  [[nodiscard]] AddressList get_replica_addresses(ShardId shard_id) const;
  Result<Address> get_leader_address() const;

 private:
  Task<> refresh();
  void apply_fetched_route(Result<DatabaseRoute> route);
  Task<Status> fetch_current_route();
  void connect_to_staged_shards();

  Runtime& runtime_;
  RpcEndpoint& endpoint_;
  DatabaseRoute route_;
  Fetcher fetch_route_;
  bool is_deleted_ = false;
  TimePoint map_change_time_ = TimePoint::min();
  TimePoint next_refresh_time_ = TimePoint::min();
  TimePoint refresh_series_time_;  // Since then, refreshes have been requested without a pause.
  TaskGroup refresh_tasks_;
  std::unique_ptr<CoalescedOperation> confirmation_;  // Null until the first confirm_route.
};

}  // namespace pagestore
