// Findings must not delay other reads.
#include <gtest/gtest-spi.h>

#include "tests/simulation/failed_page_fixture.h"

namespace pagestore::simulation {
namespace {

class FindingAvailabilityTest : public FailedPageFixture {
 protected:
  Task<> read_page(PageKey key) {
    const TimePoint start_time = runtime.get_time();
    const auto page = co_await database->get_page(key, lsn);
    ++answer_counts[page ? "page" : std::string(get_error_name(page.error().code))];
    max_milliseconds[key] =
        std::max(max_milliseconds[key], (runtime.get_time() - start_time) / 1ms);
  }

  Task<> start_reads(PageKey key, int read_count) {
    for (int index = 0; index < read_count; ++index) {
      tasks.spawn(read_page(key));
      co_await sleep_for(runtime, 20ms);
    }
  }

  // The findings are archived before the read.
  void read_sealed_shard_after_findings(BlockNumber finding_count, Duration store_latency) {
    options.log = make_tiny_log_options();
    options.log.retained_journal_bytes = 0;
    start_cluster();
    create_database();
    ASSERT_TRUE(simulator.run_task(client->split_shard({.name = "a", .shard_id = ShardId{1}})));
    const Lsn later_lsn = insert_row();
    for (BlockNumber block = 100; block < 100 + finding_count; ++block) {
      const FailedKey failure{{kKey.relation, Fork::kMain, block}, later_lsn, later_lsn, "planted"};
      ASSERT_TRUE(simulator.run_task(database->append_finding({{failure}})));
    }
    simulator.run_for(10min);
    ServiceFaults& faults = simulator.get_object_store_state().faults;
    faults.min_latency = faults.max_latency = store_latency;
    simulator.run_task(read_page(kHealthyKey));
  }

