#include <gmock/gmock.h>

#include "log/archive/archive.h"
#include "log/leader/append_preparation.h"
#include "log/testing/log_scenario.h"
#include "log/traffic_counters.h"
#include "metadata/records.h"
#include "protocol/archive_messages.h"
#include "protocol/scrub_messages.h"

namespace pagestore::log_testing {
namespace {

LogOptions make_options() {
  LogOptions options = make_tiny_log_options();
  options.retained_journal_bytes = 1 * kMiB;
  return options;
}

class ArchiveVerifierTest : public testing::Test {
 protected:
  // The journals then still have every archived entry.
  ArchiveVerifierTest() {
    log.append(100);
    log.simulator.run_for(1s);
  }

  void recycle_journals() {
    log.append(500);
    log.simulator.run_for(30s);
  }
  void flip_bits_of_all_objects() {
    for (auto& [name, content] : store.objects) {
      Bytes bytes(content);
      bytes[bytes.size() - 1] ^= 1;
      content = std::move(bytes);
    }
  }
  bool has_first_entry_in_journal(size_t server_index) {
    const auto objects = std::exchange(store.objects, {});
    const auto entries =
        log.simulator.run_task(log.servers[server_index].worker->read_entries(kDatabaseId, 1, 1));
    store.objects = objects;
    return entries.has_value();
  }
  void expect_complete_archive(size_t server_index) {
    EXPECT_FALSE(has_first_entry_in_journal(server_index));
    log.expect_complete_log(server_index);
  }

  LogScenario log{make_options()};
  ObjectStoreState& store = log.simulator.get_object_store_state();
};

TEST_F(ArchiveVerifierTest, DamagedObjectsAreReplacedBeforeTheTrim) {
  ASSERT_THAT(store.objects.size(), testing::Ge(2));
  ASSERT_TRUE(has_first_entry_in_journal(0));
  flip_bits_of_all_objects();
  recycle_journals();
  for (const size_t index : {0, 1, 2}) expect_complete_archive(index);
}

TEST_F(ArchiveVerifierTest, ObjectOfAnotherHistoryDoesNotPassForThePresentOne) {
  SimulatedNode& node = log.simulator.add_node("writer");
  const LogOptions options = make_options();
  Archive archive(node.get_runtime(), node.get_object_store(), options);
  const auto range = log.simulator.run_task(archive.list_objects(kDatabaseId, 1)).value().front();
  store.objects.erase(range.name);
  LogEntry entry{.position = {.epoch = 99, .lsn = Lsn{8}}};
  std::vector<Buffer> payloads;
  while (entry.position.index < range.last_index) {
    ++entry.position.index;
    payloads.push_back(encode_entry(entry, /*compresses=*/false).payload);
  }
  ASSERT_TRUE(log.simulator.run_task(archive.write_object(kDatabaseId, entry.position, payloads)));
  recycle_journals();
  store.objects.erase(archive.make_range(kDatabaseId, 1, entry.position).name);
  expect_complete_archive(0);
}

TEST_F(ArchiveVerifierTest, MissingObjectsAreReplacedAfterARestartOfAllServers) {
  log.append(1);  // Its record has the archived index.
  store.objects.clear();
  for (const size_t index : {0, 1, 2}) log.restart(index);
  log.appoint(1);
  recycle_journals();
  for (const size_t index : {0, 1, 2}) expect_complete_archive(index);
}

TEST_F(ArchiveVerifierTest, EachObjectIsReadAtMostOnceByAllReplicas) {
  const double initial_bytes = read_back_archive_bytes.Value();
  for (int round = 0; round < 4; ++round) recycle_journals();
  double stored_bytes = 0;
  for (const auto& [name, content] : store.objects) stored_bytes += content.size();
  EXPECT_THAT(read_back_archive_bytes.Value() - initial_bytes,
              testing::AllOf(testing::Gt(0.8 * stored_bytes), testing::Le(stored_bytes)));
}

TEST_F(ArchiveVerifierTest, JournalsKeepArchivedEntriesDuringAnOutage) {
  store.faults.is_unavailable = true;
  recycle_journals();
  store.objects.clear();
  store.faults.is_unavailable = false;
  log.simulator.run_for(30s);
  expect_complete_archive(0);
}

TEST_F(ArchiveVerifierTest, ObjectsOfADeletedDatabaseAreNotRestored) {
  const auto deleted_objects = std::exchange(store.objects, {});
  log.simulator.get_metadata_store_state().entries.erase(make_database_key(kDatabaseId));
  recycle_journals();
  EXPECT_FALSE(has_first_entry_in_journal(0));
  EXPECT_GT(store.objects.begin()->first, deleted_objects.rbegin()->first);
}

TEST_F(ArchiveVerifierTest, LeaderReportsNoEarlierReadBackToAFollowerThatTrimsLater) {
  recycle_journals();
  ASSERT_FALSE(has_first_entry_in_journal(0));
  EXPECT_EQ(log.call(ReadBackArchiveRequest{kDatabaseId, 1, 1}).value(), 0);
}

TEST_F(ArchiveVerifierTest, LeaderReadsTrimmedEntriesAgainForAFollowerWithoutObjectStore) {
  recycle_journals();
  const ReadBackArchiveRequest request{kDatabaseId, 1, 1, /*lacks_object_store=*/true};
  EXPECT_GE(log.call(request).value(), 1);
  log.simulator.run_for(20s);
  flip_bits_of_all_objects();
  EXPECT_FALSE(log.call(request));
}

TEST_F(ArchiveVerifierTest, ObjectsAreReadAgainIfAFollowerHasAskedLongBeforeTheTrim) {
  ASSERT_GE(log.call(ReadBackArchiveRequest{kDatabaseId, 1, 1}).value(), 1);
  log.simulator.run_for(20s);
  flip_bits_of_all_objects();
  recycle_journals();
  for (const size_t index : {0, 1, 2}) expect_complete_archive(index);
}

TEST_F(ArchiveVerifierTest, EntriesThatAreArchivedDuringARequestAreNoFinding) {
  log.append(1);
  const uint64_t last_index = log.get_status().value().commit_position.index;
  const size_t object_count = store.objects.size();
  // The request finds no object for the last entry, and then confirms the route.
  ServiceFaults& faults = log.simulator.get_metadata_store_state().faults;
  faults.min_latency = faults.max_latency = 5s;
  ASSERT_FALSE(log.call(ReadBackArchiveRequest{kDatabaseId, last_index, last_index}, 1s));
  log.append(100);
  log.simulator.run_for(1s);
  ASSERT_GT(store.objects.size(), object_count);
  log.simulator.run_for(10s);
  EXPECT_EQ(log.call(ScrubRequest{kDatabaseId}).value().findings.size(), 0);
}

TEST_F(ArchiveVerifierTest, FollowerReadsBackWhileTheLeaderIsDown) {
  constexpr DatabaseId kOtherId{2};
  log.append(1);
  log.publish(log.make_first_route(kOtherId, 1));
  const uint64_t writer_epoch = log.call(OpenWriterRequest{kOtherId}).value().writer_epoch;
  flip_bits_of_all_objects();
  log.simulator.run_for(1s);
  log.servers[0].crash();
  postgres::WalWriter writer = make_wal_writer({});
  for (uint64_t sequence = 1; sequence <= 500; ++sequence) {
    ASSERT_TRUE(
        log.call(AppendRequest{kOtherId, 1, {writer_epoch, sequence, make_chunk(writer, 1000)}}));
  }
  log.simulator.run_for(30s);
  expect_complete_archive(2);
}

}  // namespace
}  // namespace pagestore::log_testing
