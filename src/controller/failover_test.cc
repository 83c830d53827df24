// Failover, replacement of log members, warm replicas, migration and drain. Times are virtual.
#include <ranges>

#include "controller/testing/cluster_fixture.h"
#include "metadata/backup.h"
#include "tests/hooks/hooks.h"

namespace pagestore {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::Not;

class FailoverTest : public ClusterFixture {
 protected:
  Duration measure_verification() {
    const TimePoint start_time = simulator_.get_time();
    verify_pages();
    return simulator_.get_time() - start_time;
  }

  void read_for(Duration duration) {
    const TimePoint end_time = simulator_.get_time() + duration;
    while (simulator_.get_time() < end_time) {
      verify_pages();
      simulator_.run_for(20ms);
    }
  }

  void wait_until_members_settled() {
    wait_until([&] { return read_database().log.leaving_members.empty(); });
  }

  // The log must survive on the two members other than name.
  void verify_without_member(const std::string& name) {
    simulator_.run_for(3s);
    kill_node(name);
    verify_pages();
  }
};

TEST_F(FailoverTest, CommitsResumeWithinOneSecondOfLosingLeader) {
  start_cluster();
  create_database(2);
  for (const bool is_pause : {false, true}) {
    simulator_.run_for(5s);
    Server& leader = get_server(read_database().log.leader_name);
    is_pause ? leader.get_node().pause() : leader.crash(CrashKind::kProcessKill);
    const TimePoint start_time = simulator_.get_time();
    append_log();
    EXPECT_LT(simulator_.get_time() - start_time, is_pause ? 1000ms : 300ms);
    is_pause ? leader.get_node().resume() : leader.start();
  }
  verify_pages();
}

TEST_F(FailoverTest, ShardsOfLostServerServeAgainWithinFiveSeconds) {
  start_cluster();
  create_database(6);
  kill_node("s1");
  EXPECT_LT(measure_verification(), 5s);
  get_server("s2").get_node().pause();
  EXPECT_LT(measure_verification(), 5s);
  for (uint32_t id = 1; id <= 6; ++id) EXPECT_THAT(list_replica_names(id), ElementsAre("s3"));
}

TEST_F(FailoverTest, QuickRestartMovesNoShard) {
  start_cluster();
  create_database(1);
  const std::string name = list_replica_names(1).front();
  kill_node(name);
  simulator_.run_for(1s);
  get_server(name).start();
  simulator_.run_for(10s);
  EXPECT_THAT(list_replica_names(1), ElementsAre(name));
  verify_pages();
}

TEST_F(FailoverTest, PauseOfControllerOrOfAllServersCausesNoFailover) {
  start_cluster();
  kill_node("c2");
  create_database(3);
  const std::vector<WorkerId> workers = read_database().list_workers();
  get_server("c1").get_node().pause();
  simulator_.run_for(10s);
  get_server("c1").get_node().resume();
  simulator_.run_for(5s);
  const std::vector<std::string> names{"l1", "l2", "l3", "s1", "s2", "s3"};
  for (const std::string& name : names) get_server(name).get_node().pause();
  simulator_.run_for(1s);
  for (const std::string& name : names | std::views::reverse) {
    get_server(name).get_node().resume();
    simulator_.run_for(20ms);
  }
  simulator_.run_for(5s);
  EXPECT_EQ(read_database().log.epoch, 1);
  EXPECT_EQ(read_database().list_workers(), workers);
}

TEST_F(FailoverTest, LogMemberIsReplacedAfterLongDowntime) {
  options_.controller.log_replacement_delay = 20s;
  start_cluster(4);
  create_database(2);
  const std::vector<std::string> members = list_member_names();
  kill_node(members[0]);
  simulator_.run_for(15s);
  EXPECT_EQ(list_member_names(), members);
  wait_until([&] { return list_member_names() != members; });
  wait_until_members_settled();
  verify_without_member(members[1]);
}

TEST_F(FailoverTest, MarkLostReplacesMemberAtOnceButRefusesRunningServer) {
  start_cluster(4);
  create_database(2);
  const std::vector<std::string> members = list_member_names();
  const ChangeServerRequest request{members[0], ServerAction::kMarkLost};
  EXPECT_EQ(get_error_code(call_controller(request)), ErrorCode::kConflict);
  kill_node(members[0]);
  simulator_.run_for(1s);
  EXPECT_SUCCESS(call_controller(request));
  EXPECT_LT(wait_until([&] { return list_member_names() != members; }), 1s);
  wait_until_members_settled();
  verify_without_member(members[1]);
}

TEST_F(FailoverTest, OnlyOneOfTwoConcurrentLossesOfMembersIsAcceptedWithoutForce) {
  start_cluster(5);
  create_database(2);
  const std::vector<std::string> members = list_member_names();
  kill_node(members[0]);
  kill_node(members[1]);
  simulator_.run_for(3s);
  const auto mark_lost = [&](size_t index, ServerAction action = ServerAction::kMarkLost) {
    return endpoint_->call("c1:1", ChangeServerRequest{members[index], action}, 5s);
  };
  auto first = mark_lost(0);
  auto second = mark_lost(1);
  EXPECT_SUCCESS(simulator_.run_task(std::move(first)));
  EXPECT_EQ(get_error_code(simulator_.run_task(std::move(second))), ErrorCode::kConflict);
  // The log has a new member by now, but that is no voter.
  simulator_.run_for(5s);
  EXPECT_EQ(get_error_code(simulator_.run_task(mark_lost(1))), ErrorCode::kConflict);
  EXPECT_SUCCESS(simulator_.run_task(mark_lost(0)));
  EXPECT_SUCCESS(simulator_.run_task(mark_lost(1, ServerAction::kForceMarkLost)));
}

TEST_F(FailoverTest, SecondMemberCanBeMarkedLostAfterReplacementOfFirst) {
  start_cluster(5);
  create_database(2);
  const std::vector<std::string> members = list_member_names();
  for (const std::string& name : {members[0], members[1]}) {
    kill_node(name);
    simulator_.run_for(1s);
    EXPECT_SUCCESS(call_controller(ChangeServerRequest{name, ServerAction::kMarkLost}));
    wait_until([&] { return std::ranges::count(list_member_names(), name) == 0; });
    wait_until_members_settled();
  }
  verify_pages();
}

TEST_F(FailoverTest, ServerChangeIsAcknowledgedOnlyAfterItsBackup) {
  start_cluster();
  const auto count_draining_servers = [&] {
    const auto backup = simulator_.run_task(load_cluster_backup(node_.get_object_store()));
    return std::ranges::count_if(backup.value().servers, &ServerRecord::is_draining);
  };
  EXPECT_SUCCESS(call_controller(ChangeServerRequest{"l2", ServerAction::kDrain}));
  EXPECT_EQ(count_draining_servers(), 1);

  const ChangeServerRequest request{"l2", ServerAction::kUndrain};
  simulator_.get_object_store_state().faults.is_unavailable = true;
  EXPECT_EQ(get_error_code(simulator_.run_task(client_.call_controller(request))),
            ErrorCode::kUnavailable);
  simulator_.get_object_store_state().faults.is_unavailable = false;
  EXPECT_SUCCESS(call_controller(request));
  EXPECT_EQ(count_draining_servers(), 0);
}

TEST_F(FailoverTest, LogServerWithNewDiskRejoinsAsNewMember) {
  start_cluster();
  create_database(2);
  const LogMemberRecord member = read_database().log.members.front();
  Server& server = get_server(member.worker.node_name);
  server.crash(CrashKind::kPowerLoss);
  server.get_node().get_disk().wipe();
  server.start();
  wait_until([&] { return read_database().log.members.front().disk_uuid != member.disk_uuid; });
  wait_until_members_settled();
  EXPECT_EQ(list_member_names().back(), member.worker.node_name);
  verify_without_member(list_member_names().front());
}

TEST_F(FailoverTest, DrainContinuesAfterReplacementOfLostDisk) {
  start_cluster();
  create_database(1);
  const auto read_server = [&] { return read_record<ServerRecord>(make_server_key("l1")).record; };
  // Without a fourth log server, l1 keeps its replica.
  EXPECT_SUCCESS(call_controller(ChangeServerRequest{"l1", ServerAction::kDrain}));
  kill_node("l1");
  simulator_.run_for(1s);
  EXPECT_SUCCESS(call_controller(ChangeServerRequest{"l1", ServerAction::kMarkLost}));
  get_server("l1").get_node().get_disk().wipe();
  get_server("l1").start();
  wait_until([&] { return !read_server().is_lost; });
  ASSERT_TRUE(read_server().is_draining);
  simulator_.run_for(10s);
  verify_pages();

  add_server("l4", NodeRole::kLogServer, options_);
  wait_until([&] { return std::ranges::count(list_member_names(), "l1") == 0; });
  wait_until_members_settled();
  EXPECT_FALSE(std::ranges::any_of(read_database().log.members, &LogMemberRecord::is_disk_lost));
  verify_pages();
}

TEST_F(FailoverTest, BusyShardHasWarmReplicaUntilItHasBeenIdle) {
  options_.controller.warm_replica_reads_per_second = 20;
  options_.controller.warm_replica_idle_timeout = 20s;
  start_cluster();
  create_database(1);
  read_for(1s);
  simulator_.run_for(5s);
  EXPECT_EQ(list_replica_names(1).size(), 1) << "a short burst adds no replica";
  read_for(8s);
  const std::vector<std::string> replicas = list_replica_names(1);
  ASSERT_EQ(replicas.size(), 2);
  kill_node(replicas[0]);
  EXPECT_LT(measure_verification(), 100ms);
  EXPECT_LT(wait_until([&] { return list_replica_names(1).front() == replicas[1]; }), 300ms);
  simulator_.run_for(10s);
  EXPECT_THAT(list_replica_names(1), ElementsAre(replicas[1], testing::Ne(replicas[0])));
  kill_node("c1");
  wait_until([&] { return list_replica_names(1).size() == 1; });
}

TEST_F(FailoverTest, ReplicaThatHasNotCaughtUpReplacesOnlyAFailedPrimary) {
  options_.controller.warm_replica_reads_per_second = 20;
  start_cluster();
  create_database(1);
  verify_pages();
  std::optional<ScopedTestHook> hold("hold.shard.replay.1");
  read_for(8s);
  const std::vector<std::string> replicas = list_replica_names(1);
  ASSERT_EQ(replicas.size(), 2);
  get_server(replicas[0]).get_node().pause();
  simulator_.run_for(1s);
  EXPECT_EQ(list_replica_names(1), replicas);
  wait_until([&] { return list_replica_names(1).front() == replicas[1]; }, 5s);
  hold.reset();
  verify_pages();
}

TEST_F(FailoverTest, MigrationDelaysNoReadAndSurvivesTakeover) {
  start_cluster();
  create_database(1);
  const std::string source = list_replica_names(1).front();
  const std::string target = source == "s3" ? "s2" : "s3";
  std::optional<ScopedTestHook> hold("hold.migration.ready");
  auto migration =
      start_task(node_.get_runtime(), tasks_,
                 client_.call_controller(
                     MigrateShardRequest{get_database_id(), ShardId{1}, source, target}, 1min));
  simulator_.run_for(1s);
  EXPECT_THAT(list_replica_names(1), ElementsAre(source, target));
  kill_node("c1");
  hold.reset();
  while (!migration.is_ready()) EXPECT_LT(measure_verification(), 50ms);
  EXPECT_SUCCESS(simulator_.run_task(std::move(migration)));
  EXPECT_LT(measure_verification(), 50ms);
  EXPECT_THAT(list_replica_names(1), ElementsAre(target));
}

TEST_F(FailoverTest, MigrationEndsAlthoughItsSourceReturnsAsWarmReplica) {
  options_.controller.warm_replica_reads_per_second = 20;
  start_cluster(3, 2);
  create_database(1);
  read_for(8s);
  const std::vector<std::string> replicas = list_replica_names(1);
  ASSERT_EQ(replicas.size(), 2);
  const MigrateShardRequest request{get_database_id(), ShardId{1}, replicas[0], replicas[1]};
  EXPECT_SUCCESS(simulator_.run_task(client_.call_controller(request, 1min)));
  wait_until([&] { return list_replica_names(1).size() == 2; });
  const auto repetition = simulator_.run_task(client_.call_controller(request));
  EXPECT_SUCCESS(repetition);
  EXPECT_THAT(list_replica_names(1), ElementsAre(replicas[1], replicas[0]));
}

TEST_F(FailoverTest, MigrationToDyingServerKeepsShardServing) {
  start_cluster(3, 2);
  create_database(1);
  const std::string source = list_replica_names(1).front();
  std::optional<ScopedTestHook> hold("hold.migration.promoted");
  auto migration = start_task(
      node_.get_runtime(), tasks_,
      client_.call_controller(MigrateShardRequest{get_database_id(), ShardId{1}, source}, 1min));
  wait_until([&] { return list_replica_names(1).front() != source; });
  kill_node(list_replica_names(1).front());
  hold.reset();
  EXPECT_EQ(get_error_code(simulator_.run_task(std::move(migration))), ErrorCode::kConflict);
  EXPECT_THAT(list_replica_names(1), ElementsAre(source));
  verify_pages();
}

TEST_F(FailoverTest, DrainEmptiesShardServerAndLogServer) {
  start_cluster(4);
  create_database(6);
  const std::string leader = read_database().log.leader_name;
  for (const std::string& name : {std::string("s1"), leader}) {
    EXPECT_SUCCESS(call_controller(ChangeServerRequest{name, ServerAction::kDrain}));
    wait_until([&] {
      EXPECT_LT(measure_verification(), 100ms);
      return std::ranges::count(read_database().list_workers(), name, &WorkerId::node_name) == 0;
    });
    kill_node(name);
  }
  verify_pages();
  EXPECT_THAT(list_member_names(), Not(Contains(leader)));
  EXPECT_SUCCESS(call_controller(ChangeServerRequest{"s2", ServerAction::kDrain}));
  EXPECT_EQ(get_error_code(call_controller(ChangeServerRequest{"s3", ServerAction::kDrain})),
            ErrorCode::kConflict);
}

}  // namespace
}  // namespace pagestore
