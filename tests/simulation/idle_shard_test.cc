// Idle shards close, and open again for a read, for a growing log and for retention.
#include <gtest/gtest.h>

#include "base/metrics.h"
#include "client/client.h"
#include "postgres/wal_test_support.h"
#include "protocol/controller_messages.h"
#include "tests/simulation/small_cluster_fixture.h"

namespace pagestore::simulation {
namespace {

using postgres::test_support::kRelation;

constexpr size_t kShardCount = 2;
constexpr size_t kLongTailEntryCount = TailLimits().max_entry_count + 1;
constexpr Duration kClosingTime = 45s;

class IdleShardTest : public SmallClusterFixture {
 protected:
  IdleShardTest() { start_cluster(); }

  void create_closed_database(uint64_t retention_seconds = 86'400,
                              uint32_t shard_count = kShardCount) {
    database =
        simulator
            .run_task(client->create_database(
                {.name = "a", .shard_count = shard_count, .retention_seconds = retention_seconds}))
            .value();
    writer = simulator.run_task(database->open_writer()).value();
    ASSERT_TRUE(simulator.run_task(writer->append(ImportEnd{wal_writer.get_cursor()})));
    append_entries(1);
    simulator.run_for(kClosingTime);
    ASSERT_EQ(count_open_replicas(), 0);
  }

  // Each entry extends the relation by one page.
  void append_entries(size_t entry_count) {
    for (size_t index = 0; index < entry_count; ++index) {
      const Lsn start_lsn = wal_writer.get_cursor().end_lsn;
      append_record(wal_writer, postgres::test_support::make_insert(block_count++, 1, "row"));
      ASSERT_TRUE(simulator.run_task(writer->append(WalChunk{start_lsn, wal_writer.take_chunk()})));
    }
    simulator.run_for(100ms);
  }

  void expect_current_size() {
    const auto size = simulator.run_task(
        database->get_size({kRelation, Fork::kMain}, wal_writer.get_cursor().end_lsn));
    ASSERT_TRUE(size) << to_string(size.error());
    EXPECT_EQ(size->block_count, block_count);
  }

  static double count_open_replicas() { return get_gauge("shard_open_replicas", "").Value(); }

  size_t count_pointers() {
    return std::ranges::count_if(simulator.get_metadata_store_state().entries, [](auto& entry) {
      return entry.first.starts_with("pagestore/pointers/");
    });
  }

  SimulatedServer& get_log_leader() {
    return *std::ranges::find(servers, database->get_route().log.leader_name,
                              [](SimulatedServer& server) { return server.get_node().get_name(); });
  }

  std::shared_ptr<Database> database;
  std::unique_ptr<Writer> writer;
  postgres::WalWriter wal_writer{postgres::make_initial_cursor()};
  BlockNumber block_count = 0;
};

TEST_F(IdleShardTest, ShortTailIsNotFlushedAndReadOpensOneShard) {
  create_closed_database();
  append_entries(3);
  EXPECT_EQ(count_open_replicas(), 0);
  expect_current_size();
  EXPECT_EQ(count_open_replicas(), 1);
  simulator.run_for(2 * kClosingTime);
  EXPECT_EQ(count_open_replicas(), 0);
  EXPECT_EQ(count_pointers(), 0);
}

TEST_F(IdleShardTest, LongTailOpensShardsWhichFlushBeforeTheyClose) {
  create_closed_database();
  servers.front().crash(CrashKind::kProcessKill);
  append_entries(kLongTailEntryCount);
  EXPECT_EQ(count_open_replicas(), kShardCount);
  simulator.run_for(kClosingTime);
  EXPECT_EQ(count_open_replicas(), 0);
  EXPECT_EQ(count_pointers(), kShardCount);
  const Counter& ingested_bytes = get_counter("storage_ingested_bytes_total", "");
  const double previous_bytes = ingested_bytes.Value();
  expect_current_size();
  EXPECT_EQ(ingested_bytes.Value(), previous_bytes);
}

TEST_F(IdleShardTest, QueuedFlushIsDroppedWhenDatabaseResumes) {
  create_closed_database(86'400, /*shard_count=*/64);
  append_entries(kLongTailEntryCount);
  ASSERT_TRUE(simulator.run_until([&] { return count_pointers() > 0; }));
  append_entries(1);
  simulator.run_for(10s);
  EXPECT_LE(count_pointers(), 16);  // Eight flushes run at a time.
}

TEST_F(IdleShardTest, StreamsOfNewDatabaseStartAtLogLeader) {
  const Counter& moves = get_counter("shard_stream_moves_total", "");
  const double initial_move_count = moves.Value();
  create_closed_database();
  EXPECT_EQ(moves.Value(), initial_move_count);
}

TEST_F(IdleShardTest, WatchFollowsNewLogLeader) {
  create_closed_database();
  get_log_leader().crash(CrashKind::kProcessKill);
  simulator.run_for(5s);
  EXPECT_EQ(count_open_replicas(), 0);
  append_entries(kLongTailEntryCount);
  EXPECT_EQ(count_open_replicas(), kShardCount);
}

TEST_F(IdleShardTest, WatchIsRestoredAfterChannelCloses) {
  create_closed_database();
  const std::string leader_name = get_log_leader().get_node().get_name();
  simulator.get_network().partition(leader_name, "shard");
  simulator.run_for(10s);
  append_entries(kLongTailEntryCount);
  simulator.get_network().unblock_link(leader_name, "shard");
  simulator.get_network().unblock_link("shard", leader_name);
  simulator.run_for(10s);
  EXPECT_EQ(count_open_replicas(), kShardCount);
}

TEST_F(IdleShardTest, RestartOpensOnlyShardsWithLongTail) {
  create_closed_database();
  for (const size_t open_count : {size_t{0}, kShardCount}) {
    servers.back().crash(CrashKind::kProcessKill);
    servers.back().start();
    simulator.run_for(5s);
    EXPECT_EQ(count_open_replicas(), open_count);
    append_entries(kLongTailEntryCount);
  }
  expect_current_size();
}

TEST_F(IdleShardTest, RetentionAdvancesWhileShardsAreClosed) {
  create_closed_database(/*retention_seconds=*/300);
  simulator.run_for(500s);
  const auto route = simulator.run_task(client->call_controller(GetRouteRequest{"a"}));
  EXPECT_EQ(route.value().retention_lsn, wal_writer.get_cursor().end_lsn);
  EXPECT_EQ(count_open_replicas(), 0);
  expect_current_size();
}

}  // namespace
}  // namespace pagestore::simulation
