// An archived entry that the journal cannot read drops the earlier ones only after their read-back.
#include <gmock/gmock.h>

#include "log/testing/log_scenario.h"

namespace pagestore::log_testing {
namespace {

constexpr uint64_t kDamagedIndex = 20;

class UnreadableEntryTest : public testing::Test {
 protected:
  static LogOptions make_options() {
    LogOptions options = make_tiny_log_options();
    options.retained_journal_bytes = 1 * kMiB;
    return options;
  }

  // Server 0 then has the only journal, and all entries up to the damaged one are archived.
  UnreadableEntryTest() {
    log.append(100);
    log.simulator.run_for(1s);
    log.append(1);
    const Buffer wal = read_entry(kDamagedIndex).value().front()->find_content<WalChunk>()->bytes;
    for (const size_t index : {1, 2}) log.servers[index].crash();
    log.restart(0);
    log.simulator.run_for(1s);
    SimulatedDisk& disk = log.servers[0].node.get_disk();
    for (const std::string& path : disk.get_file_paths()) {
      const Buffer content = disk.read_file(path).value();
      const auto match = std::ranges::search(content, wal.get_slice(0, 64));
      if (!match.empty()) disk.flip_bit(path, match.begin() - content.begin());
    }
  }

  Result<std::vector<LogEntryPtr>> read_entry(uint64_t index) {
    return log.simulator.run_task(log.servers[0].worker->read_entries(kDatabaseId, index, 1));
  }

  LogScenario log{make_options()};
  ObjectStoreState& store = log.simulator.get_object_store_state();
};

TEST_F(UnreadableEntryTest, JournalKeepsEveryEntryWhileNoSourceAnswers) {
  store.faults.is_unavailable = true;
  ASSERT_FALSE(read_entry(kDamagedIndex));
  log.simulator.run_for(5min);
  EXPECT_TRUE(read_entry(1));
  store.faults.is_unavailable = false;
  EXPECT_TRUE(read_entry(kDamagedIndex));
}

TEST_F(UnreadableEntryTest, EarlierEntriesAreArchivedAgainBeforeALostEntryIsTrimmed) {
  for (auto& [name, content] : store.objects) content = Buffer::copy_from(to_bytes("damaged"));
  ASSERT_FALSE(read_entry(kDamagedIndex));
  log.simulator.run_for(10s);
  for (uint64_t index = 1; index < kDamagedIndex; ++index) ASSERT_TRUE(read_entry(index)) << index;
  store.objects.clear();
  EXPECT_FALSE(read_entry(kDamagedIndex - 1));
  EXPECT_TRUE(read_entry(kDamagedIndex + 1));
}

}  // namespace
}  // namespace pagestore::log_testing
