#include "client/route_cache.h"

#include <gtest/gtest.h>

#include "simulation/simulator.h"

namespace pagestore {
namespace {

Task<Result<DatabaseRoute>> fetch_unchanged_route(int& fetch_count) {
  ++fetch_count;
  co_return DatabaseRoute{};
}

TEST(RouteCacheTest, RefreshesBecomeRarerDuringAnOutageAndFrequentAgainAfterIt) {
  Simulator simulator;
  Runtime& runtime = simulator.add_node("client").get_runtime();
  const auto endpoint = RpcEndpoint::create(runtime);
  int fetch_count = 0;
  RouteCache routes(runtime, *endpoint, {},
                    [&](auto) { return fetch_unchanged_route(fetch_count); });
  const auto count_fetches = [&](Duration duration) {
    for (; duration > 0s; duration -= 5ms) {
      routes.request_refresh();
      simulator.run_for(5ms);
    }
    return std::exchange(fetch_count, 0);
  };
  EXPECT_EQ(count_fetches(200ms), 8);
  EXPECT_NEAR(count_fetches(4s), 27, 3);
  simulator.run_for(1s);
  EXPECT_EQ(count_fetches(200ms), 8);
}

}  // namespace
}  // namespace pagestore
