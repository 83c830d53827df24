// Requests of clients and of the controller, without faults of the replicas.
#include <gtest/gtest-spi.h>

#include "log/testing/log_scenario.h"
#include "log/traffic_counters.h"

namespace pagestore::log_testing {
namespace {

TEST(LogWorkerTest, FirstLeaderWritesInitialMap) {
  LogScenario log;
  const LogStatus status = log.get_status().value();
  EXPECT_EQ(status.map, log.routes.at(kDatabaseId).map);
  EXPECT_EQ(status.voters.size(), 3);
  EXPECT_EQ(std::get<MapEntry>(log.history.logs[kDatabaseId].at(2).body).map, status.map);
}

TEST(LogWorkerTest, WorksWithOneOrTwoServers) {
  for (const size_t server_count : {1, 2}) {
    LogScenario log(make_tiny_log_options(), server_count);
    log.append(100);
    log.restart(0);
    log.appoint(0);
    log.append(1);
    log.expect_complete_log(server_count - 1);
  }
}

TEST(LogWorkerTest, RepeatedAppendIsStoredOnceAcrossLeaders) {
  LogScenario log;
  const AppendRequest request = log.make_append();
  ASSERT_TRUE(log.call(request));
  log.appoint(1);
  const uint64_t last_index = log.get_status()->commit_position.index;
  EXPECT_EQ(log.call(request).value().end_lsn, log.wal_writer.get_cursor().end_lsn);
  EXPECT_EQ(log.get_status()->commit_position.index, last_index);
  log.append(1);
}

TEST(LogWorkerTest, RefusedAppendChangesNothing) {
  LogScenario log;
  log.append(1);
  const LogPosition position = log.get_status()->commit_position;
  const AppendRequest valid = log.make_append(20'000);
  AppendRequest corrupt = valid;
  Bytes bytes(std::get<WalChunk>(valid.entry.content).bytes);
  bytes[5000] ^= 1;
  std::get<WalChunk>(corrupt.entry.content).bytes = std::move(bytes);
  EXPECT_EQ(get_error_code(log.call(corrupt)), ErrorCode::kInvalidWal);
  EXPECT_EQ(get_error_code(log.call(log.make_append())), ErrorCode::kConflict);
  EXPECT_EQ(log.get_status()->commit_position, position);
  EXPECT_TRUE(log.call(valid));
}

TEST(LogWorkerTest, WaitingAppendsAreValidatedTogetherAndAnsweredSeparately) {
  LogScenario log(LogOptions{});
  log.servers[0].node.pause();
  std::vector<Lsn> end_lsns;
  std::vector<Future<Result<AppendRequest::Response>>> responses;
  for (int index = 0; index < 5; ++index) {
    // The others wait while another thread validates the first.
    AppendRequest request = log.make_append(index == 0 ? 200'000 : 20'000);
    if (index == 3) std::get<WalChunk>(request.entry.content).start_lsn = end_lsns[0];
    end_lsns.push_back(log.wal_writer.get_cursor().end_lsn);
    responses.push_back(log.call_leader(request));
  }
  log.simulator.run_for(10ms);
  log.servers[0].node.resume();
  for (int index = 0; index < 3; ++index) {
    EXPECT_EQ(log.simulator.run_task(std::move(responses[index])).value().end_lsn, end_lsns[index]);
  }
  EXPECT_EQ(get_error_code(log.simulator.run_task(std::move(responses[3]))),
            ErrorCode::kInvalidWal);
  EXPECT_EQ(get_error_code(log.simulator.run_task(std::move(responses[4]))), ErrorCode::kConflict);
  EXPECT_EQ(log.get_status()->commit_position.lsn, end_lsns[2]);
}

TEST(LogWorkerTest, NewWriterFencesPreviousOne) {
  LogScenario log;
  log.append(1);
  const AppendRequest request = log.make_append();
  log.open_writer();
  EXPECT_EQ(get_error_code(log.call(request)), ErrorCode::kFenced);
}

TEST(LogWorkerTest, SplitDecisionIsFinalAndReachesWriter) {
  LogScenario log;
  log.append(1);
  const Lsn cutover_lsn = log.wal_writer.get_cursor().end_lsn;
  ASSERT_TRUE(log.call(ChangeMapRequest{kDatabaseId, StageSplit{ShardId{3}, ShardId{1}, 1000}}));
  const ShardMap map = log.call(ChangeMapRequest{kDatabaseId, CommitSplit{ShardId{3}}}).value();
  EXPECT_EQ(map.find_shard(ShardId{1})->end_lsn, cutover_lsn);
  log.appoint(2);
  EXPECT_EQ(log.call(log.make_append()).value().map, map);
  EXPECT_EQ(log.call(ChangeMapRequest{kDatabaseId, CommitSplit{ShardId{3}}}).value(), map);
  EXPECT_EQ(get_error_code(log.call(ChangeMapRequest{kDatabaseId, AbortSplit{ShardId{3}}})),
            ErrorCode::kConflict);
}

TEST(LogWorkerTest, EntryLargerThanSegmentSurvivesRestart) {
  LogScenario log;
  log.simulator.get_object_store_state().faults.is_unavailable = true;
  log.append(2, 3 * kMiB);
  for (size_t index = 0; index < 3; ++index) log.restart(index);
  log.appoint(1);
  log.expect_complete_log(1);
}

TEST(LogWorkerTest, JournalStaysSmallAndArchiveServesOldEntries) {
  LogScenario log;
  log.append(1000, 3000);
  for (size_t index = 0; index < 3; ++index) {
    log.expect_complete_log(index);
    EXPECT_LE(log.servers[index].node.get_disk().get_used_bytes(), 512 * kKiB);
  }
}

TEST(LogWorkerTest, SlowObjectStoreReceivesEachEntryOnce) {
  const double initial_archived_bytes = archived_bytes.Value();
  LogScenario log;
  log.append(30, 3000);
  ObjectStoreState& store = log.simulator.get_object_store_state();
  store.faults.min_latency = store.faults.max_latency = 300ms;
  constexpr size_t kAppendCount = 1000;
  log.append(kAppendCount, 3000);
  log.simulator.run_for(30s);
  size_t stored_bytes = 0;
  for (const auto& [name, content] : store.objects) stored_bytes += content.size();
  // Each follower may also upload the tail, which is smaller than an object.
  EXPECT_LT(archived_bytes.Value() - initial_archived_bytes,
            stored_bytes + 2 * stored_bytes / store.objects.size());
  // Each object is also read back once, and one listing serves several.
  EXPECT_LE(store.call_count - store.write_or_list_count, store.objects.size());
  EXPECT_LE(store.write_or_list_count, store.objects.size() * 5 / 4);
  // An open bug: journal/bugs/bug-marker-requests-grow-with-workers.md.
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(store.write_or_list_count, store.objects.size() + 2),
                          "write_or_list_count");
  EXPECT_LT(stored_bytes, kAppendCount * 3000 * 5 / 4);
  log.expect_complete_log(1);
}

TEST(LogWorkerTest, IdleLogPinsNoSegmentAndSurvivesRestart) {
  LogScenario log;
  log.append(1, 400);
  const DatabaseId busy_id{2};
  log.publish(log.make_first_route(busy_id));
  const uint64_t writer_epoch = log.call(OpenWriterRequest{busy_id})->writer_epoch;
  postgres::WalWriter writer;
  for (uint64_t sequence = 1; sequence <= 500; ++sequence) {
    ASSERT_TRUE(
        log.call(AppendRequest{busy_id, 1, {writer_epoch, sequence, make_chunk(writer, 3000)}}));
  }
  EXPECT_LE(log.servers[1].node.get_disk().get_used_bytes(), 512 * kKiB);
  EXPECT_TRUE(
      log.simulator.get_object_store_state().objects.begin()->first.starts_with("databases/2/"));
  for (size_t index = 0; index < 3; ++index) log.restart(index);
  log.appoint(1);
  log.expect_complete_log(2);
}

TEST(LogWorkerTest, ObjectStoreOutageEndsInBackpressure) {
  LogOptions options = make_tiny_log_options();
  options.max_journal_bytes = kMiB;
  LogScenario log(options);
  log.simulator.get_object_store_state().faults.is_unavailable = true;
  AppendRequest request;
  Result<AppendRequest::Response> response;
  while (response && log.sequence < 1000) response = log.call(request = log.make_append(10'000));
  EXPECT_EQ(get_error_code(response), ErrorCode::kOverloaded);
  EXPECT_LE(log.servers[0].node.get_disk().get_used_bytes(), kMiB + 256 * kKiB);
  log.appoint(1);
  EXPECT_TRUE(log.get_status());

  log.simulator.get_object_store_state().faults.is_unavailable = false;
  EXPECT_TRUE(log.call(request));
  log.expect_complete_log(2);
}

TEST(LogWorkerTest, OutageOfTheStoreIndexesFiveTimesTheEntryLimitAcrossARestart) {
  LogOptions options = make_tiny_log_options();
  options.max_entry_count = 500;
  LogScenario log(options);
  log.simulator.get_object_store_state().faults.is_unavailable = true;
  log.append(2500, 200);
  for (size_t index = 0; index < 3; ++index) log.restart(index);
  log.appoint(1);
  log.append(10, 200);
  log.expect_complete_log(2);

  log.simulator.get_object_store_state().faults.is_unavailable = false;
  log.simulator.run_for(30s);
  log.expect_complete_log(0);
  EXPECT_GT(log.servers[0].worker->get_trimmed_index(kDatabaseId), 2400);
}

TEST(LogWorkerTest, ReleaseRespectsIndexAndRetentionLsn) {
  LogScenario log;
  log.append(200, 3000);
  const LogPosition middle = log.get_status()->commit_position;
  log.append(200, 3000);
  const auto& objects = log.simulator.get_object_store_state().objects;
  const size_t object_count = objects.size();
  ASSERT_TRUE(log.call(ReleaseLogRequest{kDatabaseId, 100, middle.lsn}));
  EXPECT_LE(log.get_status()->first_index, 100);
  EXPECT_GT(log.get_status()->first_index, 80);
  ASSERT_TRUE(log.call(ReleaseLogRequest{kDatabaseId, 400, middle.lsn}));

  log.appoint(1);
  const LogStatus status = log.get_status().value();
  EXPECT_LE(status.first_index, middle.index);
  EXPECT_GT(status.first_index, middle.index - 20);
  EXPECT_LT(objects.size(), object_count * 2 / 3);
  EXPECT_EQ(get_error_code(log.call(ReadLogRequest{kDatabaseId, status.first_index - 1, 1})),
            ErrorCode::kLsnTooOld);
  log.expect_complete_log(2, status.first_index);
  ASSERT_TRUE(log.call(ReleaseLogRequest{kDatabaseId, 400, middle.lsn}));
  EXPECT_EQ(log.get_status()->commit_position, status.commit_position);
}

TEST(LogWorkerTest, ComputeFilesOutlastTheirEntryAndRetainLaterOnes) {
  LogScenario log;
  const AppendRequest append = log.make_append();
  ASSERT_TRUE(log.call(append));
  const uint64_t epoch = append.entry.writer_epoch;
  const ComputeFiles expected{2, {{"path", std::string(100'000, 'x')}}, 150};
  ASSERT_TRUE(log.call(SaveComputeFilesRequest{kDatabaseId, epoch, expected}));
  ASSERT_TRUE(log.call(SaveComputeFilesRequest{kDatabaseId, epoch, {.version = 1}}));
  const ComputeFiles oversized{3, {{"path", std::string(kMaxComputeFileBytes, 'x')}}};
  EXPECT_EQ(get_error_code(log.call(SaveComputeFilesRequest{kDatabaseId, epoch, oversized})),
            ErrorCode::kInvalidArgument);
  log.open_writer();
  EXPECT_EQ(get_error_code(log.call(SaveComputeFilesRequest{kDatabaseId, epoch, {.version = 3}})),
            ErrorCode::kFenced);
  log.append(400, 3000);
  ASSERT_TRUE(log.call(ReleaseLogRequest{kDatabaseId, 100, kMaxLsn}));
  EXPECT_EQ(get_error_code(log.call(ReleaseLogRequest{kDatabaseId, 300, kMaxLsn})),
            ErrorCode::kConflict);

  for (size_t index = 0; index < 3; ++index) log.restart(index);
  log.appoint(1);
  EXPECT_LE(log.get_status()->first_index, 100);
  EXPECT_GT(log.get_status()->first_index, 80);
  EXPECT_EQ(log.call(GetComputeFilesRequest{kDatabaseId}).value().files, expected.files);
}

TEST(LogWorkerTest, CorruptArchiveObjectIsAnError) {
  LogScenario log;
  log.append(200, 3000);
  for (auto& [name, content] : log.simulator.get_object_store_state().objects) {
    Bytes bytes(content);
    for (size_t offset = 300; offset < bytes.size(); offset += 20) bytes[offset] ^= 1;
    content = std::move(bytes);
  }
  EXPECT_EQ(get_error_code(log.call(ReadLogRequest{kDatabaseId, 10, 1})), ErrorCode::kCorruption);
}

TEST(LogWorkerTest, DeletionRemovesReplicasDespiteDelayedRoute) {
  LogScenario log;
  log.append(100, 3000);
  log.simulator.run_for(1s);
  const DatabaseRoute route = log.routes.at(kDatabaseId);
  log.simulator.get_metadata_store_state().entries.erase(make_database_key(kDatabaseId));
  for (const LogServer& server : log.servers) {
    for (const UpdateRoutesRequest& request :
         {UpdateRoutesRequest{{}, {kDatabaseId}}, UpdateRoutesRequest{{route}}}) {
      ASSERT_TRUE(log.simulator.run_task(log.endpoint->call(server.get_address(), request, 1s)));
    }
  }
  log.simulator.run_for(1s);
  EXPECT_EQ(log.history.removal_count, 3);
  EXPECT_EQ(log.servers[1].worker->find_status(kDatabaseId), nullptr);
  EXPECT_EQ(get_error_code(log.call(log.make_append())), ErrorCode::kNotLeader);
  log.restart(1);
  log.simulator.run_for(1s);
  EXPECT_EQ(log.servers[1].worker->find_status(kDatabaseId), nullptr);
}

TEST(LogWorkerTest, IdleLogsCauseNoEventsAndAreNotReported) {
  LogOptions options = make_tiny_log_options();
  options.scrub.interval = 48h;  // The first pass then starts after the test, for any jitter.
  LogScenario log(options);
  for (uint64_t number = 2; number <= 200; ++number) {
    log.publish(log.make_first_route(DatabaseId{number}, number % 3));
  }
  log.append(1);
  log.simulator.run_for(LogOptions().max_archive_delay);
  const uint64_t event_count = log.simulator.get_event_count();
  log.simulator.run_for(1h);
  EXPECT_EQ(log.simulator.get_event_count(), event_count);
  EXPECT_TRUE(log.ping(0).logs.empty());
}

}  // namespace
}  // namespace pagestore::log_testing
