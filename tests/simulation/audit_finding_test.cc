// A finding reaches the replicas through the log.
#include <gtest/gtest.h>

#include "postgres/wal_test_support.h"
#include "tests/simulation/small_cluster_fixture.h"

namespace pagestore::simulation {
namespace {

using AuditFindingTest = SmallClusterFixture;

constexpr PageKey kKey{postgres::test_support::kRelation, Fork::kMain, 0};

TEST_F(AuditFindingTest, SurvivesRestartsWithoutPublicationAndIsHiddenFromClients) {
  SimulatedServer& shard_server = start_cluster();
  const auto database =
      simulator.run_task(client->create_database({.name = "a", .shard_count = 1})).value();
  const auto writer = simulator.run_task(database->open_writer()).value();
  postgres::WalWriter wal_writer;
  const auto insert_row = [&](uint16_t item_number) {
    const Lsn start_lsn = wal_writer.get_cursor().end_lsn;
    append_record(wal_writer, postgres::test_support::make_insert(0, item_number, "row"));
    return simulator.run_task(writer->append(WalChunk{start_lsn, wal_writer.take_chunk()})).value();
  };
  const Lsn lsn = insert_row(1);
  ASSERT_TRUE(simulator.run_task(database->get_page(kKey, lsn)));
  simulator.get_object_store_state().faults.is_unavailable = true;
  EXPECT_FALSE(simulator.run_task(database->append_finding(make_finding({kKey, lsn + 1, lsn}))));
  ASSERT_TRUE(simulator.run_task(database->append_finding(make_finding({kKey, lsn, lsn}))));
  const Lsn last_lsn = insert_row(2);
  for (const Lsn read_lsn : {last_lsn, lsn}) {
    const auto page = simulator.run_task(database->get_page(kKey, read_lsn));
    ASSERT_FALSE(page);
    EXPECT_EQ(page.error().code, ErrorCode::kCorruption);
    shard_server.crash(CrashKind::kProcessKill);
    shard_server.start();
  }
  const std::vector<LogEntry> entries = simulator.run_task(database->read_log(1, kMiB)).value();
  ASSERT_EQ(entries.back().position.lsn, last_lsn);
  for (const LogEntry& entry : entries) EXPECT_FALSE(std::get_if<AuditFinding>(&entry.body));
}

TEST_F(AuditFindingTest, ClosedShardServesNoPageBeforeItHasTheFindingsOfItsLog) {
  options.shard.idle_timeout = 5s;
  start_cluster();
  const auto database =
      simulator.run_task(client->create_database({.name = "a", .shard_count = 1})).value();
  const auto writer = simulator.run_task(database->open_writer()).value();
  postgres::WalWriter wal_writer;
  const Lsn start_lsn = wal_writer.get_cursor().end_lsn;
  append_record(wal_writer, postgres::test_support::make_insert(0, 1, "row"));
  const Lsn lsn =
      simulator.run_task(writer->append(WalChunk{start_lsn, wal_writer.take_chunk()})).value();
  NetworkFabric& network = simulator.get_network();
  Timer timer(runtime);
  const auto read_with_log_delay = [&](Duration delay) {
    for (const char* name : {"log1", "log2", "log3"}) network.block_link("shard", name);
    timer.start(delay, [&] { network.heal(); });
    return simulator.run_task(database->get_page(kKey, lsn, {}, runtime.get_time() + 1500ms));
  };
  ASSERT_TRUE(simulator.run_task(database->get_page(kKey, lsn)));
  ASSERT_TRUE(simulator.run_task(
      endpoint->call(servers.back().get_address(),
                     FlushShardRequest{database->get_route().database_id, ShardId{1}}, 5s)));
  simulator.run_for(1min);
  EXPECT_FALSE(read_with_log_delay(2s));
  simulator.run_for(1min);
  EXPECT_TRUE(read_with_log_delay(500ms));
  simulator.run_for(1min);
  ASSERT_TRUE(simulator.run_task(database->append_finding(make_finding({kKey, lsn, lsn}))));
  EXPECT_FALSE(read_with_log_delay(500ms));
  const auto page = simulator.run_task(database->get_page(kKey, lsn));
  ASSERT_FALSE(page);
  EXPECT_EQ(page.error().code, ErrorCode::kCorruption);
}

}  // namespace
}  // namespace pagestore::simulation
