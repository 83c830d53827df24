// What a database with little traffic costs, and how far its archive lags.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "base/metrics.h"
#include "metadata/store_marker.h"
#include "postgres/wal_test_support.h"
#include "tests/simulation/small_cluster_fixture.h"

namespace pagestore::simulation {
namespace {

class SlowDatabaseTest : public SmallClusterFixture {
 protected:
  struct Source {
    std::shared_ptr<Database> database;
    std::unique_ptr<Writer> writer;
    postgres::WalWriter wal{postgres::make_initial_cursor()};
    BlockNumber block_count = 0;
  };

  // Hours of simulated time are otherwise mostly pings.
  SlowDatabaseTest() {
    options.controller.ping_interval = 800ms;
    options.controller.suspicion_timeout = 3s;
  }

  Source& create_source(const std::string& name, uint32_t shard_count) {
    Source& source = sources.emplace_back();
    const CreateDatabaseRequest request{
        .name = name, .shard_count = shard_count, .stripe_size_pages = 1};
    source.database = simulator.run_task(client->create_database(request)).value();
    source.writer = simulator.run_task(source.database->open_writer()).value();
    EXPECT_TRUE(simulator.run_task(source.writer->append(ImportEnd{source.wal.get_cursor()})));
    return source;
  }

  // Appends one entry with a row of 1 KB on each of row_count new pages.
  void append_rows(Source& source, int row_count) {
    const Lsn start_lsn = source.wal.get_cursor().end_lsn;
    for (int index = 0; index < row_count; ++index) {
      append_record(source.wal, postgres::test_support::make_insert(source.block_count++, 1,
                                                                    std::string(950, 'r')));
    }
    ASSERT_TRUE(
        simulator.run_task(source.writer->append(WalChunk{start_lsn, source.wal.take_chunk()})));
  }

  std::vector<std::string> list_archive(const Source& source) {
    const std::string prefix =
        fmt::format("databases/{}/log/", source.database->get_route().database_id);
    std::vector<std::string> names;
    for (const auto& [name, content] : object_store.objects) {
      if (name.starts_with(prefix)) names.push_back(name);
    }
    return names;
  }

  bool is_fully_archived(const Source& source) {
    const std::string suffix = fmt::format("-{:016x}", source.wal.get_cursor().end_lsn.value);
    return std::ranges::any_of(list_archive(source),
                               [&](const std::string& name) { return name.ends_with(suffix); });
  }

  uint64_t count_markers() {
    const KeyValue& entry = simulator.get_metadata_store_state().entries.at(kStoreMarkerKey);
    return decode_record<StoreMarker>(entry)->record.sequence;
  }

  uint64_t count_worker_markers() {
    std::map<std::string, uint64_t> last_sequences;
    for (const auto& [name, content] : object_store.objects) {
      if (!name.starts_with("metadata/worker-markers/")) continue;
      const size_t index = name.rfind('/') + 1;
      last_sequences[name.substr(0, index)] = std::stoull(name.substr(index), nullptr, 16);
    }
    uint64_t marker_count = 0;
    for (const auto& [prefix, sequence] : last_sequences) marker_count += sequence;
    return marker_count;
  }

  static double get_lag_seconds() {
    return get_gauge("log_archive_lag_seconds", "", {{"worker", "0"}}).Value();
  }

