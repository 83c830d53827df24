#include "client/route_fetcher.h"

#include <absl/cleanup/cleanup.h>

namespace pagestore {
namespace {

constexpr Duration kReplyTimeout = 500ms;
// The least pause after a request to all seeds, unless it has brought a newer route.
constexpr Duration kBroadcastInterval = 200ms;

struct Broadcast {
  DatabaseRoute::Version known_version;
  size_t pending_count = 0;
  Promise<Result<DatabaseRoute>> promise;
  std::optional<size_t> lowest_answering_index;
  bool is_decided = false;
};

bool is_answer(const Result<DatabaseRoute>& route) {
  return route || route.error().code == ErrorCode::kNotFound;
}

Task<> forward_newer_route(Future<Result<DatabaseRoute>> future, size_t seed_index,
                           Broadcast& broadcast) {
  Result<DatabaseRoute> route = co_await future;
  if (route && seed_index < broadcast.lowest_answering_index.value_or(SIZE_MAX)) {
    broadcast.lowest_answering_index = seed_index;
  }
  broadcast.is_decided |= route ? route->get_version() > broadcast.known_version
                                : route.error().code == ErrorCode::kNotFound;
  if (--broadcast.pending_count == 0 || broadcast.is_decided) {
    broadcast.promise.set_value(std::move(route));
  }
}

}  // namespace

Task<Result<DatabaseRoute>> RouteFetcher::fetch_route(GetRouteRequest request,
                                                      DatabaseRoute::Version known_version) {
  const bool is_unconditional = known_version == DatabaseRoute::Version();
  if (controller_index_ && (is_unconditional || !awaited_ids_->contains(request.database_id))) {
    Result<DatabaseRoute> route = co_await await_change(request, known_version.second);
    if (is_answer(route)) co_return route;
  }
  if (!is_unconditional && scheduler_.get_time() < next_broadcast_time_) {
    co_return make_error(ErrorCode::kUnavailable, "no refresh is due");
  }
  co_return co_await ask_all_seeds(std::move(request), known_version);
}

Task<Result<DatabaseRoute>> RouteFetcher::await_change(GetRouteRequest request,
                                                       uint64_t known_revision) {
  const size_t index = *controller_index_;
  const absl::Cleanup end_wait = [ids = awaited_ids_,
                                  entry = awaited_ids_->insert(request.database_id)] {
    ids->erase(entry);
  };
  Result<DatabaseRoute> route = co_await endpoint_.call(
      seed_addresses_[index], AwaitRouteRequest{request.name, request.database_id, known_revision},
      AwaitRouteRequest::kMaxWait + kReplyTimeout);
  if (!is_answer(route) && controller_index_ == index) controller_index_.reset();
  co_return route;
}

Task<Result<DatabaseRoute>> RouteFetcher::ask_all_seeds(GetRouteRequest request,
                                                        DatabaseRoute::Version known_version) {
  // With a constant interval, one database that refreshes periodically could take every broadcast.
  const Duration jitter(scheduler_.get_random() % (kBroadcastInterval / 2).count());
  next_broadcast_time_ = scheduler_.get_time() + kBroadcastInterval + jitter;
  Broadcast broadcast{known_version, seed_addresses_.size(),
                      Promise<Result<DatabaseRoute>>(scheduler_)};
  TaskGroup tasks;
  for (size_t index = 0; const Address& address : seed_addresses_) {
    tasks.spawn(
        forward_newer_route(endpoint_.call(address, request, kReplyTimeout), index++, broadcast));
  }
  Result<DatabaseRoute> route = co_await broadcast.promise.get_future();
  if (broadcast.is_decided) next_broadcast_time_ = TimePoint::min();
  // A decided broadcast has not waited for the answers of all controllers.
  if (!broadcast.is_decided || !controller_index_) {
    controller_index_ = broadcast.lowest_answering_index;
  }
  co_return route;
}

}  // namespace pagestore
