// Reads that need a shard which takes longer than kMaxReplayWait to reach their LSN.
#include <gtest/gtest.h>

#include "base/error_reason.h"
#include "base/metrics.h"
#include "postgres/free_space_map.h"
#include "postgres/wal_test_support.h"
#include "tests/hooks/hooks.h"
#include "tests/simulation/small_cluster_fixture.h"

namespace pagestore::simulation {
namespace {

using namespace postgres::test_support;  // NOLINT(google-build-using-namespace)

constexpr PageKey kLeafKey{kRelation, Fork::kFsm, postgres::get_fsm_leaf_block(0)};

class SlowShardTest : public SmallClusterFixture {
 protected:
  void create_database(uint32_t shard_count) {
    shard_server = &start_cluster();
    database = simulator
                   .run_task(client->create_database(
                       {.name = "a", .shard_count = shard_count, .stripe_size_pages = 1}))
                   .value();
    writer = simulator.run_task(database->open_writer()).value();
    fill_page(0);
  }

  // Also updates the page's FSM slot.
  void fill_page(BlockNumber block) {
    const Lsn start_lsn = wal_writer.get_cursor().end_lsn;
    append_record(wal_writer, make_insert(block, 1, std::string(4000, 'x')));
    append_record(wal_writer, make_visible(block, 1));
    lsn = simulator.run_task(writer->append(WalChunk{start_lsn, wal_writer.take_chunk()})).value();
  }

  [[nodiscard]] ShardId find_owner_id(const PageKey& key) const {
    return database->get_route().map.find_owner(key, lsn)->id;
  }

  // Stops the replay of a shard that has a heap page of kLeafKey, and no key of the FSM.
  void hold_heap_shard() {
    PageKey key{kRelation, Fork::kMain, 0};
    while (find_owner_id(key) == find_owner_id(kLeafKey) ||
           find_owner_id(key) == find_owner_id(make_size_key(kLeafKey.get_fork_id()))) {
      ++key.block;
    }
    shard_server->crash(CrashKind::kProcessKill);
    fill_page(key.block);
    replay_hold.emplace(fmt::format("hold.shard.replay.{}", find_owner_id(key)));
    shard_server->start();
    simulator.run_for(2s);
  }

  SimulatedServer* shard_server = nullptr;
  std::unique_ptr<Database> database;
  std::unique_ptr<Writer> writer;
  postgres::WalWriter wal_writer;
  Lsn lsn;
  std::optional<ScopedTestHook> replay_hold;
  TaskGroup tasks;
};

TEST_F(SlowShardTest, FsmPageAndSizeWaitForHeapShardUntilTheirDeadline) {
  create_database(4);
  hold_heap_shard();
  auto page = start_task(runtime, tasks, database->get_page(kLeafKey, lsn));
  auto size = start_task(runtime, tasks, database->get_size(kLeafKey.get_fork_id(), lsn));
  simulator.run_for(25s);
  EXPECT_FALSE(page.is_ready());
  EXPECT_FALSE(size.is_ready());
  replay_hold.reset();
  EXPECT_TRUE(simulator.run_task(std::move(page)));
  EXPECT_EQ(simulator.run_task(std::move(size)).value_or(ForkSize()),
            (ForkSize{true, kLeafKey.block + 1}));
}

TEST_F(SlowShardTest, BlockedFsmReadsAreLimitedAndDelayNoOtherRead) {
  constexpr size_t kReadCount = 4000;
  create_database(4);
  hold_heap_shard();
  PageKey other_key{kRelation, Fork::kMain, 0};
  while (find_owner_id(other_key) != find_owner_id(kLeafKey)) ++other_key.block;
  const Counter& replay_waits = get_counter("shard_replay_waits_total", "");
  const double initial_wait_count = replay_waits.Value();
  std::vector<Future<Result<PageData>>> fsm_reads;
  while (fsm_reads.size() < kReadCount) {
    fsm_reads.push_back(start_task(runtime, tasks, database->get_page(kLeafKey, lsn)));
    ASSERT_TRUE(
        simulator.run_task(database->get_page(other_key, lsn, {}, simulator.get_time() + 20ms)));
    simulator.run_for(2ms);
  }
  EXPECT_LT(replay_waits.Value() - initial_wait_count, kReadCount / 10);
  replay_hold.reset();
  simulator.run_for(2s);
  for (Future<Result<PageData>>& read : fsm_reads) {
    ASSERT_TRUE(read.is_ready());
    ASSERT_TRUE(simulator.run_task(std::move(read)));
  }
}

TEST_F(SlowShardTest, FirstCatchUpRefusesFutureLsnInTimeAndAnswersCommittedLsn) {
  options.stream.catch_up_step_bytes = 1;
  options.stream.max_queued_bytes = kMiB;
  create_database(1);
  for (BlockNumber block = 1; block < 1000; ++block) fill_page(block);
  shard_server->crash(CrashKind::kProcessKill);
  // The stream carries one entry in 10 ms.
  simulator.get_network().get_faults() = {
      .min_latency = 10ms, .max_latency = 10ms, .socket_buffer_bytes = kKiB};
  shard_server->start();
  simulator.run_for(1s);
  const PageKey key{kRelation, Fork::kMain, 0};
  auto committed_read = start_task(runtime, tasks, database->get_page(key, lsn));
  auto future_read = start_task(runtime, tasks, database->get_page(key, lsn + 8));
  simulator.run_for(kMaxReplayWait);
  ASSERT_TRUE(future_read.is_ready());
  EXPECT_EQ(simulator.run_task(std::move(future_read)).error().code, ErrorCode::kTimeout);
  EXPECT_FALSE(committed_read.is_ready());
  EXPECT_TRUE(simulator.run_task(std::move(committed_read)));
}

TEST_F(SlowShardTest, WaitsOfOneRequestForReplayAndForTheLeaseEndWithinMaxReplayWait) {
  create_database(1);
  shard_server->crash(CrashKind::kProcessKill);
  fill_page(1);
  const ShardInfo shard = database->get_route().map.shards.front();
  replay_hold.emplace(fmt::format("hold.shard.replay.{}", shard.id));
  shard_server->start();
  simulator.run_for(2s);
  for (SimulatedServer& server : servers) {
    if (server.get_name() == "log1" || server.get_name() == "log2") server.get_node().pause();
  }
  simulator.run_for(11s);  // Ends the read lease.
  GetPagesRequest request;
  request.target = {.database_id = database->get_route().database_id,
                    .shard_id = shard.id,
                    .range = shard.range,
                    .map_version = database->get_route().map.version,
                    .lsn = lsn};
  request.keys.push_back({kRelation, Fork::kMain, 1});
  Timer replay_timer(runtime);
  replay_timer.start(kMaxReplayWait - 700ms, [this] { replay_hold.reset(); });
  const TimePoint start_time = runtime.get_time();
  const auto response = simulator.run_task(
      endpoint->call(database->get_route().shards.front().replicas.front().address, request, 30s));
  ASSERT_FALSE(response);
  EXPECT_EQ(response.error().reason, ErrorReason::kNoReadLease) << to_string(response.error());
  EXPECT_LT((runtime.get_time() - start_time) / 1ms, (kMaxReplayWait + 20ms) / 1ms);
}

}  // namespace
}  // namespace pagestore::simulation
