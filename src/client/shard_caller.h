#pragma once

#include <algorithm>
#include <vector>

#include "client/route_cache.h"
#include "protocol/shard_messages.h"

namespace pagestore {

// Sends one read to the replicas of one shard: to the first that is not suspected, then also to
// the next if there is no answer in time. Replay is deterministic, so the first answer is used.
// For a shard with a hot stripe, the order starts at a random replica.
class ShardCaller {
 public:
  // Covers the wait for replay, and nested reads that wait again.
  static constexpr Duration kCallTimeout = 2 * kMaxReplayWait + 1s;

  ShardCaller(Runtime& runtime, RpcEndpoint& endpoint, RouteCache& routes)
      : runtime_(runtime), endpoint_(endpoint), routes_(routes) {}

  // Returns the last error when every known replica has failed, and kWrongShard if the map changes
  // while no replica answers. request must outlive the call.
  template <typename Request, typename Response = typename Request::Response>
  Task<Result<Response>> call(const Request& request) {
    Race<Response> race{.signal = Signal(runtime_)};
    Duration delay =
        std::is_same_v<Request, GetFsmUpdatesRequest> ? kFsmUpdateHedgeDelay : kHedgeDelay;
    count_call();
    while (true) {
      if (const Address* address = find_next_replica(request.target.shard_id, race.addresses)) {
        race.addresses.push_back(*address);
        race.tasks.spawn(
            receive_response(race, *address, endpoint_.call(*address, request, kCallTimeout)));
      } else if (race.tasks.get_task_count() == 0) {
        routes_.request_refresh();
        co_return race.error ? Failure(std::move(*race.error))
                             : make_unplaced_error(request.target);
      }
      const bool is_signaled = race.response || race.tasks.get_task_count() == 0 ||
                               co_await race.signal.wait_until(runtime_.get_time() + delay);
      if (race.response) co_return std::move(*race.response);
      if (is_signaled) continue;
      for (const Address& address : std::exchange(race.unavailable_addresses, {})) {
        race.addresses.erase(std::ranges::find(race.addresses, address));
      }
      if (delay > kHedgeDelay) routes_.request_refresh();
      if (!race.overdue_token) race.overdue_token = overdue_token_;
      delay = std::min(4 * delay, get_max_poll_delay());
      if (is_shard_superseded(request.target)) {
        co_return make_error(ErrorCode::kWrongShard, "shard_id={} was split during the read",
                             request.target.shard_id);
      }
    }
  }

 private:
  static constexpr Duration kHedgeDelay = 10ms;
  // A secondary's FSM index is nearly empty, so it would replay each of the request's heap pages.
  static constexpr Duration kFsmUpdateHedgeDelay = 1s;

  using AddressSet = absl::InlinedVector<Address, 2>;

  template <typename Response>
  struct Race {
    Signal signal;
    AddressSet addresses;              // In the order in which they were asked.
    AddressSet unavailable_addresses;  // Asked again while another replica is silent.
    std::optional<Response> response;
    std::optional<Error> error;
    std::shared_ptr<char> overdue_token;
    TaskGroup tasks;
  };

  template <typename Response>
  Task<> receive_response(Race<Response>& race, Address address, Future<Result<Response>> future) {
    Result<Response> response = co_await future;
    if (!response) {
      suspect(address);
      if (response.error().code == ErrorCode::kUnavailable)
        race.unavailable_addresses.push_back(address);
      // An answer about the read itself says more than an unreachable replica.
      if (!race.error || race.error->code == ErrorCode::kUnavailable) race.error = response.error();
    } else if (!race.response) {
      // The first replica stays preferred, since it has the warm caches, until the route changes.
      if (address != race.addresses.front()) routes_.request_refresh();
      race.response = std::move(*response);
    }
    race.signal.notify_all();
  }

  // Bounds the rate at which all overdue calls together look for another replica.
  [[nodiscard]] Duration get_max_poll_delay() const {
    return std::max<Duration>(50ms, overdue_token_.use_count() * 20us);
  }
  // Refreshes the route of a busy database periodically, because no error announces a new replica.
  void count_call();
  [[nodiscard]] const Address* find_next_replica(ShardId shard_id, const AddressSet& excluded);
  [[nodiscard]] bool is_shard_superseded(const ReadTarget& target) const;
  [[nodiscard]] static Failure make_unplaced_error(const ReadTarget& target);
  void suspect(const Address& address);

  struct Suspicion {
    Address address;
    TimePoint end_time;
  };

  Runtime& runtime_;
  RpcEndpoint& endpoint_;
  RouteCache& routes_;
  std::vector<Suspicion> suspicions_;
  uint64_t call_count_ = 0;
  TimePoint next_refresh_time_ = TimePoint::min();
  // Each call that has outlasted kHedgeDelay holds one reference.
  std::shared_ptr<char> overdue_token_ = std::make_shared<char>();
};

}  // namespace pagestore
