// A key is quarantined after the last backup of the metadata, and then etcd is lost.
#include <gtest/gtest.h>

#include "postgres/wal_test_support.h"
#include "protocol/audit_messages.h"
#include "protocol/shard_messages.h"
#include "tests/simulation/metadata_loss.h"
#include "tests/simulation/small_cluster_fixture.h"

namespace pagestore::simulation {
namespace {

using QuarantineRecoveryTest = SmallClusterFixture;

PageKey make_key(BlockNumber block) {
  return {postgres::test_support::kRelation, Fork::kMain, block};
}

TEST_F(QuarantineRecoveryTest, KeyStaysQuarantinedAndOthersAreServed) {
  options.controller.collection_interval = 3600s;
  const Address shard_address = start_cluster().get_address();
  const auto database =
      simulator.run_task(client->create_database({.name = "a", .shard_count = 1})).value();
  const DatabaseId database_id = database->get_route().database_id;
  postgres::WalWriter wal_writer{postgres::make_initial_cursor()};
  const auto writer = simulator.run_task(database->open_writer()).value();
  ASSERT_TRUE(simulator.run_task(writer->append(ImportEnd{wal_writer.get_cursor()})));
  const Lsn start_lsn = wal_writer.get_cursor().end_lsn;
  for (const BlockNumber block : {0, 1}) {
    append_record(wal_writer, postgres::test_support::make_insert(block, 1, "row"));
  }
  const Lsn lsn = wal_writer.get_cursor().end_lsn;
  ASSERT_TRUE(simulator.run_task(writer->append(WalChunk{start_lsn, wal_writer.take_chunk()})));
  ASSERT_TRUE(simulator.run_task(database->get_page(make_key(0), lsn)));
  const ReportAuditFindingRequest report{database_id, ShardId{1}, {make_key(0), start_lsn, lsn}};
  ASSERT_TRUE(simulator.run_task(endpoint->call(shard_address, report, 5s)));
  ASSERT_TRUE(simulator.run_task(
      endpoint->call(shard_address, FlushShardRequest{database_id, ShardId{1}}, 5s)));

  std::vector<SimulatedServer*> all_servers;
  for (SimulatedServer& server : servers) all_servers.push_back(&server);
  restore_metadata(simulator, {}, false);
  ASSERT_TRUE(recover_metadata(simulator, simulator.add_node("operator"), all_servers));

  EXPECT_TRUE(simulator.run_task(database->get_page(make_key(1), lsn)));
  const auto page = simulator.run_task(database->get_page(make_key(0), lsn));
  ASSERT_FALSE(page);
  EXPECT_EQ(page.error().code, ErrorCode::kCorruption);
}

}  // namespace
}  // namespace pagestore::simulation
