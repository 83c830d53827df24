#pragma once

#include <set>

#include "net/rpc.h"
#include "protocol/controller_messages.h"

namespace pagestore {

// Refreshes the routes of a client's databases. Thousands of them can wait for one slow server, so
// each has at most one request, which the controller answers when the route changes. In case that
// controller is paused or superseded, the client also asks all seeds a few times a second.
class RouteFetcher {
 public:
  // Controllers precede shard servers in seed_addresses. All arguments outlive the fetcher.
  RouteFetcher(Scheduler& scheduler, RpcEndpoint& endpoint,
               const std::vector<Address>& seed_addresses)
      : scheduler_(scheduler), endpoint_(endpoint), seed_addresses_(seed_addresses) {}

  // Returns kUnavailable at once if no request is due. An empty known_version is always due.
  // Returns kNotLeader if no seed answers.
  Task<Result<DatabaseRoute>> fetch_route(GetRouteRequest request,
                                          DatabaseRoute::Version known_version);

 private:
  Task<Result<DatabaseRoute>> await_change(GetRouteRequest request, uint64_t known_revision);
  Task<Result<DatabaseRoute>> ask_all_seeds(GetRouteRequest request,
                                            DatabaseRoute::Version known_version);
  // Reacts to a timeout with a measurement, because the seed may be distant and not silent.
  Task<Result<DatabaseRoute>> receive_route(size_t seed_index,
                                            Future<Result<DatabaseRoute>> future);
  Task<> measure_round_trip(size_t seed_index);
  [[nodiscard]] Duration get_reply_timeout(size_t seed_index) const;

  struct SeedLink {
    Duration round_trip_time{};
    bool is_measuring = false;
  };

  Scheduler& scheduler_;
  RpcEndpoint& endpoint_;
  const std::vector<Address>& seed_addresses_;
  std::optional<size_t> controller_index_ = 0;  // Of the seed that is presumed to be active.
  // Shared, because a database can be destroyed after its client.
  const std::shared_ptr<std::multiset<DatabaseId>> awaited_ids_ =
      std::make_shared<std::multiset<DatabaseId>>();
  TimePoint next_broadcast_time_ = TimePoint::min();
  std::vector<SeedLink> links_ = std::vector<SeedLink>(seed_addresses_.size());
  TaskGroup measurement_tasks_;
};

}  // namespace pagestore
