// What one append of the main job costs the cluster, in counts that do not depend on the machine.
#include <gtest/gtest.h>

#include "postgres/wal_test_support.h"
#include "tests/simulation/small_cluster_fixture.h"

namespace pagestore::simulation {
namespace {

using postgres::test_support::kRelation;

constexpr uint32_t kShardServerCount = 2;
constexpr uint32_t kWorkerCount = 4;
constexpr BlockNumber kBlockCount = 64;
constexpr size_t kRowBytes = 1400;
constexpr Duration kAppendInterval = 750us;
constexpr size_t kReadsPerAppend = 4;
constexpr size_t kAppendCount = 400;

// For each append; sent_bytes for each byte of log.
struct LoopCosts {
  double wakeup_count = 0;
  double callback_count = 0;
  double send_count = 0;
  double sent_bytes = 0;
};

class AppendCostTest : public SmallClusterFixture {
 protected:
  explicit AppendCostTest(bool is_link_limited = false) {
    if (is_link_limited) {
      simulator.get_network().get_faults().host_bytes_per_second = 250e6;
      options.log.delegation.window_duration = 100ms;
    }
    const SimulatedServer& controller = add_server("controller", NodeRole::kController);
    for (const char* name : {"log1", "log2", "log3"}) add_server(name, NodeRole::kLogServer);
    for (uint32_t index = 0; index < kShardServerCount; ++index) {
      servers.emplace_back(simulator, fmt::format("shard{}", index), NodeRole::kShardServer,
                           kWorkerCount, options);
    }
    client.emplace(runtime, *endpoint, ClientOptions{{controller.get_address()}});
    simulator.run_for(2s);
    database =
        simulator
            .run_task(client->create_database({.name = "a",
                                               .shard_count = kShardServerCount * kWorkerCount,
                                               .stripe_size_pages = 1}))
            .value();
    writer = simulator.run_task(database->open_writer()).value();
    CHECK(simulator.run_task(writer->append(ImportEnd{wal_writer.get_cursor()})));
    run_appends(is_link_limited ? 1500 : 100);
  }

  // The rows compress to about two thirds, like the main job's log.
  WalChunk make_chunk() {
    const Lsn start_lsn = wal_writer.get_cursor().end_lsn;
    for (BlockNumber block = 0; block < kBlockCount; ++block) {
      std::string row(kRowBytes, 0);
      for (size_t offset = 0; offset < kRowBytes * 2 / 3; offset += sizeof(uint64_t)) {
        const uint64_t bits = simulator.get_random_source().draw_bits();
        std::memcpy(&row[offset], &bits, sizeof(bits));
      }
      append_record(wal_writer, postgres::test_support::make_insert(block, 1, row));
    }
    return {start_lsn, wal_writer.take_chunk()};
  }

  Task<> append_and_read(bool reads_pages) {
    const Result<Lsn> lsn = co_await writer->append(make_chunk());
    CHECK(lsn, "{}", lsn.error());
    ++commit_count;
    for (size_t index = 0; reads_pages && index < kReadsPerAppend; ++index) {
      tasks.spawn(read_page(simulator.get_random_source().draw_below(kBlockCount), *lsn));
    }
  }

  Task<> read_page(BlockNumber block, Lsn lsn) {
    const auto page = co_await database->get_page({kRelation, Fork::kMain, block}, lsn);
    EXPECT_TRUE(page && page->is_present);
  }

  void run_appends(size_t append_count, bool reads_pages = true) {
    for (size_t index = 0; index < append_count; ++index) {
      tasks.spawn(append_and_read(reads_pages));
      simulator.run_for(kAppendInterval);
    }
    ASSERT_TRUE(simulator.run_until([&] { return tasks.get_task_count() == 0; }, 1s));
  }

  SimulatedNode& get_leader() {
    return std::ranges::find(servers, database->get_route().log.leader_name,
                             &SimulatedServer::get_name)
        ->get_node();
  }

