// Faults of logs whose slots are packed, because nothing is archived.
#include <gtest/gtest-spi.h>

#include <random>

#include "log/testing/log_scenario.h"

namespace pagestore::log_testing {
namespace {

// Leaves uncommitted entries on server 0, and replaces them through server 1.
void overwrite_uncommitted_entries(LogScenario& log, size_t entry_count) {
  log.separate(0);
  for (size_t count = 0; count < entry_count; ++count) {
    ASSERT_FALSE(log.call(log.make_append(200), 1ms));
  }
  log.simulator.run_for(20s);
  log.appoint(1);
  log.open_writer();
  log.append(entry_count / 2, 300);
  log.simulator.get_network().heal();
}

// Returns the second segment or, once the cleaner has recycled that, a live one.
std::string select_segment_path(const SimulatedDisk& disk) {
  std::vector<std::string> paths = disk.get_file_paths();
  std::erase_if(paths, [](auto& path) { return !path.starts_with("data/journal/segment-"); });
  std::ranges::sort(paths);
  const auto second = std::ranges::find(paths, "data/journal/segment-00000002");
  return second != paths.end() ? *second : paths[paths.size() / 2];
}

TEST(PackedIndexFaultTest, EntriesSurviveTruncationsRepairsAndRestartsDuringAStoreOutage) {
  // With the larger limit, the cleaner copies the unarchived entries forward.
  for (const size_t max_copied_tail_bytes : {2 * kKiB, kMiB}) {
    SCOPED_TRACE(max_copied_tail_bytes);
    std::mt19937 random(max_copied_tail_bytes);
    LogOptions options = make_tiny_log_options();
    options.min_copied_tail_bytes = options.max_copied_tail_bytes = max_copied_tail_bytes;
    options.archive_object_bytes = 2 * kMiB;
    LogScenario log(options);
    log.simulator.get_object_store_state().faults.is_unavailable = true;
    for (size_t round = 0; round < 9; ++round) {
      SCOPED_TRACE(round);
      log.append(100 + random() % 100, 200);
      overwrite_uncommitted_entries(log, 1 + random() % 200);
      log.expect_complete_log(0);

      LogServer& server = log.servers[round % 3];
      server.crash();
      if (round >= 3) {
        SimulatedDisk& disk = server.node.get_disk();
        disk.flip_bit(select_segment_path(disk), 4096 * round + 400);
      }
      server.start();
      log.appoint(0);
      log.append(1);
      for (size_t index = 0; index < 3; ++index) log.expect_complete_log(index);
    }
    log.simulator.get_object_store_state().faults.is_unavailable = false;
    log.append(10, 256 * kKiB);
    log.simulator.run_for(30s);
    for (size_t index = 0; index < 3; ++index) log.expect_complete_log(index);
  }
}

// journal/bugs/bug-unarchived-entries-exhaust-log-memory.md
TEST(PackedIndexFaultTest, AppendsContinueDuringAStoreOutageWhileTheJournalHasSpace) {
  LogOptions options = make_tiny_log_options();
  options.max_entry_count = 200;
  options.max_journal_bytes = kGiB;
  LogScenario log(options);
  log.simulator.get_object_store_state().faults.is_unavailable = true;
  std::optional<Error> error;
  for (int count = 0; count < 5000 && !error; ++count) {
    if (const auto response = log.call(log.make_append(200)); !response) error = response.error();
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(error ? error->message : "", ""), "the log is full");
}

}  // namespace
}  // namespace pagestore::log_testing
