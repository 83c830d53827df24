// A log with a rolled-back disk continues whole or stops.
#include "log/journal/journal_end_record.h"
#include "log/testing/log_scenario.h"

namespace pagestore::log_testing {
namespace {

// The parameter is the number of appends that the rollback removes. The second spans segments.
class RollbackTest : public testing::TestWithParam<size_t> {
 protected:
  RollbackTest() {
    log_.append(3);
    log_.simulator.run_for(3 * kJournalEndInterval);
    for (LogServer& server : log_.servers) {
      snapshots_.push_back(server.node.get_disk().take_snapshot());
    }
  }

  void append_and_crash() {
    log_.append(GetParam());
    log_.simulator.run_for(2 * kJournalEndInterval);
    for (LogServer& server : log_.servers) server.crash();
    log_.simulator.get_network().heal();
  }
  void roll_back_disk(size_t index) {
    log_.servers[index].node.get_disk().restore_snapshot(snapshots_[index]);
  }
  Result<LogStatus> restart_log() {
    for (size_t index = 0; index < log_.servers.size(); ++index) log_.restart(index);
    log_.appoint(2);
    return log_.get_status();
  }
  // Of the first two servers.
  std::vector<DiskSnapshot> take_snapshots() {
    return {log_.servers[0].node.get_disk().take_snapshot(),
            log_.servers[1].node.get_disk().take_snapshot()};
  }
  void write_other_log(DatabaseId database_id) {
    EXPECT_TRUE(log_.call(OpenWriterRequest{database_id}));
    log_.simulator.run_for(3 * kJournalEndInterval);
  }
  // Restarts all servers, the first ones on snapshots, and appoints the first for database_id.
  void restart_on(const std::vector<DiskSnapshot>& snapshots, DatabaseId database_id) {
    for (LogServer& server : log_.servers) server.crash();
    for (size_t index = 0; index < snapshots.size(); ++index) {
      log_.servers[index].node.get_disk().restore_snapshot(snapshots[index]);
    }
    for (LogServer& server : log_.servers) server.start();
    DatabaseRoute route = log_.routes.at(database_id);
    LogCluster::appoint_leader(route, log_.servers[0].identity);
    log_.publish(route);
  }

