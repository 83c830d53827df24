// With default sizes, no step of a serving loop checksums or compresses much more than an append.
// A failure aborts in the function that exceeds the budget; see base/step_budget.h.
#include <gtest/gtest.h>

#include "storage/storage_metrics.h"
#include "tests/simulation/small_cluster_fixture.h"
#include "tools/generator/compute.h"

namespace pagestore::simulation {
namespace {

constexpr size_t kAppendBytes = 96 * kKiB;  // As in the main job.
// CRC-32C takes about 100 microseconds for this.
constexpr size_t kMaxStepBytes = 1 * kMiB;
// The exceptions, which should only shrink.
// A shard that catches up ingests each frame of its stream in one step.
constexpr size_t kMaxCatchUpStepBytes = 4 * kMiB;
constexpr uint32_t kStripeSizePages = 64;

class StepBudgetTest : public SmallClusterFixture {
 protected:
  StepBudgetTest() {
    shard_server = &start_cluster();
    database = simulator
                   .run_task(client->create_database(
                       {.name = "a", .shard_count = 1, .stripe_size_pages = kStripeSizePages}))
                   .value();
    writer = simulator.run_task(database->open_writer()).value();
    for (SimulatedServer& server : servers) server.get_node().set_max_step_bytes(kMaxStepBytes);
  }

  Task<> append_and_read(size_t total_bytes, bool reads_pages = true) {
    for (size_t byte_count = 0; byte_count < total_bytes; byte_count += kAppendBytes) {
      generator::Append append = compute.generate_nonempty_append(kAppendBytes, {.by_kind = {1}});
      const Result<Lsn> lsn = co_await writer->append(std::move(append.chunk));
      CHECK(lsn, "{}", lsn.error());
      if (!reads_pages) continue;
      for (const auto& probe : append.probes.by_kind.front()) {
        const Result<PageData> page = co_await database->get_page(probe.key, *lsn);
        CHECK(page, "{}", page.error());
        ++read_count;
      }
    }
  }

  void TearDown() override { EXPECT_GT(read_count, 0); }

  generator::Compute compute{{.page_count = 2000, .stripe_size_pages = kStripeSizePages}};
  SimulatedServer* shard_server = nullptr;
  std::shared_ptr<Database> database;
  std::unique_ptr<Writer> writer;
  size_t read_count = 0;
};

TEST_F(StepBudgetTest, FlushesMergesArchivingAndSplit) {
  const double compacted_bytes = storage::StorageMetrics().compacted_bytes.Value();
  for (int round = 0; round < 12; ++round) {
    simulator.run_task(append_and_read(round == 0 ? 40 * kMiB : 7 * kMiB));
    simulator.run_for(2 * options.shard.storage.max_flush_age);
  }
  EXPECT_GT(storage::StorageMetrics().compacted_bytes.Value(), compacted_bytes);
  ASSERT_TRUE(simulator.run_task(client->split_shard({1, "a", ShardId{1}})));
  simulator.run_task(append_and_read(4 * kMiB));
  simulator.run_for(30s);
}

TEST_F(StepBudgetTest, CatchUpOfShard) {
  shard_server->get_node().set_max_step_bytes(kMaxCatchUpStepBytes);
  simulator.run_task(append_and_read(1 * kMiB));
  shard_server->crash(CrashKind::kProcessKill);
  simulator.run_task(append_and_read(40 * kMiB, /*reads_pages=*/false));
  shard_server->start();
  simulator.run_for(10s);
  simulator.run_task(append_and_read(1 * kMiB));
}

TEST_F(StepBudgetTest, CatchUpOfEachLogServer) {
  shard_server->get_node().set_max_step_bytes(kMaxCatchUpStepBytes);
  for (SimulatedServer& server : servers) {
    if (server.get_role() != NodeRole::kLogServer) continue;
    server.get_node().pause();
    simulator.run_task(append_and_read(20 * kMiB));
    server.get_node().resume();
    simulator.run_for(10s);
  }
}

using StepBudgetDeathTest = SmallClusterFixture;

TEST_F(StepBudgetDeathTest, CountsPostedCallbacksButNotOffloadedWorkOrLaterSteps) {
  SimulatedNode& node = simulator.add_node("node");
  node.set_max_step_bytes(1000);
  Runtime& loop = node.get_runtime();
  const auto compute_crc = [] { std::ignore = compute_crc32c(std::array<uint8_t, 600>()); };
  loop.offload(compute_crc, compute_crc);
  loop.start_timer(0s, compute_crc);
  simulator.run_for(1s);
  loop.start_timer(0s, [&] {
    compute_crc();
    loop.post(compute_crc);
  });
  EXPECT_DEATH(simulator.run_for(1s), "loop=node used_bytes=1200 max_bytes=1000");
}

}  // namespace
}  // namespace pagestore::simulation
