// A drain of a shard whose barrier file nothing can repair.
#include "postgres/wal_test_support.h"
#include "protocol/admin_messages.h"
#include "protocol/retention_messages.h"
#include "tests/simulation/small_cluster_fixture.h"

namespace pagestore::simulation {
namespace {

namespace records = postgres::test_support;

class DrainWithLostBarriersTest : public SmallClusterFixture {};

TEST_F(DrainWithLostBarriersTest, ShardMovesAndIsServedAfterTheFileIsRestored) {
  options.log = make_tiny_log_options();
  options.controller.collection_interval = 1s;
  SimulatedServer& shard_server = start_cluster();
  const auto database =
      simulator.run_task(client->create_database({.name = "a", .shard_count = 1})).value();
  const auto writer = simulator.run_task(database->open_writer()).value();
  postgres::WalWriter wal_writer;
  Lsn lsn = wal_writer.get_cursor().end_lsn;
  for (BlockNumber block = 0; block <= 100; ++block) {
    // A barrier expires only below the retention LSN, so it is the last record.
    append_record(wal_writer, block < 100 ? records::make_insert(block, 1, std::string(1000, 'x'))
                                          : records::make_truncation(50));
    lsn = simulator.run_task(writer->append(WalChunk{lsn, wal_writer.take_chunk()})).value();
  }
  ASSERT_TRUE(simulator.run_task(client->call_controller(
      SetRetentionRequest{.database_id = database->get_route().database_id})));
  simulator.run_for(10min);

  shard_server.crash(CrashKind::kProcessKill);
  shard_server.get_node().get_disk().wipe();
  auto& objects = simulator.get_object_store_state().objects;
  auto original_objects = objects;
  ASSERT_GT(std::erase_if(objects,
                          [](const auto& object) { return object.first.ends_with(".barriers"); }),
            0);
  shard_server.start();
  const PageKey key{records::kRelation, Fork::kMain, 0};
  ASSERT_EQ(simulator.run_task(database->get_page(key, lsn)).error().code, ErrorCode::kCorruption);

  add_server("target", NodeRole::kShardServer);
  simulator.run_for(5s);
  ASSERT_TRUE(simulator.run_task(
      client->call_controller(ChangeServerRequest{"shard", ServerAction::kDrain})));
  simulator.run_for(1min);
  const auto route = simulator.run_task(client->call_controller(GetRouteRequest{"a"})).value();
  ASSERT_EQ(route.shards[0].replicas.size(), 1);
  EXPECT_EQ(route.shards[0].replicas[0].node_name, "target");

  objects.merge(original_objects);
  EXPECT_TRUE(simulator.run_task(database->get_page(key, lsn)));
}

}  // namespace
}  // namespace pagestore::simulation
