// The rates of the archive and of the controller on a store with S3's latency.
#include "base/metrics.h"
#include "runtime/concurrency.h"
#include "tests/simulation/s3_cluster_fixture.h"

namespace pagestore::simulation {
namespace {

class S3ClusterTest : public S3ClusterFixture {
 protected:
  // A disk also has the segments that wait for the store, and the spare ones.
  void expect_bounded_journal(Duration duration) {
    simulator.run_for(duration);
    for (SimulatedServer& server : servers) {
      if (server.get_role() != NodeRole::kLogServer) continue;
      EXPECT_LT(server.get_node().get_disk().get_used_bytes(),
                2 * options.log.retained_journal_bytes);
    }
  }
};

TEST_F(S3ClusterTest, JournalStopsGrowingUnderOneLogOf400MegabytesASecond) {
  scale_log_options();
  start_cluster();
  Source& source = create_source({.name = "busy", .shard_count = 1});
  tasks.spawn(append_rows(source, 16, 10ms));
  expect_bounded_journal(60s);  // 15 times its target size.
  EXPECT_GT(source.row_count, 60 * 1550);
}

TEST_F(S3ClusterTest, GigabyteOfLogTakesFewBilledRequests) {
  scale_log_options();
  start_cluster();
  Source& source = create_source({.name = "busy", .shard_count = 1});
  tasks.spawn(append_rows(source, 5, 10ms));  // 128 MB/s.
  simulator.run_for(15s);
  const uint64_t first_count = store.write_or_list_count;
  const BlockNumber first_row_count = source.row_count;
  simulator.run_for(15s);
  const double gigabytes = 1e-9 * kScaleDivisor * kRowBytes * (source.row_count - first_row_count);
  const double count_per_gigabyte = (store.write_or_list_count - first_count) / gigabytes;
  fmt::print("write_or_list_count_per_gigabyte={:.0f}\n", count_per_gigabyte);
  EXPECT_LT(count_per_gigabyte, 180);
}

TEST_F(S3ClusterTest, JournalStopsGrowingUnderManyLogs) {
  scale_log_options();
  start_cluster();
  for (int index = 0; index < 50; ++index) {
    create_source({.name = fmt::format("d{}", index), .shard_count = 1});
  }
  for (Source& source : sources) tasks.spawn(append_rows(source, 1, 128ms));  // 100 MB/s in all.
  expect_bounded_journal(60s);  // Four times its target size, without the padding.
}

TEST_F(S3ClusterTest, SlowTailsAreCopiedOnceInEachPassOfTheJournal) {
  scale_log_options();
  options.log.max_copied_tail_bytes = kMiB;
  options.log.retained_journal_bytes = kMiB;
  start_cluster();
  const Counter& written_bytes = get_counter("log_journal_written_bytes_total", "");
  tasks.spawn(append_rows(create_source({.name = "busy", .shard_count = 1}), 16, 100ms));
  simulator.run_for(10s);
  const auto measure_written_bytes = [&] {
    const double first_bytes = written_bytes.Value();
    simulator.run_for(20s);
    return written_bytes.Value() - first_bytes;
  };
  const double busy_bytes = measure_written_bytes();
  tasks.spawn(append_rows(create_source({.name = "slow", .shard_count = 1}), 1, 400ms));
  simulator.run_for(10s);
  const double ratio = measure_written_bytes() / busy_bytes;
  fmt::print("written_ratio={:.2f}\n", ratio);
  EXPECT_LT(ratio, 1.5);
}

TEST_F(S3ClusterTest, ConcurrentBranchesShareTheFlushesOfTheirParent) {
  start_cluster();
  Source& source = create_source({.name = "parent", .shard_count = 1});
  const DatabaseId parent_id = source.database->get_route().database_id;
  tasks.spawn(append_rows(source, 1, 50ms));
  simulator.run_for(2s);
  std::vector<Task<Result<std::unique_ptr<Database>>>> creations;
  while (creations.size() < 20) {
    creations.push_back(client->create_branch(
        {.name = fmt::format("b{}", creations.size()), .parent_id = parent_id}));
  }
  const TimePoint start_time = simulator.get_time();
  for (const auto& branch : simulator.run_task(wait_for_all(runtime, std::move(creations)))) {
    ASSERT_TRUE(branch) << to_string(branch.error());
  }
  fmt::print("duration_ms={}\n", (simulator.get_time() - start_time) / 1ms);
  EXPECT_LT(simulator.get_time() - start_time, 3s);
  const auto is_parent_manifest = [&](const auto& object) {
    return object.first.starts_with(fmt::format("databases/{}/", parent_id)) &&
           object.first.ends_with(".manifest");
  };
  EXPECT_LE(std::ranges::count_if(store.objects, is_parent_manifest), 3);
}

TEST_F(S3ClusterTest, CreationAndBranchTakeFewRoundTrips) {
  constexpr Duration kLatency = 35ms;
  store.s3_model->stall_probability = 0;
  store.faults.min_latency = store.faults.max_latency = kLatency;
  start_cluster();
  for (int number = 2; number <= 8; ++number) {
    add_server(fmt::format("shard{}", number).c_str(), NodeRole::kShardServer);
  }
  simulator.run_for(3s);
  Source& source = create_source({.name = "parent", .shard_count = 8, .stripe_size_pages = 1});
  tasks.spawn(append_rows(source, 8, 50ms));
  const auto count_round_trips = [&](Task<Result<std::unique_ptr<Database>>> creation) {
    simulator.run_for(5s);
    const TimePoint start_time = simulator.get_time();
    EXPECT_TRUE(simulator.run_task(std::move(creation)));
    fmt::print("duration_ms={}\n", (simulator.get_time() - start_time) / 1ms);
    return (simulator.get_time() - start_time) / kLatency;
  };
  EXPECT_LE(count_round_trips(client->create_database({.name = "a", .shard_count = 8})), 18);
  const DatabaseId parent_id = source.database->get_route().database_id;
  // A worker's first upload also checks the cluster's backup.
  EXPECT_LE(count_round_trips(client->create_branch({.name = "b", .parent_id = parent_id})), 50);
  EXPECT_LE(count_round_trips(client->create_branch({.name = "c", .parent_id = parent_id})), 40);
}

TEST_F(S3ClusterTest, ConcurrentCreationsShareTheirRequests) {
  constexpr size_t kDatabaseCount = 1000;
  start_cluster();
  create_source({.name = "first", .shard_count = 1});
  const uint64_t first_call_count = store.call_count;
  const TimePoint start_time = simulator.get_time();
  // NOLINTNEXTLINE(cppcoreguidelines-avoid-capturing-lambda-coroutines): outlives its tasks.
  const auto create = [&](size_t index) -> Task<Status> {
    CO_RETURN_IF_ERROR(
        co_await client->create_database({.name = fmt::format("d{}", index), .shard_count = 1}));
    co_return {};
  };
  ASSERT_TRUE(simulator.run_task(run_concurrently(runtime, kDatabaseCount, 500, create)));
  fmt::print("duration_ms={} call_count={}\n", (simulator.get_time() - start_time) / 1ms,
             store.call_count - first_call_count);
  EXPECT_LT(store.call_count - first_call_count, 8 * kDatabaseCount);
}

TEST_F(S3ClusterTest, IdleDatabasesDoNotDelayRetentionAfterATakeover) {
  options.controller.collection_interval = 1s;
  start_cluster();
  std::vector<Task<Result<std::unique_ptr<Database>>>> creations;
  while (creations.size() < 600) {
    creations.push_back(client->create_database(
        {.name = fmt::format("idle{}", creations.size()), .shard_count = 1}));
  }
  simulator.run_task(wait_for_all(runtime, std::move(creations)));
  Source& source = create_source({.name = "busy", .shard_count = 1, .retention_seconds = 0});
  tasks.spawn(append_rows(source, 1, 100ms));
  servers.front().crash(CrashKind::kProcessKill);
  servers.front().start();
  simulator.run_for(5s);
  const Lsn lsn = source.wal.get_cursor().end_lsn;
  const TimePoint start_time = simulator.get_time();
  ASSERT_TRUE(simulator.run_until([&] { return get_retention_lsn(source) >= lsn; }));
  fmt::print("duration_ms={}\n", (simulator.get_time() - start_time) / 1ms);
  EXPECT_LT(simulator.get_time() - start_time, 20s);
}

}  // namespace
}  // namespace pagestore::simulation