  LogScenario log_{{.segment_bytes = 64 * kKiB, .archive_object_bytes = 32 * kKiB}};
  std::vector<DiskSnapshot> snapshots_;
};

TEST_P(RollbackTest, LostAndRolledBackDiskStopTheLog) {
  log_.separate(2);
  append_and_crash();
  log_.servers[0].replace_disk();
  roll_back_disk(1);
  EXPECT_FALSE(restart_log());
  EXPECT_FALSE(restart_log()) << "the second start has forgotten the rollback";
}

TEST_P(RollbackTest, RolledBackMajorityStopsTheLog) {
  log_.separate(2);
  append_and_crash();
  roll_back_disk(0);
  roll_back_disk(1);
  EXPECT_FALSE(restart_log());
}

TEST_P(RollbackTest, RollbackOfAllDisksStopsTheLogUntilTheyReturn) {
  append_and_crash();
  std::vector<DiskSnapshot> newest_snapshots;
  for (size_t index = 0; index < log_.servers.size(); ++index) {
    newest_snapshots.push_back(log_.servers[index].node.get_disk().take_snapshot());
    roll_back_disk(index);
  }
  EXPECT_FALSE(restart_log());
  snapshots_ = std::move(newest_snapshots);
  for (size_t index = 0; index < log_.servers.size(); ++index) {
    log_.servers[index].crash();
    roll_back_disk(index);
  }
  ASSERT_TRUE(restart_log());
  log_.expect_complete_log(2);
}

TEST_P(RollbackTest, ActivityOfAnotherLogOnOldDisksDoesNotOutdateTheRightOnes) {
  append_and_crash();
  std::vector<DiskSnapshot> newest_snapshots;
  for (size_t index = 0; index < 2; ++index) {
    newest_snapshots.push_back(log_.servers[index].node.get_disk().take_snapshot());
    roll_back_disk(index);
  }
  EXPECT_FALSE(restart_log());
  const DatabaseId other_id{2};
  log_.publish(log_.make_first_route(other_id));
  ASSERT_TRUE(log_.call(OpenWriterRequest{other_id}));
  log_.simulator.run_for(3 * kJournalEndInterval);
  snapshots_ = std::move(newest_snapshots);
  for (size_t index = 0; index < 2; ++index) {
    log_.servers[index].crash();
    roll_back_disk(index);
  }
  ASSERT_TRUE(restart_log());
  log_.expect_complete_log(2);
}

TEST_P(RollbackTest, StoppedLogDoesNotHideTheRollbackOfAnother) {
  append_and_crash();
  roll_back_disk(0);
  roll_back_disk(1);
  EXPECT_FALSE(restart_log());
  const DatabaseId other_id{2};
  log_.publish(log_.make_first_route(other_id));
  write_other_log(other_id);
  const std::vector<DiskSnapshot> snapshots = take_snapshots();
  log_.separate(2);
  write_other_log(other_id);
  log_.simulator.get_network().heal();
  restart_on(snapshots, other_id);
  EXPECT_FALSE(log_.call(GetLogStatusRequest{other_id}));
}

TEST_P(RollbackTest, SecondStoppedLogContinuesOnItsRightDisks) {
  append_and_crash();
  roll_back_disk(0);
  roll_back_disk(1);
  EXPECT_FALSE(restart_log());
  const DatabaseId other_id{2};
  log_.publish(log_.make_first_route(other_id));
  write_other_log(other_id);
  const std::vector<DiskSnapshot> old_snapshots = take_snapshots();
  write_other_log(other_id);
  const std::vector<DiskSnapshot> right_snapshots = take_snapshots();
  restart_on(old_snapshots, other_id);
  EXPECT_FALSE(log_.call(GetLogStatusRequest{other_id}));
  log_.publish(log_.make_first_route(DatabaseId{3}));
  write_other_log(DatabaseId{3});
  restart_on(right_snapshots, other_id);
  EXPECT_TRUE(log_.call(GetLogStatusRequest{other_id}));
}

TEST_P(RollbackTest, FormerDisksCountAsRolledBackBesideAStoppedLog) {
  append_and_crash();
  roll_back_disk(0);
  roll_back_disk(1);
  EXPECT_FALSE(restart_log());
  const DatabaseId other_id{2};
  log_.publish(log_.make_first_route(other_id));
  write_other_log(other_id);
  std::vector<DiskSnapshot> old_snapshots = take_snapshots();
  for (int count = 0; count < 3; ++count) {  // Each start begins a segment.
    restart_on(take_snapshots(), other_id);
    write_other_log(other_id);
  }
  std::vector<DiskSnapshot> snapshots = take_snapshots();
  const DiskSnapshot former_snapshot = std::exchange(snapshots[0], old_snapshots[0]);
  restart_on(snapshots, other_id);
  write_other_log(other_id);
  log_.separate(2);
  write_other_log(other_id);
  log_.servers[1].replace_disk();
  log_.simulator.get_network().heal();
  restart_on({former_snapshot}, other_id);
  EXPECT_FALSE(log_.call(GetLogStatusRequest{other_id}));
}

TEST_P(RollbackTest, LogThatWasStoppedBeforeTheFirstCopyRefusesOlderDisks) {
  const std::vector<DiskSnapshot> oldest_snapshots = take_snapshots();
  log_.separate(2);
  log_.append(GetParam());
  snapshots_ = take_snapshots();
  append_and_crash();
  roll_back_disk(0);
  roll_back_disk(1);
  EXPECT_FALSE(restart_log());
  for (LogServer& server : log_.servers) server.crash();
  // As after an upgrade, or a recovery of the metadata.
  std::erase_if(log_.simulator.get_metadata_store_state().entries,
                [](const auto& entry) { return entry.first.starts_with(kJournalEndPrefix); });
  EXPECT_FALSE(restart_log());
  const DatabaseId other_id{2};
  log_.publish(log_.make_first_route(other_id));
  write_other_log(other_id);
  for (LogServer& server : log_.servers) server.crash();
  snapshots_ = oldest_snapshots;
  roll_back_disk(0);
  roll_back_disk(1);
  EXPECT_FALSE(restart_log());
}

TEST_P(RollbackTest, FormerDiskAboveTheCopyCountsAsRolledBack) {
  append_and_crash();
  ASSERT_TRUE(restart_log());
  log_.simulator.run_for(3 * kJournalEndInterval);
  LogServer& server = log_.servers[1];
  MetadataStoreState& etcd = log_.simulator.get_metadata_store_state();
  const auto entries = etcd.entries;
  for (int count = 0; count < 40; ++count) {  // Each start begins a segment.
    server.crash();
    log_.restart(1);
    log_.append(1);
    log_.simulator.run_for(kJournalEndInterval);
  }
  server.crash();
  for (const auto& [key, entry] : entries) {
    if (key.starts_with(kJournalEndPrefix)) etcd.entries[key] = entry;
  }
  const DiskSnapshot former_snapshot = server.node.get_disk().take_snapshot();
  roll_back_disk(1);
  log_.restart(1);
  log_.append(1);
  log_.simulator.run_for(10 * kJournalEndInterval);
  log_.expect_complete_log(1);

  log_.separate(0);
  append_and_crash();
  log_.servers[2].replace_disk();
  server.node.get_disk().restore_snapshot(former_snapshot);
  for (size_t index = 0; index < log_.servers.size(); ++index) log_.restart(index);
  log_.appoint(1);
  EXPECT_FALSE(log_.get_status());
}

TEST_P(RollbackTest, RollbackWithinAnOutageOfEtcdShowsInTheArchive) {
  log_.separate(2);
  MetadataStoreState& etcd = log_.simulator.get_metadata_store_state();
  const auto entries = etcd.entries;
  log_.append(100);  // Several archive objects.
  append_and_crash();
  for (const auto& [key, entry] : entries) {
    if (key.starts_with(kJournalEndPrefix)) etcd.entries[key] = entry;
  }
  log_.servers[0].replace_disk();
  roll_back_disk(1);
  EXPECT_FALSE(restart_log());
}

TEST_P(RollbackTest, EachDiskInTurnCanBeRolledBack) {
  for (size_t index = 0; index < log_.servers.size(); ++index) {
    append_and_crash();
    roll_back_disk(index);
    ASSERT_TRUE(restart_log()) << "index=" << index;
    log_.expect_complete_log(index);
  }
}

INSTANTIATE_TEST_SUITE_P(AppendCounts, RollbackTest, testing::Values(1, 200));

}  // namespace
}  // namespace pagestore::log_testing
