#include "tests/simulation/simulation_run.h"

#include <gmock/gmock.h>

#include "base/metrics.h"

namespace pagestore::simulation {
namespace {

TEST(SimulationRunTest, SeedDeterminesTheTrace) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    const uint64_t trace_hash = run_simulation(seed).trace_hash;
    EXPECT_NE(run_simulation(seed + 100).trace_hash, trace_hash) << seed;
    EXPECT_EQ(run_simulation(seed).trace_hash, trace_hash) << seed;
  }
}

// Guards against a change of the budgets or of the workload that leaves a mechanism unused.
TEST(SimulationRunTest, RunsExerciseEveryBackgroundMechanism) {
  RunStatistics total;
  for (uint64_t seed = 1; seed <= 60; ++seed) total += run_simulation(seed).statistics;
  EXPECT_GT(total.fault_count, 300);
  EXPECT_GT(total.acknowledged_append_count, 3000);
  EXPECT_GT(total.answered_read_count, 10000);
  EXPECT_GT(total.expired_read_count, 0);
  EXPECT_GT(total.committed_split_count, 60);
  EXPECT_GT(total.committed_merge_count, 15);
  const std::string metrics = format_metrics();
  for (const char* name :
       {"log_archived_bytes_total", "log_repaired_entries_total", "log_journal_failures_total",
        "stream_catch_up_bytes_total", "shard_shared_frames_total", "shard_refusals_total",
        "storage_fetched_bytes_total", R"(storage_written_bytes_total\{cause="flush"\})",
        R"(storage_written_bytes_total\{cause="compaction"\})",
        R"(storage_written_bytes_total\{cause="summary"\})",
        R"(storage_images_total\{cause="retention"\})",
        R"(storage_corruptions_total\{location="disk_cache"\})", "storage_collected_objects_total",
        R"(shard_child_starts_total\{source="parent"\})",
        R"(shard_child_starts_total\{source="manifest"\})", "controller_leader_appointments_total",
        "controller_primary_changes_total",
        R"(controller_automatic_operations_total\{kind="split",reason="load"\})"}) {
    EXPECT_THAT(metrics, testing::ContainsRegex(fmt::format("\npagestore_{} [1-9]", name)));
  }
}

}  // namespace
}  // namespace pagestore::simulation