  std::map<std::string, int> answer_counts;
  std::map<PageKey, int64_t> max_milliseconds;
  TaskGroup tasks;
};

TEST_F(FindingAvailabilityTest, ConcurrentReadsOfAFailedPageEndWhenItsFindingIsFinal) {
  const Address address = start_cluster().get_address();
  create_database();
  ASSERT_TRUE(simulator.run_task(database->get_page(kKey, lsn)));
  ASSERT_TRUE(simulator.run_task(report_failure(address, ShardId{1})));
  simulator.run_task(start_reads(kKey, 500));
  simulator.run_for(1min);
  EXPECT_EQ(answer_counts, (std::map<std::string, int>{{"corruption", 500}}));
  EXPECT_LT(max_milliseconds[kKey], 12'000);
}

TEST_F(FindingAvailabilityTest, PendingFindingLeavesTheRetryBudgetToHedges) {
  options.controller.warm_replica_reads_per_second = 1;
  start_cluster("shard1");
  add_server("shard2", NodeRole::kShardServer);
  create_database();
  tasks.spawn(start_reads(kHealthyKey, 1000));
  simulator.run_for(10s);
  const WorkerLocation primary = refresh_route().shards[0].replicas[0];
  ASSERT_TRUE(simulator.run_task(report_failure(primary.address, ShardId{1})));
  tasks.spawn(start_reads(kKey, 4));
  simulator.run_for(5s);
  max_milliseconds.clear();
  get_server(primary.node_name).get_node().pause();
  simulator.run_for(10s);
  EXPECT_EQ(answer_counts["page"], 1000);
  EXPECT_LT(max_milliseconds[kHealthyKey], 20);  // A failover without a hedge takes 25 ms.
}

TEST_F(FindingAvailabilityTest, FindingBecomesFinalBesideAnUnrepairableLayer) {
  options.log = make_tiny_log_options();
  options.shard.storage.max_flush_age = 2s;
  options.shard.storage.log_bytes_per_aged_flush = 0;
  options.controller.collection_interval = 1s;
  SimulatedServer& shard_server = start_cluster();
  create_database({.retention_seconds = 0});
  const auto writer = simulator.run_task(database->open_writer()).value();
  postgres::WalWriter wal_writer;
  append_record(wal_writer, postgres::test_support::make_insert(0, 1, "row"));
  std::ignore = wal_writer.take_chunk();  // That of create_database.
  const auto create_page = [&](BlockNumber block) {
    append_record(wal_writer, postgres::test_support::make_insert(block, 1, "row"));
    lsn = simulator.run_task(writer->append(WalChunk{lsn, wal_writer.take_chunk()})).value();
    simulator.run_for(3s);
  };
  for (BlockNumber block = 2; block < 100; ++block) create_page(block);
  simulator.run_for(10min);
  shard_server.crash(CrashKind::kProcessKill);
  shard_server.get_node().get_disk().wipe();
  for (auto& [name, content] : simulator.get_object_store_state().objects) {
    if (name.ends_with(".layer")) content = Buffer::copy_from(Bytes(content.size()));
  }
  shard_server.start();
  simulator.run_task(read_page(kKey));
  create_page(kHealthyKey.block);
  simulator.run_task(read_page(kHealthyKey));
  ASSERT_EQ(answer_counts, (std::map<std::string, int>{{"corruption", 1}, {"page", 1}}));

  // The failure is published after its finding has been handled.
  ServiceFaults& faults = simulator.get_object_store_state().faults;
  faults.min_latency = faults.max_latency = 1s;
  const FailedKey failure{kHealthyKey, lsn,   lsn,
                          "planted",   false, FailureTraits{.contradicts_image = true}};
  ASSERT_TRUE(simulator.run_task(database->append_finding({{failure}})));
  simulator.run_for(1min);
  faults.min_latency = faults.max_latency = 1ms;
  simulator.run_task(read_page(kHealthyKey));
  EXPECT_EQ(answer_counts["corruption"], 2);
  EXPECT_LT(max_milliseconds[kHealthyKey], 1000);
}

TEST_F(FindingAvailabilityTest, SealedShardOpensQuicklyAfterManyArchivedFindings) {
  read_sealed_shard_after_findings(1000, 30ms);
  EXPECT_LT(max_milliseconds[kHealthyKey], 5000);
}

TEST_F(FindingAvailabilityTest, SealedShardServesAHealthyPageAfterFewFindingsInASlowStore) {
  read_sealed_shard_after_findings(100, 300ms);
  EXPECT_EQ(answer_counts["page"], 1);
}

// An open bug: journal/bugs/bug-sealed-shard-reads-every-finding.md.
TEST_F(FindingAvailabilityTest, SealedShardServesAHealthyPageAfterManyFindingsInASlowStore) {
  read_sealed_shard_after_findings(2000, 300ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(answer_counts["page"], 1), "answer_counts");
}

TEST_F(FindingAvailabilityTest, SealedShardOpensQuicklyAfterFindingsInSeparateObjects) {
  options.log = make_tiny_log_options();
  options.log.retained_journal_bytes = 0;
  start_cluster();
  create_database();
  ASSERT_TRUE(simulator.run_task(client->split_shard({.name = "a", .shard_id = ShardId{1}})));
  for (BlockNumber block = 2; block < 200; ++block) {
    const Lsn later_lsn = insert_row();
    const FailedKey failure{{kKey.relation, Fork::kMain, block}, later_lsn, later_lsn, "planted"};
    ASSERT_TRUE(simulator.run_task(database->append_finding({{failure}})));
    simulator.run_for(5s);
  }
  simulator.run_for(10min);
  ServiceFaults& faults = simulator.get_object_store_state().faults;
  faults.min_latency = faults.max_latency = 30ms;
  simulator.run_task(read_page(kHealthyKey));
  EXPECT_LT(max_milliseconds[kHealthyKey], 3000);
}

TEST_F(FindingAvailabilityTest, SealedShardAppliesEveryFindingOfSeveralLeadersAndObjects) {
  constexpr BlockNumber kEndBlock = 200;
  options.log = make_tiny_log_options();
  options.log.retained_journal_bytes = 0;
  SimulatedServer& shard_server = start_cluster();
  create_database();
  ASSERT_TRUE(simulator.run_task(client->split_shard({.name = "a", .shard_id = ShardId{1}})));
  simulator.run_for(1min);
  shard_server.crash(CrashKind::kProcessKill);
  for (BlockNumber block = 2; block < kEndBlock; ++block) {
    if (block % 70 == 0) {
      SimulatedServer& leader = get_server(refresh_route().find_log_leader()->location.node_name);
      leader.crash(CrashKind::kProcessKill);
      leader.start();
    }
    insert_row();
    const FailedKey failure{{kKey.relation, Fork::kMain, block}, lsn, lsn, "planted"};
    ASSERT_TRUE(simulator.run_task(database->append_finding({{failure}})));
    simulator.run_for(5s);
  }
  shard_server.start();
  simulator.run_task(read_page(kHealthyKey));
  for (BlockNumber block = 2; block < kEndBlock; ++block) {
    simulator.run_task(read_page({kKey.relation, Fork::kMain, block}));
  }
  EXPECT_EQ(answer_counts,
            (std::map<std::string, int>{{"corruption", kEndBlock - 2}, {"page", 1}}));
}

}  // namespace
}  // namespace pagestore::simulation
