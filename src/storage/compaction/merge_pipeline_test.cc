// The rate of a merge on a busy event loop, which the number of its waits for that loop sets.
#include "storage/testing/store_fixture.h"
#include "tests/hooks/hooks.h"

namespace pagestore::storage::testing {
namespace {

class MergePipelineTest : public StoreFixture {
 protected:
  MergePipelineTest()
      : StoreFixture({.cache_directory = "cache",
                      .page_cache_bytes = 0,
                      .flush_threshold_bytes = 8 * kMiB,
                      .max_flush_age = 1h,
                      .uses_direct_io = true,
                      .scan_read_bytes = 8 * kKiB,
                      .merge_step_bytes = 32 * kKiB,
                      .image_delta_count = 16}) {}

  // Makes each iteration of the event loop take longer than any I/O.
  Task<> occupy_loop() {
    while (true) {
      cpu_time += 5ms;
      ++iteration_count;
      co_await yield_to_io(replica.node.get_runtime());
    }
  }

  TestReplica& replica = cluster.add_primary();
  Duration cpu_time{};
  size_t iteration_count = 0;
};

TEST_F(MergePipelineTest, IterationsOfTheLoopFollowTheStepsAndNotTheBases) {
  constexpr BlockNumber kPageCount = 512;
  write_pages(kPageCount, 1);
  flush(replica);
  {
    const ScopedTestHook hook("hold.storage.compaction");
    for (size_t flush_count = 0; flush_count < cluster.options.compaction_fanout; ++flush_count) {
      for (int round_count = 0; round_count < 3; ++round_count) {
        std::vector<OwnedPiece> pieces;
        for (BlockNumber block = 0; block < kPageCount; ++block)
          pieces.push_back(make_delta(make_key(block), draw_content(), 64));
        append(std::move(pieces));
      }
      flush(replica);
    }
  }
  const CounterIncrease images(metrics.merge_images);
  replica.node.set_cost_model([this] { return cpu_time; });
  TaskGroup tasks;
  tasks.spawn(occupy_loop());
  ASSERT_TRUE(cluster.simulator.run_until([&] { return images.get_value() > 0; }));
  tasks.cancel_all();
  // The merge has 1 MB of pieces, and needs the base of each page.
  EXPECT_EQ(images.get_value(), kPageCount);
  EXPECT_LE(iteration_count, 24);
  expect_values(replica, kPageCount);
}

}  // namespace
}  // namespace pagestore::storage::testing
