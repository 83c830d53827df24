#include "client/client.h"

namespace pagestore {
namespace {

constexpr Duration kRefreshTimeout = 500ms;

Task<> forward_newer_route(Future<Result<DatabaseRoute>> future,
                           DatabaseRoute::Version known_version,
                           std::shared_ptr<size_t> pending_count,
                           Promise<Result<DatabaseRoute>> promise) {
  Result<DatabaseRoute> route = co_await future;
  const bool is_decisive =
      route ? route->get_version() > known_version : route.error().code == ErrorCode::kNotFound;
  if (--*pending_count == 0 || is_decisive) promise.set_value(std::move(route));
}

}  // namespace

Task<Result<std::unique_ptr<Database>>> Client::create_database(CreateDatabaseRequest request) {
  request.request_token = runtime_.get_random();
  CO_ASSIGN_OR_RETURN(DatabaseRoute route,
                      co_await call_controller(std::move(request), 4 * timeout_));
  co_return make_database(std::move(route));
}

Task<Result<std::unique_ptr<Database>>> Client::create_database_for_import(
    CreateDatabaseRequest request) {
  request.request_token = runtime_.get_random();
  CO_ASSIGN_OR_RETURN(
      DatabaseRoute route,
      co_await call_controller(CreateDatabaseForImportRequest{std::move(request)}, 4 * timeout_));
  co_return make_database(std::move(route));
}

Task<Result<SplitShardRequest::Response>> Client::split_shard(SplitShardRequest request) {
  request.request_token = runtime_.get_random();
  return call_controller(std::move(request), kMaxShardOperationTime);
}

Task<Result<std::unique_ptr<Database>>> Client::open_database(std::string name) {
  CO_ASSIGN_OR_RETURN(DatabaseRoute route,
                      co_await call_controller(GetRouteRequest{std::move(name)}));
  co_return make_database(std::move(route));
}

std::unique_ptr<Database> Client::make_database(DatabaseRoute route) {
  RouteCache::Fetcher fetcher = [this, request = GetRouteRequest{route.name, route.database_id}](
                                    DatabaseRoute::Version known_version) {
    return fetch_route(request, known_version);
  };
  return std::make_unique<Database>(runtime_, endpoint_, std::move(route), std::move(fetcher),
                                    timeout_, &peers_);
}

// Asks every seed at once, so that a paused or outdated one does not delay a failover.
Task<Result<DatabaseRoute>> Client::fetch_route(GetRouteRequest request,
                                                DatabaseRoute::Version known_version) {
  const Promise<Result<DatabaseRoute>> promise(runtime_);
  const auto pending_count = std::make_shared<size_t>(seeds_.addresses.size());
  TaskGroup tasks;
  for (const Address& address : seeds_.addresses) {
    tasks.spawn(forward_newer_route(endpoint_.call(address, request, kRefreshTimeout),
                                    known_version, pending_count, promise));
  }
  co_return co_await promise.get_future();
}

}  // namespace pagestore
