// Damage of payloads in memory.
#include "log/testing/log_scenario.h"

namespace pagestore::log_testing {
namespace {

// The entry that a replica returns shares the memory of its cached payload.
void corrupt_cached_entry(LogScenario& log, size_t server_index, uint64_t index) {
  const auto entries =
      log.simulator.run_task(log.servers[server_index].worker->read_entries(kDatabaseId, index, 1));
  const_cast<uint8_t*>(entries.value().front()->find_content<WalChunk>()->bytes.data())[500] ^= 1;
}

// Returns the index of the entry. The history keeps a copy that does not share its memory.
uint64_t append_recorded_entry(LogScenario& log) {
  log.append(1);
  log.simulator.run_for(100ms);
  auto& [index, entry] = *log.history.logs[kDatabaseId].rbegin();
  entry = decode<LogEntry>(encode(entry)).value();
  return index;
}

TEST(LogChecksumTest, CorruptCachedEntryIsReadFromTheJournal) {
  LogScenario log;
  corrupt_cached_entry(log, 0, append_recorded_entry(log));
  log.expect_complete_log(0);
}

TEST(LogChecksumTest, CorruptCachedEntryIsNotReplicated) {
  LogScenario log;
  log.servers[2].crash();
  corrupt_cached_entry(log, 0, append_recorded_entry(log));
  log.servers[2].start();
  log.expect_complete_log(2);
}

TEST(LogChecksumTest, CorruptCachedEntryIsNotArchived) {
  LogOptions options = make_tiny_log_options();
  options.cache_bytes = 128 * kKiB;
  LogScenario log(options);
  corrupt_cached_entry(log, 0, append_recorded_entry(log));
  log.append(500);
  log.expect_complete_log(1);
}

}  // namespace
}  // namespace pagestore::log_testing
