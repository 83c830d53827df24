// One replica gets a failure for which the log has no evidence, so no other can find it by itself.
#include <gtest/gtest.h>

#include "postgres/wal_test_support.h"
#include "protocol/audit_messages.h"
#include "shard/findings/read_lease.h"
#include "tests/simulation/small_cluster_fixture.h"

namespace pagestore::simulation {
namespace {

constexpr PageKey kKey{postgres::test_support::kRelation, Fork::kMain, 0};

class FindingLineageTest : public SmallClusterFixture {
 protected:
  void SetUp() override {
    shard_server_ = &start_cluster();
    database_ =
        simulator.run_task(client->create_database({.name = "a", .shard_count = 1})).value();
    const auto writer = simulator.run_task(database_->open_writer()).value();
    postgres::WalWriter wal_writer;
    for (uint16_t item_number = 1; item_number <= 3; ++item_number) {
      const Lsn start_lsn = wal_writer.get_cursor().end_lsn;
      append_record(wal_writer, postgres::test_support::make_insert(0, item_number, "row"));
      lsns.push_back(
          simulator.run_task(writer->append(WalChunk{start_lsn, wal_writer.take_chunk()})).value());
      ASSERT_TRUE(simulator.run_task(database_->get_page(kKey, lsns.back())));
      ASSERT_TRUE(simulator.run_task(
          client->split_shard({.name = "a", .shard_id = find_owner_id(lsns.back())})));
    }
  }

  void report_failure_to_owner(Lsn lsn) {
    const ReportAuditFindingRequest report{
        database_->get_route().database_id, find_owner_id(lsn), {kKey, lsns.front(), lsn}};
    ASSERT_TRUE(simulator.run_task(endpoint->call(shard_server_->get_address(), report, 5s)));
  }

  void expect_refusals_before_and_after_restart() {
    simulator.run_for(kReadLeaseDuration);
    for (const bool restarts : {false, true}) {
      if (restarts) {
        shard_server_->crash(CrashKind::kProcessKill);
        shard_server_->start();
      }
      for (const Lsn lsn : lsns) {
        const auto page = simulator.run_task(database_->get_page(kKey, lsn));
        ASSERT_FALSE(page) << to_string(lsn);
        EXPECT_EQ(page.error().code, ErrorCode::kCorruption);
      }
    }
  }

  std::vector<Lsn> lsns;  // One in each of three generations of shards.

 private:
  ShardId find_owner_id(Lsn lsn) { return database_->get_route().map.find_owner(kKey, lsn)->id; }

  SimulatedServer* shard_server_ = nullptr;
  std::unique_ptr<Database> database_;
};

TEST_F(FindingLineageTest, FailureReachesEveryDescendant) {
  report_failure_to_owner(lsns.front());
  expect_refusals_before_and_after_restart();
}

TEST_F(FindingLineageTest, FailureReachesEveryAncestor) {
  report_failure_to_owner(lsns.back());
  expect_refusals_before_and_after_restart();
}

}  // namespace
}  // namespace pagestore::simulation
