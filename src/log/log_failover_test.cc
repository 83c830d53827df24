// Scripted failures of replicas.
#include "log/journal/journal_end_record.h"
#include "log/replication/election.h"
#include "log/testing/log_scenario.h"
#include "tests/hooks/hooks.h"

namespace pagestore::log_testing {
namespace {

// Keeps every entry in the journal.
LogOptions make_unarchived_options() {
  LogOptions options = make_tiny_log_options();
  options.retained_journal_bytes = options.archive_object_bytes = 8 * kMiB;
  return options;
}

void flip_journal_bit(LogScenario& log, size_t server_index, uint64_t offset) {
  log.servers[server_index].crash();
  log.servers[server_index].node.get_disk().flip_bit("data/journal/segment-00000002", offset);
  log.servers[server_index].start();
}

// Returns the size of each membership in the log.
std::vector<size_t> list_voter_counts(LogScenario& log) {
  std::vector<size_t> voter_counts;
  for (const auto& [index, entry] : log.history.logs[kDatabaseId]) {
    if (const auto* membership = std::get_if<MembershipEntry>(&entry.body)) {
      voter_counts.push_back(membership->voters.size());
    }
  }
  return voter_counts;
}

TEST(VoteCountTest, QuorumIsCurrentMajorityOrAllButOneLostVoter) {
  EXPECT_TRUE((VoteCount{.current_count = 2, .missing_count = 1}.is_quorum()));
  EXPECT_TRUE((VoteCount{.recovering_count = 3, .missing_learner_count = 1}.is_quorum()));
  EXPECT_TRUE((VoteCount{.recovering_count = 2, .lost_count = 1}.is_quorum()));
  EXPECT_FALSE(
      (VoteCount{.recovering_count = 2, .lost_count = 1, .missing_learner_count = 1}.is_quorum()));
  EXPECT_FALSE(
      (VoteCount{.current_count = 1, .recovering_count = 1, .missing_count = 1}.is_quorum()));
  EXPECT_FALSE((VoteCount{.current_count = 1, .lost_count = 2}.is_quorum()));
  EXPECT_FALSE((VoteCount{.current_count = 2, .missing_count = 2}.is_quorum()));
  EXPECT_FALSE((VoteCount{.lost_count = 1}.is_quorum()));
  EXPECT_FALSE(VoteCount{}.is_quorum());
}

TEST(LogFailoverTest, CommitsResumeWithinMillisecondsOfAppointment) {
  LogScenario log;
  log.append(10);
  log.servers[0].crash();
  const TimePoint start_time = log.simulator.get_time();
  log.appoint(1);
  log.append(1);
  EXPECT_LT(log.simulator.get_time() - start_time, 20ms);
}

TEST(LogFailoverTest, PausedFollowerStallsNothingAndCatchesUpFromSnapshot) {
  LogScenario log;
  log.servers[2].node.pause();
  const TimePoint start_time = log.simulator.get_time();
  log.append(500, 3000);
  EXPECT_LT(log.simulator.get_time() - start_time, 500 * 2ms);
  log.simulator.run_for(20s);
  log.servers[2].node.resume();
  log.expect_complete_log(2);
}

TEST(LogFailoverTest, NewLeaderFetchesWhatItLacks) {
  LogScenario log;
  log.separate(2);
  log.append(300, 3000);
  log.servers[0].crash();
  log.simulator.get_network().heal();
  log.appoint(2);
  log.append(1);
  log.expect_complete_log(2);
}

TEST(LogFailoverTest, RestartedFollowerOfIdleLogRecoversAndVotes) {
  LogScenario log;
  log.append(3);
  log.simulator.run_for(1s);
  log.restart(1);
  log.simulator.run_for(3s);
  log.servers[0].crash();
  log.appoint(1);
  log.append(1);
}

TEST(LogFailoverTest, RolledBackReplicaVotesOnlyWithAllThree) {
  LogScenario log;
  log.append(1);
  const DiskSnapshot snapshot = log.servers[1].node.get_disk().take_snapshot();
  log.separate(2);
  log.append(5);
  log.servers[0].crash();
  log.servers[1].crash();
  log.servers[1].node.get_disk().restore_snapshot(snapshot);
  log.servers[1].start();
  log.simulator.get_network().heal();
  log.appoint(2);
  EXPECT_EQ(get_error_code(log.get_status()), ErrorCode::kUnavailable);
  log.servers[0].start();
  log.expect_complete_log(1);
}

TEST(LogFailoverTest, TwoRestartedReplicasElectOnceThirdDiskIsLost) {
  LogScenario log;
  log.append(5);
  log.servers[0].crash();
  log.restart(1);
  log.restart(2);
  log.appoint(1);
  EXPECT_FALSE(log.get_status());
  log.change_route([](LogPlacement& placement) { placement.members[0].is_disk_lost = true; });
  log.append(1);
  log.expect_complete_log(2);
}

TEST(LogFailoverTest, CreatedLogIsNeverStartedEmpty) {
  for (const bool keeps_uuids : {false, true}) {
    LogScenario log;
    log.append(5);
    for (LogServer& server : log.servers) {
      server.crash();
      keeps_uuids ? server.node.get_disk().wipe() : server.replace_disk();
      server.start();
    }
    log.change_route([&](LogPlacement& placement) {
      if (!keeps_uuids) placement.leaving_members = placement.members;
      for (size_t index = 0; index < 3; ++index)
        placement.members[index] = log.servers[index].get_member();
    });
    log.appoint(0);
    EXPECT_EQ(get_error_code(log.get_status()), ErrorCode::kUnavailable);
  }
}

TEST(LogFailoverTest, DeposedLeaderAnswersNoStatusAndAsksForSuccessor) {
  LogScenario log;
  log.append(1);
  log.separate(0);
  EXPECT_EQ(get_error_code(log.get_status()), ErrorCode::kUnavailable);
  std::ignore = log.call(log.make_append(), 100ms);
  EXPECT_TRUE(log.ping(0).logs.at(0).needs_new_leader);
}

TEST(LogFailoverTest, MemberIsReplacedThroughLearner) {
  LogScenario log(make_tiny_log_options(), 4);
  log.append(200, 3000);
  log.servers[2].crash();
  log.servers[3].node.pause();
  log.change_route([&](LogPlacement& placement) {
    placement.leaving_members = {std::exchange(placement.members[2], log.servers[3].get_member())};
  });
  log.append(5);
  EXPECT_FALSE(log.ping(0).logs.at(0).has_desired_members);
  log.servers[3].node.resume();
  log.expect_complete_log(3);
  EXPECT_TRUE(log.ping(0).logs.at(0).has_desired_members);
  EXPECT_EQ(list_voter_counts(log), (std::vector<size_t>{3, 4, 3}));
}

TEST(LogFailoverTest, VoterWhoseDiskReturnsCountsWhileAnotherIsLost) {
  LogScenario log(make_tiny_log_options(), 4);
  log.append(5);
  log.servers[1].crash();
  log.servers[2].crash();
  std::ignore = log.call(GetLogStatusRequest{kDatabaseId}, 5s);  // The leader notices both.
  log.change_route([&](LogPlacement& placement) {
    placement.leaving_members = {std::exchange(placement.members[2], log.servers[3].get_member())};
    placement.leaving_members[0].is_disk_lost = true;
  });
  log.simulator.run_for(5s);
  log.servers[2].start();
  log.change_route(
      [](LogPlacement& placement) { placement.leaving_members[0].is_disk_lost = false; });
  log.simulator.run_for(5s);
  log.append(1);
  log.expect_complete_log(3);
}

// Server 0 has left the log, server 1 is rolled back to before that, and server 2 never saw it.
TEST(LogFailoverTest, FormerMemberDoesNotRestoreOutdatedMembership) {
  LogScenario log(make_tiny_log_options(), 4);
  log.append(1);
  const DiskSnapshot snapshot = log.servers[1].node.get_disk().take_snapshot();
  log.servers[2].crash();
  log.change_route([&](LogPlacement& placement) {
    placement.leaving_members = {std::exchange(placement.members[0], log.servers[3].get_member())};
  });
  log.simulator.run_for(1s);
  log.appoint(1);
  log.change_route([](LogPlacement& placement) { placement.leaving_members.clear(); });
  log.append(5);
  log.servers[3].crash();
  log.servers[1].crash();
  log.servers[1].node.get_disk().restore_snapshot(snapshot);
  // Nothing reveals the rollback.
  std::erase_if(log.simulator.get_metadata_store_state().entries,
                [](const auto& entry) { return entry.first.starts_with(kJournalEndPrefix); });
  log.servers[1].start();
  log.servers[2].start();
  log.change_route([&](LogPlacement& placement) {
    placement.leaving_members = {std::exchange(placement.members[0], log.servers[0].get_member())};
  });
  log.appoint(2);
  EXPECT_EQ(get_error_code(log.get_status()), ErrorCode::kUnavailable);
  log.servers[3].start();
  log.expect_complete_log(2);
}

// The node's first listed worker changes while the epoch stays the same.
TEST(LogFailoverTest, OnlyAppointedWorkerOfNodeLeads) {
  LogScenario log;
  log.append(5);
  LogServer& server = log.servers[0];
  const LogMember second_member{{server.identity.name, 1, server.identity.name + ":2"},
                                server.identity.disk_uuid};
  server.node.get_disk().add_directories("second");
  const auto endpoint = RpcEndpoint::create(server.node.get_runtime());
  ASSERT_TRUE(endpoint->listen(second_member.location.address));
  WorkerContext context{server.node.get_runtime(),
                        *endpoint,
                        server.node.get_metadata_store(),
                        server.node.get_object_store(),
                        server.identity,
                        1,
                        "second"};
  const auto second_worker = LogWorker::create(context, make_tiny_log_options());
  second_worker->set_observer(log.history);
  const auto call_second_worker = [&](const auto& request) {
    return log.simulator.run_task(log.endpoint->call(second_member.location.address, request, 10s));
  };
  const auto publish_route = [&](const DatabaseRoute& route) {
    log.publish(route);
    ASSERT_TRUE(call_second_worker(UpdateRoutesRequest{{log.routes.at(kDatabaseId)}}));
    log.simulator.run_for(1s);
  };

  DatabaseRoute route = log.routes.at(kDatabaseId);
  route.log.leaving_members = {std::exchange(route.log.members[0], second_member)};
  publish_route(route);
  EXPECT_EQ(route.find_log_leader(), route.log.leaving_members.data());
  EXPECT_EQ(get_error_code(call_second_worker(GetLogStatusRequest{kDatabaseId})),
            ErrorCode::kNotLeader);
  log.append(5);

  LogScenario::appoint_leader(route, server.identity, /*worker_index=*/1);
  publish_route(route);
  EXPECT_EQ(get_error_code(log.get_status()), ErrorCode::kNotLeader);
  EXPECT_TRUE(call_second_worker(log.make_append()));
  log.expect_complete_log(1);
}

TEST(LogFailoverTest, CorruptPayloadIsRepairedFromPeer) {
  LogScenario log(make_unarchived_options());
  log.append(40, 3000);
  flip_journal_bit(log, 1, 1000);
  log.simulator.run_for(3s);
  log.servers[0].crash();
  log.servers[2].crash();
  log.restart(1);
  log.simulator.run_for(1s);
  const auto entries =
      log.simulator.run_task(log.servers[1].worker->read_entries(kDatabaseId, 1, kMiB));
  EXPECT_GE(entries.value().size(), 40);  // The commit of the last entries is not stored.
}

TEST(LogFailoverTest, CorruptHeaderMakesEntriesUnknown) {
  LogScenario log(make_unarchived_options());
  log.separate(2);
  log.append(40, 3000);
  flip_journal_bit(log, 1, 20);
  flip_journal_bit(log, 0, 20);
  log.simulator.get_network().heal();
  log.appoint(2);
  EXPECT_EQ(get_error_code(log.get_status()), ErrorCode::kUnavailable);
}

TEST(LogFailoverTest, ReplicaWithCorruptHeaderRecoversFromLeader) {
  LogScenario log(make_unarchived_options());
  log.append(40, 3000);
  for (const size_t server_index : {1, 2}) {
    flip_journal_bit(log, server_index, 20);
    log.expect_complete_log(server_index);
  }
  for (size_t index = 0; index < 3; ++index) log.restart(index);
  log.appoint(1);
  log.append(1);
}

TEST(LogFailoverTest, FailingDiskStopsCountingAndIsReported) {
  LogScenario log;
  log.servers[0].node.get_disk().get_faults().write_failure_probability = 1;
  log.append(3);
  EXPECT_FALSE(log.ping(0).is_healthy);
  EXPECT_TRUE(log.ping(0).logs.at(0).needs_new_leader);
  log.servers[1].node.get_disk().get_faults().write_failure_probability = 1;
  const AppendRequest request = log.make_append();
  EXPECT_EQ(get_error_code(log.call(request)), ErrorCode::kUnavailable);

  for (LogServer& server : log.servers) server.node.get_disk().get_faults() = {};
  EXPECT_TRUE(log.call(request));
  log.simulator.run_for(3s);
  EXPECT_TRUE(log.ping(0).is_healthy);
  log.restart(0);
  log.appoint(0);
  log.expect_complete_log(0);
}

TEST(LogFailoverTest, StalledDiskIsReported) {
  LogScenario log;
  log.servers[0].node.get_disk().get_faults() = {.min_latency = 1h, .max_latency = 1h};
  log.append(3);
  EXPECT_TRUE(log.ping(0).is_healthy);
  log.simulator.run_for(11s);
  EXPECT_FALSE(log.ping(0).is_healthy);
}

// Figure 8 of the Raft paper: an entry of an earlier epoch reaches a majority, then is overwritten.
std::string run_overwritten_majority_schedule() {
  LogScenario log;
  log.append(1);
  const auto append_alone = [&](size_t server_index, size_t byte_count) {
    log.separate(server_index);
    postgres::WalWriter writer(log.wal_writer.get_cursor());
    EXPECT_FALSE(
        log.call(AppendRequest{kDatabaseId, 1, {1, 2, make_chunk(writer, byte_count)}}, 50ms));
  };
  const auto elect_without = [&](size_t leader_index, size_t absent_index) {
    log.simulator.get_network().heal();
    log.separate(absent_index);
    log.appoint(leader_index);
    EXPECT_TRUE(log.get_status());
  };
  append_alone(0, 1000);
  log.simulator.run_for(20s);  // Ends the connections that hold the entry back.
  elect_without(2, 0);
  append_alone(2, 2000);
  log.simulator.run_for(20s);
  elect_without(0, 2);
  elect_without(2, 0);
  return std::exchange(log.history.first_violation, {});
}

TEST(LogFailoverTest, EntryOfEarlierEpochIsNotCommittedByCounting) {
  EXPECT_EQ(run_overwritten_majority_schedule(), "");
  const ScopedTestHook defect("defect.log.commit_without_own_epoch");
  EXPECT_NE(run_overwritten_majority_schedule(), "");
}

TEST(LogFailoverTest, LostVoterLeavesBeforeItsSuccessorVotes) {
  LogScenario log(make_tiny_log_options(), 4);
  log.append(5);
  log.servers[2].crash();
  log.change_route([&](LogPlacement& placement) {
    placement.members[2].is_disk_lost = true;
    placement.leaving_members = {std::exchange(placement.members[2], log.servers[3].get_member())};
  });
  log.expect_complete_log(3);
  EXPECT_EQ(list_voter_counts(log), (std::vector<size_t>{3, 2, 3}));
}

// The test acts as the leader of a replica that has left the log and joined it again.
TEST(LogFailoverTest, ReplicaThatReportsRecoveryIsCompleteAfterPowerLoss) {
  LogScenario log;
  log.append(5);
  LogServer& server = log.servers[2];
  log.change_route([](LogPlacement& placement) { placement.members.pop_back(); });
  log.simulator.run_for(1s);
  log.separate(2);
  log.change_route(
      [&](LogPlacement& placement) { placement.members.push_back(server.get_member()); });
  const uint64_t epoch = log.routes.at(kDatabaseId).log.epoch;
  const auto fetch_vote = [&] {
    log.simulator.run_for(1s);
    log.endpoint->get_channel(server.get_address())->close();
    const FenceRequest request{server.get_member(), {{kDatabaseId, epoch}}};
    return log.simulator.run_task(log.endpoint->call(server.get_address(), request, 1s))->at(0);
  };
  const FenceRequest::Vote vote = fetch_vote();
  ASSERT_TRUE(vote.is_incomplete);

  server.node.get_disk().get_faults() = {.min_latency = 100ms, .max_latency = 100ms};
  // Both requests wait for the write of the snapshot, and the first then ends the recovery.
  ReplicateRequest request{server.get_member(), {{kDatabaseId, epoch, vote.instance_id}}};
  request.items[0].previous = {.epoch = epoch, .index = 1};
  request.items[0].snapshot = StateChange{.tail = {.position = request.items[0].previous}};
  const RpcChannelPtr channel = log.endpoint->get_channel(server.get_address());
  const auto first_replies = channel->call(request, 10s);
  ASSERT_FALSE(log.simulator.run_task(channel->call(request, 10s))->at(0).is_recovering);
  server.node.get_disk().get_faults() = {};
  log.restart(2);
  const FenceRequest::Vote later_vote = fetch_vote();
  ASSERT_EQ(later_vote.outcome, ReplicaOutcome::kAccepted);
  EXPECT_FALSE(later_vote.is_incomplete);
}

TEST(LogFailoverTest, TransientReadErrorDoesNotCountAsSecondLostDisk) {
  LogScenario log;
  log.append(5);
  log.servers[1].crash();
  log.servers[2].crash();
  EXPECT_FALSE(log.call(log.make_append(), 100ms));  // Only server 0 stores it.
  log.restart(0);
  log.servers[1].start();
  log.servers[2].replace_disk();
  log.servers[2].start();
  log.simulator.run_for(1s);
  DiskFaults& faults = log.servers[0].node.get_disk().get_faults();
  faults.read_failure_probability = 1;
  log.change_route([](LogPlacement& placement) { placement.members[2].is_disk_lost = true; });
  log.appoint(1);
  log.simulator.run_for(3s);
  faults.read_failure_probability = 0;
  log.restart(1);
  log.appoint(1);
  log.expect_complete_log(1);
}

}  // namespace
}  // namespace pagestore::log_testing
