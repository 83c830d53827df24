// Leader changes and splits while shards hold early frames of pipelined appends.
#include <gtest/gtest.h>

#include "base/metrics.h"
#include "postgres/wal_test_support.h"
#include "tests/hooks/hooks.h"
#include "tests/simulation/small_cluster_fixture.h"

namespace pagestore::simulation {
namespace {

// The parameter is the seed. With an odd one, followers stream to the shards.
class EarlyFrameFaultTest : public SmallClusterFixture, public testing::WithParamInterface<int> {
 protected:
  enum class Fault : uint8_t { kPartition, kLeaderPowerLoss, kLogPowerLoss };

  // Row i is in block i. All rows have one length, so a replacement ends at the same LSN.
  struct Row {
    std::string text;
    postgres::WalWriter previous_wal_writer;
  };

  EarlyFrameFaultTest() : SmallClusterFixture(GetParam()) {
    if (is_delegated()) {
      options.log.link_limit = {
          .window_duration = 5ms, .min_busy_fraction = 0, .min_bytes_per_second = 0};
      options.log.delegation = {.min_bytes_per_second = 0, .window_duration = 5ms};
    }
    network.get_faults().max_latency = 400us;
    start_cluster();
    add_server("shard2", NodeRole::kShardServer);
    database = simulator.run_task(client->create_database({.name = "a", .shard_count = 1})).value();
    writer = simulator.run_task(database->open_writer()).value();
    CHECK(simulator.run_task(writer->append(ImportEnd{wal_writer.get_cursor()})));
  }

  static bool is_delegated() { return GetParam() % 2 == 1; }
  static PageKey make_key(BlockNumber block) {
    return {postgres::test_support::kRelation, Fork::kMain, block};
  }

  Task<bool> record_page(BlockNumber block, Lsn lsn, Duration timeout) {
    const Result<PageData> page =
        co_await database->get_page(make_key(block), lsn, {}, runtime.get_time() + timeout);
    if (page) pages.emplace_back(block, page->bytes);
    co_return page.has_value();
  }

  Task<> read_after_commit(BlockNumber block, Future<Result<Lsn>> acknowledgement) {
    const Result<Lsn> lsn = co_await acknowledgement;
    if (!lsn) co_return;
    const bool has_succeeded = co_await record_page(block, *lsn, 10s);
    failed_read_count += !has_succeeded;
  }

  Task<> read_before_commit(BlockNumber block, Lsn lsn) { co_await record_page(block, lsn, 2s); }

  Task<> split_shard(ShardId shard_id) {
    const SplitShardRequest request{.name = "a", .shard_id = shard_id};
    const auto response = co_await client->split_shard(request);
    split_count += response.has_value();
  }

  void append_rows(size_t row_count, bool reads_before_commit = false) {
    for (size_t count = 0; count < row_count; ++count) {
      const auto block = static_cast<BlockNumber>(rows.size());
      const Lsn start_lsn = wal_writer.get_cursor().end_lsn;
      rows.push_back({fmt::format("row {:016x}", runtime.get_random()), wal_writer});
      append_record(wal_writer, postgres::test_support::make_insert(block, 1, rows.back().text));
      tasks.spawn(
          read_after_commit(block, writer->append(WalChunk{start_lsn, wal_writer.take_chunk()})));
      if (reads_before_commit) {
        tasks.spawn(read_before_commit(block, wal_writer.get_cursor().end_lsn));
      }
      simulator.run_for(300us);
    }
  }

  void append_uncommitted_rows() {
    append_rows(1 + runtime.get_random() % 40, /*reads_before_commit=*/true);
    writer.reset();
  }

  // The followers also receive the last entries, and lose them before they are durable.
  void crash_log_during_writes() {
    for (SimulatedServer& server : servers) {
      if (server.get_role() != NodeRole::kLogServer) continue;
      server.get_node().get_disk().get_faults() = {.min_latency = 50ms, .max_latency = 50ms};
    }
    append_uncommitted_rows();
    for (SimulatedServer& server : servers) {
      if (server.get_role() != NodeRole::kLogServer) continue;
      server.crash(CrashKind::kPowerLossDroppingAllUnsynced);
      server.get_node().get_disk().get_faults() = {};
      server.start();
    }
  }

