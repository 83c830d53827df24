// Open bugs: reads that fail long after a fault, because a shared resource is saturated.
// A test with EXPECT_NONFATAL_FAILURE fails when its bug is fixed; then remove that macro.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "postgres/wal_test_support.h"
#include "tests/hooks/hooks.h"
#include "tests/simulation/small_cluster_fixture.h"

namespace pagestore::simulation {
namespace {

constexpr Duration kReadInterval = 2ms;
constexpr Duration kReadTimeout = 2s;

class ReadCapacityTest : public SmallClusterFixture {
 protected:
  // Each of the three shard servers is in its own zone, and has two shards.
  void start_reads(BlockNumber block_count) {
    options.controller.rebalance_delay = rebalance_delay;
    add_server("shard2", NodeRole::kShardServer);
    add_server("shard3", NodeRole::kShardServer);
    start_cluster("shard1");
    simulator.run_for(1s);
    database = simulator
                   .run_task(client->create_database(
                       {.name = "a", .shard_count = 6, .stripe_size_pages = 1}))
                   .value();
    simulator.run_task(write_and_flush_pages(block_count));
    tasks.spawn(read_repeatedly(block_count));
  }

  Task<Lsn> append_row(Writer& writer, postgres::WalWriter& wal_writer, BlockNumber block) {
    const Lsn start_lsn = wal_writer.get_cursor().end_lsn;
    std::string row(row_bytes, 0);
    for (char& character : row) character = static_cast<char>(runtime.get_random());
    append_record(wal_writer, postgres::test_support::make_insert(block, 1, row));
    co_return (co_await writer.append(WalChunk{start_lsn, wal_writer.take_chunk()})).value();
  }

  Task<> run_database(std::string name, uint32_t shard_count) {
    const std::unique_ptr<Database> own_database =
        (co_await client->create_database({.name = std::move(name), .shard_count = shard_count}))
            .value();
    const std::unique_ptr<Writer> writer = (co_await own_database->open_writer()).value();
    postgres::WalWriter wal_writer;
    TaskGroup reads;
    while (true) {
      const Lsn end_lsn = co_await append_row(*writer, wal_writer, 0);
      reads.spawn(read_page(*own_database, end_lsn, 0));
      co_await sleep_for(runtime, 100ms);
    }
  }

  Task<> write_and_flush_pages(BlockNumber block_count) {
    const std::unique_ptr<Writer> writer = (co_await database->open_writer()).value();
    postgres::WalWriter wal_writer;
    for (BlockNumber block = 0; block < block_count; ++block) {
      lsn = co_await append_row(*writer, wal_writer, block);
    }
    const DatabaseRoute route = database->get_route();
    for (const ShardPlacement& shard : route.shards) {
      const FlushShardRequest request{route.database_id, shard.shard_id};
      EXPECT_TRUE(co_await endpoint->call(shard.replicas.front().address, request, 5s));
    }
  }

  Task<> read_repeatedly(BlockNumber block_count) {
    while (true) {
      co_await sleep_for(runtime, kReadInterval);
      tasks.spawn(read_page(*database, lsn, runtime.get_random() % block_count));
    }
  }

  Task<> read_page(Database& source, Lsn read_lsn, BlockNumber block) {
    const PageKey key{postgres::test_support::kRelation, Fork::kMain, block};
    if (!co_await source.get_page(key, read_lsn, {}, runtime.get_time() + kReadTimeout)) {
      ++failed_read_count;
    }
  }

  // Returns 30 s after the restart.
  void restart_server_beside_full_links() {
    row_bytes = 8000;  // Compression would otherwise halve the replies.
    start_reads(600);
    // Three links carry 120% of the reads, and two 80%.
    simulator.get_network().get_faults().host_bytes_per_second =
        0.4 * kPageSize * (1.0s / kReadInterval);
    simulator.get_network().get_faults().socket_buffer_bytes = 64 * kKiB;
    ASSERT_EQ(count_failed_reads(10s), 0);
    servers.back().crash(CrashKind::kProcessKill);
    simulator.run_for(3s);
    servers.back().start();
    simulator.run_for(30s);
  }

  SimulatedServer& start_active_databases(uint32_t shard_count = 1) {
    SimulatedServer& shard_server = start_cluster();
    // The links stand in for the CPU of the log workers. The steady load takes a third of theirs.
    simulator.get_network().get_faults().host_bytes_per_second = 4e6;
    for (int index = 0; index < 30; ++index) {
      tasks.spawn(run_database(fmt::format("db{}", index), shard_count));
    }
    return shard_server;
  }

