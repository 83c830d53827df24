#include "client/route_fetcher.h"

#include <absl/cleanup/cleanup.h>

namespace pagestore {
namespace {

constexpr Duration kMinReplyTimeout = 500ms;
constexpr Duration kConnectionTimeout = 10s;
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

Task<> forward_newer_route(Task<Result<DatabaseRoute>> request, size_t seed_index,
                           Broadcast& broadcast) {
  Result<DatabaseRoute> route = co_await request;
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
  Result<DatabaseRoute> route = co_await receive_route(
      index, endpoint_.call(seed_addresses_[index],
                            GetRouteRequest{request.name, request.database_id, known_revision},
                            GetRouteRequest::kMaxWait + get_reply_timeout(index)));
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
    auto future = endpoint_.call(address, request, get_reply_timeout(index));
    tasks.spawn(forward_newer_route(receive_route(index, std::move(future)), index, broadcast));
    ++index;
  }
  Result<DatabaseRoute> route = co_await broadcast.promise.get_future();
  if (broadcast.is_decided) next_broadcast_time_ = TimePoint::min();
  // A decided broadcast has not waited for the answers of all controllers.
  if (!broadcast.is_decided || !controller_index_) {
    controller_index_ = broadcast.lowest_answering_index;
  }
  if (!is_answer(route)) {
    route.error().code = controller_index_ ? ErrorCode::kUnavailable : ErrorCode::kNotLeader;
  }
  co_return route;
}

Task<Result<DatabaseRoute>> RouteFetcher::receive_route(size_t seed_index,
                                                        Future<Result<DatabaseRoute>> future) {
  const TimePoint send_time = scheduler_.get_time();
  Result<DatabaseRoute> route = co_await future;
  if (!route && scheduler_.get_time() >= send_time + kMinReplyTimeout / 2 &&
      !std::exchange(links_[seed_index].is_measuring, true)) {
    measurement_tasks_.spawn(measure_round_trip(seed_index));
  }
  co_return route;
}

// The channel is private, because the expiry of another call closes the shared one.
Task<> RouteFetcher::measure_round_trip(size_t seed_index) {
  const RpcChannelPtr channel = endpoint_.open_channel(seed_addresses_[seed_index]);
  const absl::Cleanup close_channel = [&channel] { channel->close(); };
  if (co_await channel->call(ProbeRequest{}, kConnectionTimeout)) {
    const TimePoint send_time = scheduler_.get_time();
    if (co_await channel->call(ProbeRequest{}, kControllerAttemptTimeout)) {
      links_[seed_index].round_trip_time = scheduler_.get_time() - send_time;
    }
  }
  links_[seed_index].is_measuring = false;
}

Duration RouteFetcher::get_reply_timeout(size_t seed_index) const {
  return kMinReplyTimeout + 2 * links_[seed_index].round_trip_time;
}

}  // namespace pagestore
