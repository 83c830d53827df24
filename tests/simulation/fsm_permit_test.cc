// FSM reads that wait for another shard hold all permits of their database.
#include <gtest/gtest.h>

#include "postgres/free_space_map.h"
#include "postgres/wal_test_support.h"
#include "shard/serving/fsm_read_limiter.h"
#include "tests/simulation/small_cluster_fixture.h"

namespace pagestore::simulation {
namespace {

class FsmPermitTest : public SmallClusterFixture {
 protected:
  void SetUp() override {
    start_cluster("shard1");
    add_server("shard2", NodeRole::kShardServer);
    simulator.run_for(5s);
    database = simulator.run_task(client->create_database({.name = "a", .shard_count = 2})).value();
    const DatabaseRoute route = database->get_route();
    ASSERT_NE(route.shards[0].replicas.front().node_name,
              route.shards[1].replicas.front().node_name);
    writer = simulator.run_task(database->open_writer()).value();
    const Lsn start_lsn = wal_writer.get_cursor().end_lsn;
    for (BlockNumber leaf_index = 0; leaf_index < 256; ++leaf_index) {
      auto record = postgres::test_support::make_insert(leaf_index * postgres::kSlotsPerFsmPage, 1,
                                                        std::string(6497, 'a'));
      PageKey& heap_key = record.blocks[0].reference.key;
      heap_key.relation.relation_number += leaf_index;
      append_record(wal_writer, record);
      const PageKey leaf{heap_key.relation, Fork::kFsm,
                         postgres::get_fsm_leaf_block(heap_key.block)};
      if (route.map.find_owner(leaf, start_lsn)->id != ShardId{1}) continue;
      leaves_by_heap_owner[route.map.find_owner(heap_key, start_lsn)->id] = leaf;
    }
    ASSERT_EQ(leaves_by_heap_owner.size(), 2);
    lsn = simulator.run_task(writer->append(WalChunk{start_lsn, wal_writer.take_chunk()})).value();
    ASSERT_TRUE(simulator.run_task(database->list_fork_ids(lsn, postgres::ForkScope::kRelations)));
  }

  std::shared_ptr<Database> database;
  std::unique_ptr<Writer> writer;
  postgres::WalWriter wal_writer;
  std::map<ShardId, PageKey> leaves_by_heap_owner;  // Shard 1 owns these leaves.
  Lsn lsn{};
};

Task<> repeat_reads(Runtime& runtime, Database& database, PageKey key, Lsn lsn) {
  while (true) {
    const Result<PageData> page = co_await database.get_page(key, lsn);
    EXPECT_FALSE(page);
    co_await sleep_for(runtime, 10ms);
  }
}

TEST_F(FsmPermitTest, UnreachableShardDelaysNoFsmReadOfOtherShards) {
  // No log server can relay the reads, and no controller moves the shard.
  servers.front().get_node().crash();
  for (const char* name : {"shard1", "log1", "log2", "log3"}) {
    simulator.get_network().partition(name, "shard2");
  }
  TaskGroup readers;
  while (readers.get_task_count() < FsmReadLimiter::kMaxRequestCount + 16) {
    readers.spawn(repeat_reads(runtime, *database, leaves_by_heap_owner[ShardId{2}], lsn));
  }
  simulator.run_for(2s);
  const TimePoint start_time = runtime.get_time();
  EXPECT_TRUE(simulator.run_task(database->get_page(leaves_by_heap_owner[ShardId{1}], lsn)));
  EXPECT_LT(runtime.get_time() - start_time, 100ms);
}

// The parameter is the number of reads that wait for the lagging shard.
class LaggingFsmPermitTest : public FsmPermitTest, public testing::WithParamInterface<size_t> {};

INSTANTIATE_TEST_SUITE_P(ReadCounts, LaggingFsmPermitTest,
                         testing::Values(size_t{8}, FsmReadLimiter::kMaxRequestCount + 16));

TEST_P(LaggingFsmPermitTest, LaggingShardDelaysNoFsmReadOfOtherShards) {
  const std::string lagging_name = database->get_route().shards[1].replicas.front().node_name;
  servers.front().get_node().crash();  // No controller moves the shard.
  for (const char* name : {"log1", "log2", "log3"}) {
    simulator.get_network().partition(name, lagging_name);
  }
  append_record(wal_writer, postgres::test_support::make_insert(1, 1, "a"));
  const Lsn later_lsn =
      simulator.run_task(writer->append(WalChunk{lsn, wal_writer.take_chunk()})).value();
  TaskGroup readers;
  while (readers.get_task_count() < GetParam()) {
    readers.spawn(repeat_reads(runtime, *database, leaves_by_heap_owner[ShardId{2}], later_lsn));
  }
  simulator.run_for(2s);
  const TimePoint start_time = runtime.get_time();
  EXPECT_TRUE(simulator.run_task(database->get_page(leaves_by_heap_owner[ShardId{1}], lsn)));
  EXPECT_LT(runtime.get_time() - start_time, 100ms);
}

}  // namespace
}  // namespace pagestore::simulation
