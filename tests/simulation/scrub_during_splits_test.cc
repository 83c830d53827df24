// A scrub covers the data from before its start, however fast shards split.
#include "client/cluster_scrub.h"
#include "runtime/concurrency.h"
#include "tests/simulation/failed_page_fixture.h"

namespace pagestore::simulation {
namespace {

class ScrubDuringSplitsTest : public FailedPageFixture {
 protected:
  ScrubDuringSplitsTest() {
    options.shard.storage.max_flush_age = 2s;
    options.shard.storage.log_bytes_per_aged_flush = 0;
    options.controller.collection_interval = 1s;
    start_cluster();
    wait_for_registrations();
  }

  // Each request of the pass to the object store takes request_duration.
  void start_scrub(Duration request_duration) {
    simulator.run_for(10s);
    const ScrubRequest request{.starts_pass = true,
                               .bytes_per_second = 64 * kKiB / (request_duration / 1s)};
    simulator.run_task(spawn_scrub(request));
    simulator.run_for(100ms);
  }

  void split_shard(ShardId shard_id) {
    ASSERT_TRUE(simulator.run_task(client->split_shard({.name = "a", .shard_id = shard_id})));
  }

  // Returns the shard server's report.
  ScrubReport finish_scrub() {
    while (!results) simulator.run_for(1s);
    ScrubReport shard_report;
    for (const auto& [worker, report] : results->value()) {
      EXPECT_EQ(report.value().error, "");
      if (worker.node_name == "shard") shard_report = *report;
    }
    results.reset();
    return shard_report;
  }

  std::optional<Result<std::vector<WorkerScrubResult>>> results;

 private:
  Task<> spawn_scrub(ScrubRequest request) {
    tasks_.spawn(
        store_result(scrub_cluster(runtime, *endpoint, *client, request), results, finished_));
    co_return;
  }

  Signal finished_{runtime};
  TaskGroup tasks_;
};

TEST_F(ScrubDuringSplitsTest, EndsAfterOnePassWhileSplitsAreFaster) {
  create_database();
  start_scrub(1s);
  uint32_t shard_number = 1;
  for (; !results && shard_number <= 100; ++shard_number) {
    split_shard(ShardId{shard_number});
    simulator.run_for(500ms);
  }
  EXPECT_LT(shard_number, 20);
  EXPECT_EQ(finish_scrub().finished_pass_count, 1);
}

TEST_F(ScrubDuringSplitsTest, RepairsTheDamageThatNewShardsHaveInherited) {
  create_database();
  start_scrub(4s);
  split_shard(ShardId{1});
  for (auto& [name, content] : simulator.get_object_store_state().objects) {
    if (name.ends_with(".layer")) content = Buffer::copy_from(Bytes(content.size()));
  }
  const ScrubReport report = finish_scrub();
  EXPECT_EQ(report.finished_pass_count, 2);
  ASSERT_FALSE(report.findings.empty());
  for (const Finding& finding : report.findings) EXPECT_NE(finding.repair_source, "");
  start_scrub(1s);
  EXPECT_EQ(finish_scrub().findings.size(), report.findings.size());
}

TEST_F(ScrubDuringSplitsTest, RepeatsThePassIfAShardIsRetiredBeforeItsTurn) {
  create_database({.retention_seconds = 0});
  split_shard(ShardId{1});
  insert_row();
  while (refresh_route().map.find_shard(ShardId{1}) != nullptr) simulator.run_for(1s);
  start_scrub(256s);
  split_shard(ShardId{3});
  insert_row();
  while (refresh_route().map.find_shard(ShardId{3}) != nullptr) simulator.run_for(1s);
  ASSERT_FALSE(results);
  EXPECT_EQ(finish_scrub().finished_pass_count, 2);
}

TEST_F(ScrubDuringSplitsTest, KeepsTheLocalCopiesOfOmittedShardsForTheirRepair) {
  database =
      simulator
          .run_task(client->create_database(
              {.name = "a", .shard_count = 2, .stripe_size_pages = 1, .retention_seconds = 0}))
          .value();
  const auto writer = simulator.run_task(database->open_writer()).value();
  postgres::WalWriter wal_writer;
  lsn = wal_writer.get_cursor().end_lsn;
  const auto append_pages = [&](BlockNumber first_block, BlockNumber end_block) {
    for (BlockNumber block = first_block; block < end_block; ++block) {
      append_record(wal_writer,
                    postgres::test_support::make_insert(block, 1, std::string(1000, 'x')));
    }
    lsn = simulator.run_task(writer->append(WalChunk{lsn, wal_writer.take_chunk()})).value();
  };
  append_pages(0, 100);
  simulator.run_for(10min);

  // The children close while the pass is at shard 1, so nothing references their cached files.
  start_scrub(256s);
  split_shard(ShardId{2});
  append_pages(100, 101);
  while (refresh_route().map.find_shard(ShardId{2}) != nullptr) simulator.run_for(1s);
  ASSERT_FALSE(results);
  for (auto& [name, content] : simulator.get_object_store_state().objects) {
    if (name.starts_with("databases/1/shards/2-") && name.ends_with(".layer")) {
      content = Buffer::copy_from(Bytes(content.size()));
    }
  }
  const ScrubReport report = finish_scrub();
  ASSERT_FALSE(report.findings.empty());
  for (const Finding& finding : report.findings) EXPECT_EQ(finding.repair_source, "local_copy");
}

}  // namespace
}  // namespace pagestore::simulation