  Duration measure_stop_preparation(SimulatedServer& server) {
    const TimePoint start_time = runtime.get_time();
    simulator.run_task(server.prepare_for_stop(18s));
    return runtime.get_time() - start_time;
  }

  size_t count_failed_reads(Duration duration) {
    failed_read_count = 0;
    simulator.run_for(duration);
    return failed_read_count;
  }

  std::unique_ptr<Database> database;
  Lsn lsn;
  size_t row_bytes = 4000;
  Duration rebalance_delay = 4s;
  size_t failed_read_count = 0;
  TaskGroup tasks;
};

TEST_F(ReadCapacityTest, LoadReturnsToRestartedServerWhenOtherLinksAreFull) {
  restart_server_beside_full_links();
  EXPECT_EQ(count_failed_reads(10s), 0);
}

// journal/bugs/bug-load-stays-off-restarted-server.md
TEST_F(ReadCapacityTest, RestartedServerRelievesFullLinksBeforeTheRebalanceDelay) {
  rebalance_delay = ControllerOptions().rebalance_delay;
  restart_server_beside_full_links();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_failed_reads(10s), 0), "count_failed_reads");
}

// journal/bugs/bug-zone-loss-saturates-object-store.md
TEST_F(ReadCapacityTest, ReadsContinueAfterLossOfZoneWithSlowObjectStore) {
  options.shard.storage.fetch_chunk_bytes = 4 * kKiB;
  options.shard.storage.max_fetch_count = 4;
  start_reads(3000);
  // A server then fetches 10 ranges a second, and takes over 83 reads a second.
  ServiceFaults& faults = simulator.get_object_store_state().faults;
  faults.min_latency = faults.max_latency = 400ms;
  ASSERT_EQ(count_failed_reads(5s), 0);
  servers.back().destroy();
  simulator.run_for(10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_failed_reads(5s), 0), "count_failed_reads");
}

TEST_F(ReadCapacityTest, ReadsContinueAfterRestartOfServerWithManyActiveDatabases) {
  SimulatedServer& shard_server = start_active_databases();
  ASSERT_EQ(count_failed_reads(55s), 0);
  shard_server.crash(CrashKind::kProcessKill);
  shard_server.start();
  EXPECT_EQ(count_failed_reads(15s), 0);
}

// After 30 s each tail is short, but their total takes over 10 s to replay.
TEST_F(ReadCapacityTest, ReadsContinueAfterPlannedRestartOfServerWithManyShortTails) {
  SimulatedServer& shard_server = start_active_databases();
  ASSERT_EQ(count_failed_reads(30s), 0);
  EXPECT_LT(measure_stop_preparation(shard_server), 15s);
  shard_server.crash(CrashKind::kProcessKill);
  shard_server.start();
  simulator.run_for(15s);
  EXPECT_EQ(failed_read_count, 0);
}

TEST_F(ReadCapacityTest, PlannedStopFlushesWhileSlowObjectStoreMakesProgress) {
  const ScopedTestHook hook("defect.shard.skip_tail_spool");
  SimulatedServer& shard_server = start_active_databases(/*shard_count=*/8);
  ASSERT_EQ(count_failed_reads(5s), 0);
  ServiceFaults& faults = simulator.get_object_store_state().faults;
  faults.min_latency = faults.max_latency = 150ms;
  // The 240 flushes outlast the timeout for one, and end before the deadline of the first pass.
  const Duration duration = measure_stop_preparation(shard_server);
  EXPECT_GT(duration, 6s);
  EXPECT_LT(duration, 15s);
  EXPECT_EQ(failed_read_count, 0);
}

TEST_F(ReadCapacityTest, PlannedStopAbandonsFlushesWithoutObjectStore) {
  const ScopedTestHook hook("defect.shard.skip_tail_spool");
  SimulatedServer& shard_server = start_active_databases();
  ASSERT_EQ(count_failed_reads(5s), 0);
  ServiceFaults& faults = simulator.get_object_store_state().faults;
  faults.min_latency = faults.max_latency = 60s;
  EXPECT_LT(measure_stop_preparation(shard_server), 6s);
}

}  // namespace
}  // namespace pagestore::simulation
