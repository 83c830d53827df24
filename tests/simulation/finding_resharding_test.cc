// One replica fails a page while its shards split, merge, move and close, retention releases their
// log, and servers are destroyed. Then etcd is lost. PAGESTORE_SEED_COUNT sets the number of runs.
#include <gtest/gtest.h>

#include "postgres/free_space_map.h"
#include "protocol/merge_messages.h"
#include "tests/hooks/hooks.h"
#include "tests/simulation/failed_page_fixture.h"
#include "tests/simulation/fault_injector.h"
#include "tests/simulation/metadata_loss.h"

namespace pagestore::simulation {
namespace {

class ReshardingRun : public FailedPageFixture {
 public:
  explicit ReshardingRun(uint64_t seed) : FailedPageFixture(seed) {}

  // Returns the number of pages and FSM leaves that requests have got after `corruption`.
  size_t count_late_pages() {
    TestBody();
    return late_page_count_;
  }

 private:
  void TestBody() override {
    if (random_.draw_boolean(0.5)) options.controller.warm_replica_reads_per_second = 1;
    if (random_.draw_boolean(0.5)) options.log.retained_journal_bytes = 0;
    options.controller.collection_interval = 1s;
    options.shard.idle_timeout = random_.draw_duration(200ms, 3s);
    addresses_ = {start_cluster("shard1").get_address(),
                  add_server("shard2", NodeRole::kShardServer).get_address(),
                  add_server("shard3", NodeRole::kShardServer).get_address()};
    add_server("log4", NodeRole::kLogServer);
    const Address standby = add_server("controller2", NodeRole::kController).get_address();
    client.emplace(runtime, *endpoint, ClientOptions{{servers.front().get_address(), standby}});
    create_database(
        {.stripe_size_pages = 1, .retention_seconds = random_.draw_boolean(0.5) ? 3600U : 15U});
    lsns_ = {lsn};
    std::vector<SimulatedServer*> targets;
    for (SimulatedServer& server : servers) targets.push_back(&server);

    TaskGroup polls;
    for (const Address& address : addresses_) polls.spawn(poll_replica(address));
    polls.spawn(report_until_final());
    TaskGroup changes;
    changes.spawn(append_rows(simulator.run_task(database->open_writer()).value()));
    changes.spawn(change_shards());
    FaultInjector injector(simulator, targets, {"client"}, [&] { return lsns_.size(); }, nullptr);
    injector.run_with_faults(random_.draw_duration(20s, 60s), /*may_destroy=*/true);
    injector.heal();
    simulator.run_for(30s);
    changes.cancel_all();
    // A log whose other replicas have restarted has no majority until then.
    for (const SimulatedServer& server : servers) {
      if (!server.is_destroyed() || server.get_role() != NodeRole::kLogServer) continue;
      std::ignore = simulator.run_task(
          client->call_controller(ChangeServerRequest{server.get_name(), ServerAction::kMarkLost}));
    }
    ASSERT_TRUE(simulator.run_until([&] { return has_seen_corruption_; }, 2min));

    restore_metadata(simulator, {}, /*keeps_revision=*/false);
    const auto report = recover_metadata(simulator, simulator.add_node("operator"), targets);
    ASSERT_TRUE(report) << to_string(report.error());
    run_with_supervisor(simulator, targets, 30s);
    const Lsn end_lsn = simulator.run_task(database->get_log_status()).value().commit_position.lsn;
    for (const PageKey& key : {kKey, leaf_key_}) {
      const auto page = simulator.run_task(database->get_page(key, end_lsn));
      ASSERT_FALSE(page) << to_string(key);
      EXPECT_EQ(page.error().code, ErrorCode::kCorruption) << to_string(page.error());
    }
    lsns_.push_back(end_lsn);
    for (const Lsn read_lsn : lsns_) {
      const auto page = simulator.run_task(database->get_page(kHealthyKey, read_lsn));
      EXPECT_TRUE(page || (page.error().code == ErrorCode::kLsnTooOld && read_lsn < end_lsn))
          << to_string(page.error());
    }
  }

