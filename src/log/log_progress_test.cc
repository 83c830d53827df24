// Logs whose servers answer, but hold an outdated tail or make no progress.
#include "log/testing/log_scenario.h"

namespace pagestore::log_testing {
namespace {

TEST(LogProgressTest, SupersededLeaderGivesNoFinalRefusal) {
  LogScenario log;
  log.append(1);
  const auto call_old_leader = [&](const auto& request, Duration timeout) {
    return log.simulator.run_task(
        log.endpoint->call(log.servers[0].get_address(), request, timeout));
  };
  // Server 0 does not learn of its successor.
  log.separate(0);
  DatabaseRoute& route = log.routes.at(kDatabaseId);
  LogScenario::appoint_leader(route, log.servers[1].identity);
  route = log.simulator.run_task(store_route(log.client_node.get_metadata_store(), route)).value();
  for (const size_t index : {1, 2}) {
    ASSERT_TRUE(log.simulator.run_task(
        log.endpoint->call(log.servers[index].get_address(), UpdateRoutesRequest{{route}}, 1s)));
  }
  log.append(1);
  log.open_writer();
  const AppendRequest first = log.make_append();
  const AppendRequest second = log.make_append();

  // Its uncommitted writer has the epoch of the real one, and then a higher one.
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_FALSE(call_old_leader(OpenWriterRequest{kDatabaseId}, 50ms));
    EXPECT_EQ(get_error_code(call_old_leader(first, 10s)), ErrorCode::kUnavailable);
    EXPECT_EQ(get_error_code(call_old_leader(second, 10s)), ErrorCode::kUnavailable);
  }
  EXPECT_TRUE(log.call(first));
  EXPECT_TRUE(log.call(second));
}

TEST(LogProgressTest, CandidateThatMissesOneNeededVoterAsksForSuccessor) {
  LogScenario log;
  log.append(1);
  log.simulator.get_network().partition("log1", "log2");
  log.restart(0);
  log.appoint(1);
  log.simulator.run_for(2s);
  EXPECT_FALSE(log.ping(1).logs.at(0).needs_new_leader);
  log.simulator.run_for(2s);
  EXPECT_TRUE(log.ping(1).logs.at(0).needs_new_leader);
  log.appoint(0);
  log.append(1);
}

TEST(LogProgressTest, LeaderWhoseFollowersAnswerLateAsksForNoSuccessor) {
  LogScenario log;
  log.append(1);
  const auto set_follower_latency = [&](Duration latency) {
    for (const size_t index : {1, 2}) {
      DiskFaults& faults = log.servers[index].node.get_disk().get_faults();
      faults.min_latency = faults.max_latency = latency;
    }
  };
  // The first reply arrives while the request for the second append waits for its timeout.
  set_follower_latency(400ms);
  EXPECT_FALSE(log.call(log.make_append(), 500ms));
  set_follower_latency(3s);
  EXPECT_FALSE(log.call(log.make_append(), 1150ms));
  EXPECT_FALSE(log.ping(0).logs.at(0).needs_new_leader);
  log.separate(0);
  log.simulator.run_for(2s);
  EXPECT_TRUE(log.ping(0).logs.at(0).needs_new_leader);
}

// The replies to expired requests keep arriving, so the followers are never silent.
TEST(LogProgressTest, LeaderWithSlowLinksAsksForSuccessor) {
  LogScenario log;
  log.append(1);
  log.simulator.get_network().get_faults().host_bytes_per_second = 40'000;
  log.simulator.get_network().get_faults().socket_buffer_bytes = kKiB;
  const TimePoint deadline = log.simulator.get_time() + 6s;
  bool needs_new_leader = false;
  while (!needs_new_leader && log.simulator.get_time() < deadline) {
    for (int append_count = 0; append_count < 4; ++append_count) {
      std::ignore = log.endpoint->call(log.servers[0].get_address(), log.make_append(3000), 60s);
    }
    needs_new_leader = log.ping(0).logs.at(0).needs_new_leader;
  }
  EXPECT_TRUE(needs_new_leader);
}

TEST(LogProgressTest, ReadOfRecentEntriesDoesNotWaitForReadsOfOldEntries) {
  LogOptions options = make_tiny_log_options();
  options.retained_journal_bytes = options.archive_object_bytes = 2 * kMiB;
  LogScenario log(options);
  log.append(150, 3000);
  DiskFaults& faults = log.servers[0].node.get_disk().get_faults();
  faults.min_latency = faults.max_latency = 20ms;
  const Address address = log.servers[0].get_address();
  const auto make_read = [](uint64_t first_index) {
    return ReadLogRequest{kDatabaseId, first_index, 1, /*skips_peers=*/true};
  };
  for (int read_count = 0; read_count < 2000; ++read_count) {
    std::ignore = log.endpoint->call(address, make_read(5), 60s);
  }
  EXPECT_TRUE(log.simulator.run_task(log.endpoint->call(address, make_read(130), 1s)));
  EXPECT_FALSE(log.simulator.run_task(log.endpoint->call(address, make_read(5), 1s)));
}

TEST(LogProgressTest, CandidateFetchesNoMoreThanItsJournalMayHold) {
  LogOptions options = make_tiny_log_options();
  options.retained_journal_bytes = options.archive_object_bytes = 4 * kMiB;
  LogScenario log(options);
  log.simulator.get_object_store_state().faults.is_unavailable = true;
  options.max_journal_bytes = 512 * kKiB;
  LogServer& server = log.servers.emplace_back(log.simulator, "log3", options, log.history);
  server.start();
  log.change_route([&](LogPlacement& placement) {
    placement.leaving_members = {std::exchange(placement.members[2], server.get_member())};
  });
  log.simulator.run_for(3s);
  log.append(600, 3000);
  log.appoint(3);
  log.simulator.run_for(4s);
  EXPECT_LT(server.node.get_disk().get_used_bytes(), kMiB);
  EXPECT_TRUE(log.ping(3).logs.at(0).needs_new_leader);
}

TEST(LogProgressTest, UnreadableUncommittedEntryDoesNotBlockElections) {
  for (const size_t candidate_index : {0, 1}) {
    LogScenario log;
    log.append(5);
    log.servers[1].crash();
    log.servers[2].crash();
    EXPECT_FALSE(log.call(log.make_append(), 100ms));  // Only server 0 stores it.
    log.restart(0);
    log.servers[1].start();
    log.servers[2].start();
    log.simulator.run_for(1s);
    log.servers[0].node.get_disk().get_faults().read_failure_probability = 1;
    log.appoint(candidate_index);
    log.simulator.run_for(25s);
    if (candidate_index == 0) {
      EXPECT_TRUE(log.ping(0).logs.at(0).needs_new_leader);
      log.appoint(1);
    }
    ASSERT_TRUE(log.get_status());
    log.open_writer();
    log.append(1);
    log.expect_complete_log(2);
  }
}

TEST(LogProgressTest, EntryLimitBelowOneOrTwoSegmentsStopsNoAppend) {
  for (const size_t max_entry_count : {8, 24}) {
    LogOptions options = make_tiny_log_options();
    options.max_entry_count = max_entry_count;
    LogScenario log(options);
    for (int index = 0; index < 200; ++index) ASSERT_TRUE(log.call(log.make_append()));
    log.expect_complete_log(1);
  }
}

TEST(LogProgressTest, EntryAboveTheSpareSegmentsOfAFullDiskIsStoredAfterARelease) {
  for (const size_t full_server_index : {0, 1}) {
    SCOPED_TRACE(full_server_index);
    LogOptions options = make_tiny_log_options();
    options.max_spare_segment_count = 8;
    options.retained_journal_bytes = 4 * kMiB;
    LogScenario log(options);
    log.append(400, 3000);
    log.simulator.run_for(1s);
    SimulatedDisk& disk = log.servers[full_server_index].node.get_disk();
    disk.get_faults().capacity_bytes = disk.get_used_bytes();
    log.servers[2].crash();

    const AppendRequest request = log.make_append(10 * options.segment_bytes);
    for (int attempt = 0; !log.call(request); ++attempt) ASSERT_LT(attempt, 20);
    log.append(1);
    log.expect_complete_log(full_server_index);
  }
}

TEST(LogProgressTest, RestartsDoNotPostponeArchiving) {
  LogScenario log;
  log.append(1);
  log.simulator.run_for(170s);
  for (size_t index = 0; index < 3; ++index) {
    log.appoint((index + 1) % 3);
    log.restart(index);
    log.simulator.run_for(3s);
  }
  log.simulator.run_for(120s);
  EXPECT_FALSE(log.simulator.get_object_store_state().objects.empty());
}

}  // namespace
}  // namespace pagestore::log_testing
