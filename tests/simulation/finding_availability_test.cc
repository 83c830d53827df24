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

// An open bug: journal/bugs/bug-sealed-shard-reads-every-finding.md.
TEST_F(FindingAvailabilityTest, SealedShardOpensQuicklyAfterManyArchivedFindings) {
  options.log = make_tiny_log_options();
  options.log.retained_journal_bytes = 0;
  start_cluster();
  create_database();
  ASSERT_TRUE(simulator.run_task(client->split_shard({.name = "a", .shard_id = ShardId{1}})));
  const Lsn later_lsn = insert_row();
  for (BlockNumber block = 100; block < 1100; ++block) {
    const FailedKey failure{{kKey.relation, Fork::kMain, block}, later_lsn, later_lsn, "planted"};
    ASSERT_TRUE(simulator.run_task(database->append_finding({{failure}})));
  }
  simulator.run_for(10min);
  ServiceFaults& faults = simulator.get_object_store_state().faults;
  faults.min_latency = faults.max_latency = 30ms;
  simulator.run_task(read_page(kHealthyKey));
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(max_milliseconds[kHealthyKey], 5000), "max_milliseconds");
}

}  // namespace
}  // namespace pagestore::simulation
