// What follows a revert of all disks, or a restart that can be one.
#include <gtest/gtest-spi.h>

#include "controller/testing/cluster_fixture.h"
#include "log/archive/archive.h"
#include "log/archive/epoch_starts.h"
#include "protocol/retention_messages.h"

namespace pagestore {
namespace {

class RevertTest : public ClusterFixture {
 protected:
  void restart_log_servers() {
    for (const char* name : {"l1", "l2", "l3"}) kill_node(name);
    for (const char* name : {"l1", "l2", "l3"}) get_server(name).start();
  }

  size_t count_epoch_starts() {
    return std::ranges::count_if(simulator_.get_object_store_state().objects, [](auto& entry) {
      return entry.first.find("/epochs/") != std::string::npos;
    });
  }

  LogStatus get_log_status() { return simulator_.run_task(database_->get_log_status()).value(); }
};

TEST_F(RevertTest, EpochStartPrecedesTheFirstAppendAfterARestartOfTheMajority) {
  start_cluster();
  create_database(1);
  const std::string leader_name = read_database().log.leader_name;
  kill_node(leader_name);
  append_log();
  get_server(leader_name).start();
  simulator_.run_for(5s);
  EXPECT_EQ(count_epoch_starts(), 0);

  restart_log_servers();
  append_log();
  EXPECT_EQ(count_epoch_starts(), 1);
}

TEST_F(RevertTest, LaterLeaderStoresTheStartOfAnEpochWithoutAppends) {
  start_cluster();
  create_database(1);
  append_log();
  const LogPosition next_position = {get_log_status().commit_position.epoch,
                                     get_log_status().commit_position.index + 1};
  restart_log_servers();
  simulator_.run_for(10s);
  ASSERT_GT(get_log_status().commit_position.epoch, next_position.epoch);
  kill_node(read_database().log.leader_name);
  append_log();

  const auto starts =
      simulator_.run_task(EpochStarts::load_starts(node_.get_object_store(), get_database_id()));
  EXPECT_EQ(get_error_code(starts.value().check_position(next_position)), ErrorCode::kCorruption);
  EXPECT_SUCCESS(starts.value().check_position({next_position.epoch, next_position.index - 1}));
}

TEST_F(RevertTest, AppendsContinueWhileTheEpochStartCannotBeStored) {
  start_cluster();
  create_database(1);
  simulator_.get_object_store_state().faults.is_unavailable = true;
  restart_log_servers();
  append_log();
  const TimePoint start_time = simulator_.get_time();
  append_log();
  EXPECT_LT(simulator_.get_time() - start_time, 100ms);
  simulator_.run_for(2min);
  simulator_.get_object_store_state().faults.is_unavailable = false;
  wait_until([&] { return count_epoch_starts() == 1; }, 2min);
}

TEST_F(RevertTest, AbandonedArchiveObjectReleasesNoRetainedEntry) {
  options_.log = LogOptions{.max_archive_delay = 1h};
  start_cluster();
  create_database(1, /*retention_seconds=*/0);
  const Lsn leased_lsn = get_end_lsn();
  EXPECT_SUCCESS(call_controller(LeaseLsnRequest{get_database_id(), leased_lsn, 3600}));
  const uint64_t leased_index = get_log_status().commit_position.index;
  wait_until([&] { return read_database().retention.lsn == leased_lsn; });
  // The abandoned history had more entries below that LSN.
  const LogPosition position{.index = leased_index + 5, .lsn = Lsn{1}};
  Archive archive(node_.get_runtime(), node_.get_object_store(), options_.log);
  EXPECT_SUCCESS(simulator_.run_task(
      archive.write_object(get_database_id(), position,
                           std::vector(position.index, Buffer::copy_from(to_bytes("entry"))))));

  for (int second = 0; second < 30; ++second) {
    append_log();
    simulator_.run_for(1s);
  }
  ASSERT_EQ(read_database().retention.lsn, leased_lsn);
  EXPECT_LE(get_log_status().first_index, leased_index);
}

// All instances have one seed, so they are copies of one snapshot with the processes' memory.
class SnapshotCopy : public ClusterFixture {
 public:
  void TestBody() override {}

  DatabaseId create_database_after(Duration delay, bool restarts_controller) {
    start_cluster();
    if (restarts_controller) {
      for (const char* name : {"c1", "c2"}) kill_node(name);
      get_server("c1").start();
    }
    create_database(1);
    simulator_.run_for(delay);
    return call_controller(CreateDatabaseRequest{9, "other", 1}).value().database_id;
  }
};

TEST(SnapshotTest, DatabaseIdsDoNotRepeatAfterARevertOfTheControllersMemory) {
  for (const bool restarts_controller : {false, true}) {
    const Duration delay = restarts_controller ? 1s : 10min;
    const DatabaseId id = SnapshotCopy().create_database_after(delay, restarts_controller);
    EXPECT_EQ(SnapshotCopy().create_database_after(delay, restarts_controller), id);
    EXPECT_NE(SnapshotCopy().create_database_after(delay + 1ms, restarts_controller), id);
  }
}

// An open bug: journal/bugs/bug-reverted-cluster-repeats-ids.md.
TEST(SnapshotTest, DatabaseIdsDoNotRepeatAfterARevertWithinTheFirstMinutes) {
  const DatabaseId id = SnapshotCopy().create_database_after(1min, /*restarts_controller=*/false);
  const DatabaseId later_id =
      SnapshotCopy().create_database_after(2min, /*restarts_controller=*/false);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(later_id, id), "later_id");
}

}  // namespace
}  // namespace pagestore