  // An isolated leader keeps its connections to the shards.
  void replace_leader(Fault fault) {
    const std::string leader_name = database->get_route().log.leader_name;
    SimulatedServer& leader = *std::ranges::find(servers, leader_name, &SimulatedServer::get_name);
    if (fault == Fault::kLogPowerLoss) {
      crash_log_during_writes();
    } else {
      for (const char* name : {"controller", "log1", "log2", "log3"}) {
        if (name != leader_name) network.partition(leader_name, name);
      }
      append_uncommitted_rows();
      if (fault == Fault::kLeaderPowerLoss) leader.crash(CrashKind::kPowerLoss);
    }
    writer = simulator.run_task(database->open_writer()).value();
    while (wal_writer.get_cursor().end_lsn > writer->get_initial_cursor().end_lsn) {
      wal_writer = rows.back().previous_wal_writer;
      rows.pop_back();
      ++replaced_row_count;
    }
    append_rows(60);
    network.heal();
    leader.start();
    simulator.run_for(3s);
  }

  size_t count_wrong_pages() const {
    return std::ranges::count_if(pages, [&](const auto& page) {
      return std::ranges::search(ByteSpan(page.second), rows.at(page.first).text).empty();
    });
  }

  NetworkFabric& network = simulator.get_network();
  std::unique_ptr<Database> database;
  std::unique_ptr<Writer> writer;
  postgres::WalWriter wal_writer;
  std::vector<Row> rows;
  std::vector<std::pair<BlockNumber, Buffer>> pages;
  size_t failed_read_count = 0;
  size_t replaced_row_count = 0;
  size_t split_count = 0;
  TaskGroup tasks;
};

TEST_P(EarlyFrameFaultTest, ReadsReturnOnlyCommittedRows) {
  constexpr size_t kRoundCount = 3;
  const Counter& stream_moves = get_counter("shard_stream_moves_total", "");
  const Counter& early_frames = get_counter("shard_early_frames_total", "");
  const double initial_move_count = stream_moves.Value();
  const double initial_frame_count = early_frames.Value();
  ShardId shard_id{1};
  for (size_t round = 0; round < kRoundCount; ++round) {
    append_rows(500);
    if (round == 0) {
      EXPECT_EQ(stream_moves.Value() > initial_move_count, is_delegated());
    } else {
      const ShardInfo* child = database->get_route().map.find_left_child(shard_id);
      ASSERT_NE(child, nullptr);
      shard_id = child->id;
    }
    tasks.spawn(split_shard(shard_id));
    append_rows(runtime.get_random() % 150);
    replace_leader(static_cast<Fault>((GetParam() + round) % 3));
  }
  for (BlockNumber block = 0; block < rows.size(); ++block) {
    ASSERT_TRUE(simulator.run_task(record_page(block, wal_writer.get_cursor().end_lsn, 10s)));
  }
  simulator.run_for(10s);
  EXPECT_EQ(count_wrong_pages(), 0);
  EXPECT_EQ(failed_read_count, 0);
  EXPECT_EQ(split_count, kRoundCount);
  EXPECT_GE(replaced_row_count, kRoundCount);
  EXPECT_GT(early_frames.Value() - initial_frame_count, 1000);
}

INSTANTIATE_TEST_SUITE_P(Seeds, EarlyFrameFaultTest, testing::Range(0, 6));

struct EarlyIngestDefect {
  ScopedTestHook hook{"defect.shard.ingest_before_commit"};
};
class EarlyFrameFaultDefectTest : private EarlyIngestDefect, public EarlyFrameFaultTest {};

TEST_P(EarlyFrameFaultDefectTest, ReadReturnsReplacedRow) {
  append_rows(500);
  replace_leader(is_delegated() ? Fault::kLogPowerLoss : Fault::kPartition);
  EXPECT_GT(count_wrong_pages(), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, EarlyFrameFaultDefectTest, testing::Range(0, 2));

}  // namespace
}  // namespace pagestore::simulation