  LoopCosts measure_costs(const std::function<LoopCounts()>& get_counts) {
    const LoopCounts start = get_counts();
    const Lsn start_lsn = wal_writer.get_cursor().end_lsn;
    run_appends(kAppendCount);
    const LoopCounts end = get_counts();
    const auto divide = [](uint64_t count, uint64_t divisor) {
      return static_cast<double>(count) / static_cast<double>(divisor);
    };
    const LoopCosts costs{
        divide(end.wakeup_count - start.wakeup_count, kAppendCount),
        divide(end.callback_count - start.callback_count, kAppendCount),
        divide(end.send_count - start.send_count, kAppendCount),
        divide(end.sent_bytes - start.sent_bytes, wal_writer.get_cursor().end_lsn - start_lsn)};
    fmt::print("wakeup_count={:.2f} callback_count={:.2f} send_count={:.2f} sent_bytes={:.3f}\n",
               costs.wakeup_count, costs.callback_count, costs.send_count, costs.sent_bytes);
    return costs;
  }

  std::unique_ptr<Database> database;
  std::unique_ptr<Writer> writer;
  postgres::WalWriter wal_writer{postgres::make_initial_cursor()};
  size_t commit_count = 0;
  TaskGroup tasks;
};

TEST_F(AppendCostTest, CommitLoopSendsOnlyToFollowersAndWriter) {
  const LoopCosts costs = measure_costs([&] { return get_leader().get_counts(); });
  EXPECT_LE(costs.send_count, 5);
  EXPECT_LE(costs.sent_bytes, 2.05);
  EXPECT_LE(costs.wakeup_count, 10);
  EXPECT_LE(costs.callback_count, 40);
}

TEST_F(AppendCostTest, StreamLoopSendsEachPieceOnce) {
  const LoopCosts costs = measure_costs([&] { return get_leader().get_side_counts(); });
  EXPECT_LE(costs.send_count, kShardServerCount * kWorkerCount + 0.5);
  EXPECT_LE(costs.sent_bytes, 1.05);
  EXPECT_LE(costs.wakeup_count, 4);
}

class LimitedLinkCostTest : public AppendCostTest {
 protected:
  // Beside the frames, each of two followers answers two probes of each shard every 50 ms.
  static constexpr double kMaxSendCount =
      kShardServerCount + 0.1 + 4 * kShardServerCount * kWorkerCount * (kAppendInterval / 50.0ms);

  LimitedLinkCostTest() : AppendCostTest(/*is_link_limited=*/true) {}

  LoopCosts measure_all_stream_loops() {
    return measure_costs([this] {
      LoopCounts total;
      for (SimulatedServer& server : servers) {
        const LoopCounts counts = server.get_node().get_side_counts();
        total.send_count += counts.send_count;
        total.sent_bytes += counts.sent_bytes;
      }
      return total;
    });
  }
};

TEST_F(LimitedLinkCostTest, AppendCostsOneCompressedSendForEachServer) {
  const LoopCosts costs = measure_all_stream_loops();
  EXPECT_LE(costs.send_count, kMaxSendCount);
  EXPECT_LE(costs.sent_bytes, 0.75);
}

TEST_F(LimitedLinkCostTest, LeaderSendsOnlyCompressedEntries) {
  EXPECT_LE(measure_costs([&] { return get_leader().get_counts(); }).sent_bytes, 1.45);
  EXPECT_LE(measure_costs([&] { return get_leader().get_side_counts(); }).sent_bytes, 0.01);
}

TEST_F(LimitedLinkCostTest, StreamsShareConnectionsAgainAfterReset) {
  simulator.get_network().reset_connections("shard0");
  run_appends(1000);
  EXPECT_LE(measure_all_stream_loops().send_count, kMaxSendCount);
}

TEST_F(AppendCostTest, CommitsDoNotWaitForStalledStreamLoop) {
  get_leader().pause_side_loops();
  const size_t initial_commit_count = commit_count;
  const TimePoint start_time = simulator.get_time();
  run_appends(1000, /*reads_pages=*/false);
  EXPECT_EQ(commit_count - initial_commit_count, 1000);
  EXPECT_LT(simulator.get_time() - start_time, 1000 * kAppendInterval + 10ms);
  // The shards continue at a follower.
  run_appends(10);
}

}  // namespace
}  // namespace pagestore::simulation