  ObjectStoreState& object_store = simulator.get_object_store_state();
  std::list<Source> sources;
};

TEST_F(SlowDatabaseTest, HourAtThreeKilobytesPerSecondCostsFewRequests) {
  start_cluster();
  wait_for_registrations();
  Source& source = create_source("slow", 8);
  // Each shard's claim of a writer term takes a listing and a GET, which do not recur.
  const uint64_t first_call_count = object_store.call_count + 16;
  const uint64_t first_write_count = object_store.write_or_list_count + 8;
  const uint64_t first_marker_count = count_markers();
  const uint64_t first_worker_marker_count = count_worker_markers();
  std::set<std::string> pointer_copies;
  for (int second = 0; second < 3600; ++second) {
    append_rows(source, 3);
    simulator.run_for(1s);
    for (const auto& [name, content] : object_store.objects) {
      if (name.ends_with(".pointer")) pointer_copies.insert(name);
    }
  }
  // All databases of a worker share its markers. One of the cluster takes a listing, five GETs, a
  // PUT and a DELETE. One of a worker takes two GETs, a PUT and a DELETE.
  const uint64_t marker_count = count_markers() - first_marker_count;
  const uint64_t worker_marker_count = count_worker_markers() - first_worker_marker_count;
  const uint64_t call_count =
      object_store.call_count - first_call_count - 8 * marker_count - 4 * worker_marker_count;
  const uint64_t write_count =
      object_store.write_or_list_count - first_write_count - 2 * marker_count - worker_marker_count;
  fmt::print("call_count={} write_or_list_count={} marker_count={} worker_marker_count={}\n",
             call_count, write_count, marker_count, worker_marker_count);
  EXPECT_LT(worker_marker_count, 45);
  // A copy takes a PUT, a DELETE and the checks of the store around them.
  EXPECT_LT(call_count - 5 * pointer_copies.size(), 250);
  EXPECT_LT(write_count - pointer_copies.size(), 70);
  EXPECT_LE(pointer_copies.size(), 16);
  EXPECT_LT(marker_count, 32);
  // An open bug: journal/bugs/bug-marker-requests-grow-with-workers.md.
  const uint64_t total_call_count = object_store.call_count - first_call_count;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(total_call_count, 250), "total_call_count");
}

TEST_F(SlowDatabaseTest, RecordIsArchivedWithinTheDelayAndAnOutageShowsAsLag) {
  start_cluster();
  Source& source = create_source("slow", 1);
  append_rows(source, 1);
  simulator.run_for(2min);
  EXPECT_NEAR(get_lag_seconds(), 120, 10);
  simulator.run_for(3min);
  EXPECT_TRUE(is_fully_archived(source));
  EXPECT_EQ(get_lag_seconds(), 0);

  object_store.faults.is_unavailable = true;
  append_rows(source, 1);
  simulator.run_for(400s);
  EXPECT_NEAR(get_lag_seconds(), 400, 10);
  object_store.faults.is_unavailable = false;
  simulator.run_for(15s);
  EXPECT_TRUE(is_fully_archived(source));
  EXPECT_EQ(get_lag_seconds(), 0);
}

TEST_F(SlowDatabaseTest, FollowersArchiveWithoutLeaderAndController) {
  start_cluster();
  Source& source = create_source("slow", 1);
  append_rows(source, 1);
  simulator.run_for(1s);
  for (SimulatedServer& server : servers) {
    const std::string& name = server.get_node().get_name();
    if (name == "controller" || name == source.database->get_route().log.leader_name) {
      server.crash(CrashKind::kProcessKill);
    }
  }
  simulator.run_for(299s);
  EXPECT_TRUE(is_fully_archived(source));
}

TEST_F(SlowDatabaseTest, BusyLogInTheSameJournalDoesNotForceSmallArchiveObjects) {
  options.log.segment_bytes = 256 * kKiB;
  options.log.retained_journal_bytes = kMiB;
  start_cluster();
  Source& slow = create_source("slow", 1);
  Source& busy = create_source("busy", 1);
  for (int step = 0; step < 100; ++step) {
    append_rows(slow, 3);
    append_rows(busy, 100);
    simulator.run_for(100ms);
  }
  EXPECT_GE(list_archive(busy).size(), 4);
  EXPECT_EQ(list_archive(slow).size(), 0);
}

// Each log is scattered over the journal, whose disk needs many seconds for all of them.
TEST_F(SlowDatabaseTest, RestartOfShardServerFailsNoReadAlthoughItsCatchUpIsQueued) {
  options.log.cache_bytes = 64 * kKiB;
  SimulatedServer& shard_server = start_cluster();
  for (int index = 0; index < 40; ++index) create_source(fmt::format("slow{}", index), 1);
  for (int round = 0; round < 40; ++round) {
    for (Source& source : sources) append_rows(source, 1);
  }
  for (SimulatedServer& server : servers) {
    if (server.get_role() == NodeRole::kLogServer) {
      server.get_node().get_disk().get_faults() = {.min_latency = 1500ms, .max_latency = 1500ms};
    }
  }
  shard_server.crash(CrashKind::kProcessKill);
  shard_server.start();
  simulator.run_for(1s);

  const TimePoint start_time = simulator.get_time();
  Source& source = sources.back();
  const auto size = simulator.run_task(source.database->get_size(
      {postgres::test_support::kRelation, Fork::kMain}, source.wal.get_cursor().end_lsn));
  ASSERT_TRUE(size) << to_string(size.error());
  EXPECT_EQ(size->block_count, source.block_count);
  EXPECT_GT(simulator.get_time() - start_time, 6s);
}

}  // namespace
}  // namespace pagestore::simulation
