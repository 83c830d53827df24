// One replica fails a page under random faults, while every shard server is asked for that page.
// PAGESTORE_SEED_COUNT sets the number of runs.
#include <gtest/gtest.h>

#include "tests/hooks/hooks.h"
#include "tests/simulation/failed_page_fixture.h"
#include "tests/simulation/fault_injector.h"

namespace pagestore::simulation {
namespace {

class FindingRun : public FailedPageFixture {
 public:
  explicit FindingRun(uint64_t seed) : FailedPageFixture(seed) {}

  // Returns the number of pages that requests have got after another has got `corruption`.
  size_t count_late_pages() {
    TestBody();
    return late_page_count_;
  }

 private:
  void TestBody() override {
    RandomSource& random = simulator.get_random_source();
    if (random.draw_boolean(0.5)) options.controller.warm_replica_reads_per_second = 1;
    const std::vector addresses{start_cluster("shard1").get_address(),
                                add_server("shard2", NodeRole::kShardServer).get_address(),
                                add_server("shard3", NodeRole::kShardServer).get_address()};
    add_server("log4", NodeRole::kLogServer);
    create_database();
    ASSERT_TRUE(simulator.run_task(client->split_shard({.name = "a", .shard_id = ShardId{1}})));
    const Lsn child_lsn = insert_row();
    const ShardId child_id = refresh_route().map.find_owner(kKey, child_lsn)->id;

    TaskGroup tasks;
    for (const Address& address : addresses) {
      for (const Lsn read_lsn : {lsn, child_lsn}) tasks.spawn(poll_replica(address, read_lsn));
    }
    tasks.spawn(drain_log_server());
    tasks.spawn(report_until_final(addresses, random.draw_boolean(0.5) ? child_id : ShardId{1}));
    std::vector<SimulatedServer*> targets;
    for (SimulatedServer& server : servers) targets.push_back(&server);
    FaultInjector injector(simulator, targets, {"client"}, [] { return size_t{0}; }, nullptr);
    injector.run_with_faults(random.draw_duration(5s, 40s), /*may_destroy=*/false);
    injector.heal();
    simulator.run_for(1min);
    for (const Lsn read_lsn : {lsn, child_lsn}) {
      const auto page = simulator.run_task(database->get_page(kKey, read_lsn));
      ASSERT_FALSE(page);
      EXPECT_EQ(page.error().code, ErrorCode::kCorruption) << to_string(page.error());
      EXPECT_TRUE(simulator.run_task(database->get_page(kHealthyKey, read_lsn)));
    }
  }

  Task<> poll_replica(Address address, Lsn read_lsn) {
    while (true) {
      const bool follows_corruption = has_seen_corruption_;
      const std::string answer = co_await read_replica(address, kKey, read_lsn);
      late_page_count_ += follows_corruption && answer == "page";
      has_seen_corruption_ |= answer == "corruption";
      co_await sleep_for(runtime, 100ms);
    }
  }

  Task<> drain_log_server() {
    RandomSource& random = simulator.get_random_source();
    co_await sleep_for(runtime, random.draw_duration(0s, 20s));
    std::ignore = co_await client->call_controller(
        ChangeServerRequest{fmt::format("log{}", random.draw_between(1, 4))});
  }

  // A crash can lose a failure that is not final.
  Task<> report_until_final(std::vector<Address> addresses, ShardId shard_id) {
    RandomSource& random = simulator.get_random_source();
    co_await sleep_for(runtime, random.draw_duration(0s, 10s));
    while (!has_seen_corruption_) {
      const bool is_accepted = co_await report_failure(random.draw_element(addresses), shard_id);
      co_await sleep_for(runtime, is_accepted ? 20s : 200ms);
    }
  }

  bool has_seen_corruption_ = false;
  size_t late_page_count_ = 0;
};

TEST(ReadLeaseFaultTest, NoPageFollowsCorruption) {
  const char* const count_text = std::getenv("PAGESTORE_SEED_COUNT");
  const uint64_t seed_count = count_text != nullptr ? std::stoull(count_text) : 40;
  for (uint64_t seed = 1; seed <= seed_count; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    EXPECT_EQ(FindingRun(seed).count_late_pages(), 0);
  }
}

TEST(ReadLeaseFaultTest, DetectsAFinderThatDoesNotWaitForLeases) {
  const ScopedTestHook defect("defect.shard.skip_lease_expiry_wait");
  for (uint64_t seed = 1; FindingRun(seed).count_late_pages() == 0; ++seed) ASSERT_LT(seed, 40);
}

}  // namespace
}  // namespace pagestore::simulation
