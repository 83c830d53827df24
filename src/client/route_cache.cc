#include "client/route_cache.h"

#include <algorithm>

#include "base/error_reason.h"
#include "protocol/route_copy_messages.h"

namespace pagestore {
namespace {

constexpr Duration kMinRefreshInterval = 25ms;
// While refreshes bring nothing new, their interval is an eighth of the time for which that has
// been so. Thousands of databases wait for one server, which needs the controller to start.
constexpr int kRefreshIntervalDivisor = 8;
constexpr Duration kMaxRefreshInterval = 250ms;
constexpr size_t kMaxRefreshCount = 32;
constexpr Duration kConfirmationTimeout = 2s;
constexpr Duration kServerFetchInterval = 50ms;
constexpr Duration kServerFetchTimeout = 2s;

Task<> notify_when_ready(Future<Status> future, Signal& finished) {
  std::ignore = co_await future;
  finished.notify_all();
}

}  // namespace

Status RouteCache::check_exists() const {
  if (!is_deleted_) return {};
  return make_error(ErrorCode::kNotFound,
                    "database '{}' has been deleted, or replaced by a recovery from the archive",
                    route_.name);
}

Status RouteCache::check_readable(Lsn lsn) const {
  if (lsn < route_.retention_lsn) {
    return make_error(ErrorCode::kLsnTooOld, "lsn={} is below retention_lsn={} of database '{}'",
                      lsn, route_.retention_lsn, route_.name);
  }
  return check_exists();
}

void RouteCache::update_route(DatabaseRoute route) {
  if (route.get_version() <= route_.get_version()) return update_map(std::move(route.map));
  if (route.map.version < route_.map.version) route.map = std::move(route_.map);
  route_ = std::move(route);
  refresh_series_time_ = runtime_.get_time();
  connect_to_staged_shards();
}

void RouteCache::update_map(ShardMap map) {
  if (map.version <= route_.map.version) return;
  route_.map = std::move(map);
  connect_to_staged_shards();
  if (std::ranges::any_of(route_.map.shards, [&](const ShardInfo& shard) {
        return shard.state == ShardState::kActive && route_.find_placement(shard.id) == nullptr;
      })) {
    request_refresh();
  }
}

void RouteCache::connect_to_staged_shards() {
  for (const ShardInfo& shard : route_.map.shards) {
    if (shard.state != ShardState::kStaged) continue;
    for (const Address* address : get_replica_addresses(shard.id)) {
      std::ignore = endpoint_.get_channel(*address);
    }
  }
}

void RouteCache::request_refresh() {
  // Refreshes overlap, so that one that waits for a paused node does not delay the next.
  const TimePoint now = runtime_.get_time();
  if (now < next_refresh_time_ || refresh_tasks_.get_task_count() >= kMaxRefreshCount) return;
  if (now > next_refresh_time_ + 2 * kMinRefreshInterval) refresh_series_time_ = now;
  next_refresh_time_ = now + std::clamp((now - refresh_series_time_) / kRefreshIntervalDivisor,
                                        kMinRefreshInterval, kMaxRefreshInterval);
  refresh_tasks_.spawn(refresh());
}

Task<> RouteCache::refresh() {
  // Callers may hold references into the route, so it must not change within their call.
  co_await yield_to_io(runtime_);
  Result<DatabaseRoute> route = co_await fetch_route_(route_.get_version());
  const std::vector<LogMember>& members = route_.log.members;
  if (!route && route.error().code == ErrorCode::kNotLeader && !members.empty()) {
    request_server_route(members[log_fetch_count_++ % members.size()].location.address);
  }
  apply_fetched_route(std::move(route));
}

void RouteCache::request_server_route(const Address& address) {
  const TimePoint now = runtime_.get_time();
  if (now < next_server_fetch_time_) return;
  next_server_fetch_time_ = now + kServerFetchInterval;
  server_fetch_tasks_.spawn(fetch_server_route(address));
}

Task<> RouteCache::fetch_server_route(Address address) {
  co_await yield_to_io(runtime_);
  Result<DatabaseRoute> route = co_await endpoint_.call(
      address, GetRouteCopyRequest{route_.database_id}, kServerFetchTimeout);
  if (route && route->database_id == route_.database_id) update_route(std::move(*route));
}

Task<Status> RouteCache::fetch_current_route() {
  co_await yield_to_io(runtime_);
  apply_fetched_route(co_await fetch_route_({}));
  co_return {};
}

Task<> RouteCache::confirm_route(TimePoint deadline) {
  if (!confirmation_) {
    confirmation_ =
        std::make_unique<CoalescedOperation>(runtime_, [this] { return fetch_current_route(); });
  }
  Signal finished(runtime_);
  TaskGroup tasks;
  tasks.spawn(notify_when_ready(confirmation_->request_execution(), finished));
  co_await finished.wait_until(std::min(deadline, runtime_.get_time() + kConfirmationTimeout));
}

void RouteCache::apply_fetched_route(Result<DatabaseRoute> route) {
  if (route && route->database_id == route_.database_id) {
    update_route(std::move(*route));
  } else if (route ? route->database_id > route_.database_id
                   : route.error().code == ErrorCode::kNotFound &&
                         route.error().reason != ErrorReason::kUnassignedId) {
    is_deleted_ = true;
  }
}

RouteCache::AddressList RouteCache::get_replica_addresses(ShardId shard_id) const {
  AddressList addresses;
  const ShardPlacement* placement = route_.find_placement(shard_id);
  const ShardInfo* unplaced_shard =
      placement == nullptr ? route_.map.find_shard(shard_id) : nullptr;
  // A split's children start on the replicas of their parent.
  for (const ShardInfo* shard = unplaced_shard; shard != nullptr && placement == nullptr;
       shard = route_.map.find_shard(shard->parent_id)) {
    placement = route_.find_placement(shard->parent_id);
  }
  if (placement != nullptr) {
    for (const WorkerLocation& replica : placement->replicas) addresses.push_back(&replica.address);
  }
  if (unplaced_shard != nullptr && !unplaced_shard->initial_address.empty() &&
      std::ranges::none_of(addresses, [&](const Address* address) {
        return *address == unplaced_shard->initial_address;
      })) {
    addresses.push_back(&unplaced_shard->initial_address);
  }
  return addresses;
}

Result<Address> RouteCache::get_leader_address() const {
  if (const LogMember* leader = route_.find_log_leader()) {
    return leader->location.address;
  }
  return make_error(ErrorCode::kUnavailable, "the log of database '{}' has no leader", route_.name);
}

}  // namespace pagestore