  Task<> append_rows(std::unique_ptr<Writer> writer) {
    while (const Result<Lsn> end_lsn = co_await writer->append(make_row_chunk())) {
      lsns_.push_back(*end_lsn);
      co_await sleep_for(runtime, random_.draw_duration(1s, 4s));
    }
  }

  Task<> change_shards() {
    while (true) {
      co_await sleep_for(runtime, random_.draw_duration(0s, 5s));
      const DatabaseRoute route = database->get_route();
      const ShardInfo& shard = *route.map.find_owner(draw_failed_key(), kMaxLsn);
      const ShardPlacement* const placement = route.find_placement(shard.id);
      const auto adjacent = std::ranges::find_if(route.map.shards, [&](const ShardInfo& other) {
        return other.state == ShardState::kActive &&
               (other.range.first == shard.range.last + uint64_t{1} ||
                shard.range.first == other.range.last + uint64_t{1});
      });
      if (adjacent != route.map.shards.end() && random_.draw_boolean(0.5)) {
        std::ignore = co_await client->call_controller(
            MergeShardsRequest{runtime.get_random(), "a", shard.id, adjacent->id});
      } else if (placement == nullptr || placement->replicas.empty() || random_.draw_boolean(0.7)) {
        std::ignore = co_await client->split_shard({.name = "a", .shard_id = shard.id});
      } else {
        std::ignore = co_await client->call_controller(
            MigrateShardRequest{route.database_id, shard.id, placement->replicas[0].node_name});
      }
    }
  }

  PageKey draw_failed_key() { return random_.draw_boolean(0.7) ? kKey : leaf_key_; }
  Lsn draw_lsn() { return random_.draw_boolean(0.5) ? lsns_.back() : random_.draw_element(lsns_); }

  Task<> poll_replica(Address address) {
    while (true) {
      const bool follows_corruption = has_seen_corruption_;
      const PageKey key = draw_failed_key();
      const std::string answer = co_await read_replica(address, key, draw_lsn());
      late_page_count_ += follows_corruption && answer == "page";
      has_seen_corruption_ |= answer == "corruption";
      database->get_route_cache().request_refresh();
      co_await sleep_for(runtime, random_.draw_duration(0s, 300ms));
    }
  }

  // A crash can lose a failure that is not final.
  Task<> report_until_final() {
    co_await sleep_for(runtime, random_.draw_duration(0s, 25s));
    while (!has_seen_corruption_) {
      const ShardInfo* const owner = database->get_route().map.find_owner(kKey, draw_lsn());
      const bool is_accepted =
          owner != nullptr && co_await report_failure(random_.draw_element(addresses_), owner->id,
                                                      /*has_wrong_free_space=*/true);
      co_await sleep_for(runtime, is_accepted ? 20s : 200ms);
    }
  }

  RandomSource& random_ = simulator.get_random_source();
  const PageKey leaf_key_{kKey.relation, Fork::kFsm, postgres::get_fsm_leaf_block(kKey.block)};
  std::vector<Address> addresses_;
  std::vector<Lsn> lsns_;
  bool has_seen_corruption_ = false;
  size_t late_page_count_ = 0;
};

TEST(FindingReshardingTest, NoPageFollowsCorruption) {
  const char* const count_text = std::getenv("PAGESTORE_SEED_COUNT");
  const uint64_t seed_count = count_text != nullptr ? std::stoull(count_text) : 20;
  for (uint64_t seed = 1; seed <= seed_count; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    EXPECT_EQ(ReshardingRun(seed).count_late_pages(), 0);
  }
}

TEST(FindingReshardingTest, DetectsAFinderThatDoesNotWaitForLeases) {
  const ScopedTestHook defect("defect.shard.skip_lease_expiry_wait");
  for (uint64_t seed = 1; ReshardingRun(seed).count_late_pages() == 0; ++seed) ASSERT_LT(seed, 40);
}

}  // namespace
}  // namespace pagestore::simulation
