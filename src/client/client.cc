#include "client/client.h"

#include "base/log.h"
#include "net/cluster_binding.h"
#include "protocol/zone_messages.h"

namespace pagestore {
namespace {

constexpr Duration kLookupTimeout = 5s;
constexpr Duration kZoneRetryInterval = 10s;

}  // namespace

Client::Client(Runtime& runtime, RpcEndpoint& endpoint, ClientOptions options)
    : runtime_(runtime),
      endpoint_(endpoint),
      timeout_(options.retry_timeout),
      zone_(std::move(options.zone)),
      seeds_{std::move(options.seed_addresses)},
      peers_(runtime, endpoint) {
  bind_to_cluster(endpoint);
}

Task<Result<std::unique_ptr<Database>>> Client::create_database(CreateDatabaseRequest request) {
  request.request_token = runtime_.get_random();
  CO_ASSIGN_OR_RETURN(DatabaseRoute route,
                      co_await call_controller(std::move(request), 4 * timeout_));
  co_return make_database(std::move(route));
}

Task<Result<std::unique_ptr<Database>>> Client::create_database_for_import(
    CreateDatabaseRequest request) {
  request.request_token = runtime_.get_random();
  request.starts_with_import = true;
  if (*request.source == SourceState::kUnrecorded) *request.source = SourceState::kPresent;
  Result<DatabaseRoute> route = co_await call_controller(request, 4 * timeout_);
  if (route) co_return make_database(std::move(*route));
  if (!is_transient(route.error().code)) co_return Failure(route.error());
  ControllerCall lookup(runtime_, endpoint_, peers_, seeds_, {std::min(timeout_, kLookupTimeout)});
  request.is_lookup = true;
  const Result<DatabaseRoute> created = co_await lookup.run(request);
  if (created) co_return Failure(co_await cancel_import(created->database_id, route.error()));
  if (created.error().code != ErrorCode::kNotFound) {
    route.error().message +=
        "; if the database exists, run `database delete` before another attempt";
  }
  co_return Failure(route.error());
}

uint32_t Client::get_cluster_version() const { return pagestore::get_cluster_version(endpoint_); }

Task<Result<std::unique_ptr<Database>>> Client::create_branch(CreateBranchRequest request) {
  request.request_token = runtime_.get_random();
  CO_ASSIGN_OR_RETURN(DatabaseRoute route,
                      co_await call_controller(std::move(request), 4 * timeout_));
  co_return make_database(std::move(route));
}

Task<Error> Client::cancel_import(DatabaseId database_id, Error cause) {
  const auto deletion = co_await call_controller(DeleteDatabaseRequest{database_id});
  cause.message += deletion ? "; the database has been deleted again"
                            : "; run `database delete` before another attempt";
  co_return cause;
}

Task<Result<SplitShardRequest::Response>> Client::split_shard(SplitShardRequest request) {
  request.request_token = runtime_.get_random();
  return call_controller(std::move(request), kMaxShardOperationTime);
}

Task<Result<std::unique_ptr<Database>>> Client::open_database(std::string name,
                                                              DatabaseId database_id) {
  CO_ASSIGN_OR_RETURN(DatabaseRoute route,
                      co_await call_controller(GetRouteRequest{std::move(name), database_id}));
  co_return make_database(std::move(route));
}

std::unique_ptr<Database> Client::make_database(DatabaseRoute route) {
  RouteCache::Fetcher fetcher = [this, request = GetRouteRequest{route.name, route.database_id}](
                                    DatabaseRoute::Version known_version) {
    return route_fetcher_.fetch_route(request, known_version);
  };
  const DatabaseId database_id = route.database_id;
  auto database = std::make_unique<Database>(runtime_, endpoint_, std::move(route),
                                             std::move(fetcher), timeout_, &peers_);
  database->get_route_cache().set_client_zone(
      zone_, std::bind_front(&Client::announce_writer_zone, this, database_id));
  return database;
}

// Appends do not wait for it, because they need no controller.
Task<> Client::announce_writer_zone(DatabaseId database_id) {
  for (;; co_await sleep_for(runtime_, kZoneRetryInterval)) {
    if (get_cluster_version() < 9) continue;
    const auto result = co_await call_controller(SetWriterZoneRequest{database_id, zone_});
    if (result) co_return;
    if (is_transient(result.error().code)) continue;
    co_return log_warning("writer_zone_refused",
                          {{"database_id", database_id}, {"error", result.error()}});
  }
}

}  // namespace pagestore
