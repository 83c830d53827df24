// Repairs of young layers and of manifests while retention passes copies and truncations. A second
// database with the same WAL, its whole history and no damage gives the expected values.
#include "base/metrics.h"
#include "client/cluster_scrub.h"
#include "postgres/wal_test_support.h"
#include "protocol/retention_messages.h"
#include "storage/format/manifest.h"
#include "tests/hooks/hooks.h"
#include "tests/simulation/corruption_injector.h"
#include "tests/simulation/metadata_loss.h"
#include "tests/simulation/small_cluster_fixture.h"

namespace pagestore::simulation {
namespace {

namespace records = postgres::test_support;

constexpr uint32_t kDirectoryCount = 3;
constexpr BlockNumber kBlockCount = 4;
constexpr Duration kRoundDuration = 10s;
constexpr uint64_t kRetentionSeconds = 40;

RelationId make_relation(uint32_t directory_index) {
  RelationId relation = records::kRelation;
  relation.directory.database_oid += directory_index % kDirectoryCount;
  return relation;
}

class RetentionRepairTest : public SmallClusterFixture, public testing::WithParamInterface<int> {
 protected:
  RetentionRepairTest() {
    options.shard.storage.max_flush_age = 2s;
    options.shard.storage.log_bytes_per_aged_flush = 0;
    options.shard.storage.barrier_reclaim_interval = 30s;
    options.shard.storage.compaction_fanout = 8;
    options.controller.collection_interval = 1s;
    shard_server_ = &start_cluster();
    for (const uint64_t seconds : {kRetentionSeconds, uint64_t{86400}}) {
      databases_.push_back(
          simulator
              .run_task(client->create_database({.name = fmt::format("retention{}", seconds),
                                                 .shard_count = 2,
                                                 .retention_seconds = seconds}))
              .value());
      writers_.push_back(simulator.run_task(databases_.back()->open_writer()).value());
    }
  }

  records::TestRecord make_random_record() {
    const uint32_t index = random_.draw_below(kDirectoryCount);
    const RelationId relation = make_relation(index);
    const BlockNumber block = random_.draw_below(kBlockCount);
    if (random_.draw_boolean(0.1)) {
      return records::make_directory_copy(relation.directory, make_relation(index + 1).directory);
    }
    if (random_.draw_boolean(0.1)) {
      records::TestRecord record = records::make_truncation(block);
      store(&record.main_data[sizeof(block)], relation);
      return record;
    }
    // A row of this size sets the page's FSM slot.
    auto record =
        records::make_insert(block, 1, std::string(random_.draw_between(6600, 8000), 'a'));
    record.blocks[0].reference.key.relation = relation;
    return record;
  }

  // Returns the LSN at which the round has started.
  Lsn run_round() {
    const Lsn start_lsn = wal_writer_.get_cursor().end_lsn;
    for (int count = 0; count < 4; ++count) append_record(wal_writer_, make_random_record());
    const WalChunk chunk{start_lsn, wal_writer_.take_chunk()};
    for (const auto& writer : writers_) CHECK(simulator.run_task(writer->append(chunk)));
    simulator.run_for(kRoundDuration);
    return start_lsn;
  }

  // Of each shard, removes the manifest, or the files of the layers that start at or above lsn.
  size_t remove_objects(Lsn lsn) {
    auto& objects = simulator.get_object_store_state().objects;
    const size_t object_count = objects.size();
    for (const std::string& name : find_referenced_objects(simulator).manifests) {
      if (storage::parse_database_id(name) != databases_[0]->get_route().database_id) continue;
      const storage::Manifest manifest = storage::decode_manifest(objects.at(name)).value();
      if (random_.draw_boolean(0.25)) {
        objects.erase(name);
        continue;
      }
      for (const storage::LayerInfo& layer : manifest.layers) {
        if (layer.start_lsn >= lsn) objects.erase(layer.get_name());
      }
    }
    return object_count - objects.size();
  }

  void expect_complete_repair() {
    const auto results =
        simulator.run_task(scrub_cluster(runtime, *endpoint, *client, {.starts_pass = true}));
    for (const auto& [worker, report] : results.value()) {
      for (const Finding& finding : report.value().findings) {
        EXPECT_NE(finding.repair_source, "") << finding.name << ": " << finding.cause;
      }
    }
  }

  void compare_fork(const ForkId& fork_id) {
    const Lsn lsn = wal_writer_.get_cursor().end_lsn;
    const auto size = simulator.run_task(databases_[0]->get_size(fork_id, lsn));
    ASSERT_TRUE(size) << to_string(size.error());
    EXPECT_EQ(*size, simulator.run_task(databases_[1]->get_size(fork_id, lsn)).value());
    for (BlockNumber block = 0; block < kBlockCount; ++block) {
      const PageKey key = make_page_key(fork_id, block);
      const auto page = simulator.run_task(databases_[0]->get_page(key, lsn));
      ASSERT_TRUE(page) << to_string(page.error());
      EXPECT_TRUE(page->bytes ==
                  simulator.run_task(databases_[1]->get_page(key, lsn)).value().bytes)
          << to_string(key);
    }
  }

  RandomSource random_{static_cast<uint64_t>(GetParam())};
  SimulatedServer* shard_server_ = nullptr;
  postgres::WalWriter wal_writer_;
  std::vector<std::shared_ptr<Database>> databases_;
  std::vector<std::unique_ptr<Writer>> writers_;
};

TEST_P(RetentionRepairTest, RepairsKeepEveryPageAndSize) {
  size_t removed_count = 0;
  for (int round = 0; round < 25 && !HasFailure(); ++round) {
    removed_count += remove_objects(run_round());
    shard_server_->crash(CrashKind::kProcessKill);
    shard_server_->get_node().get_disk().wipe();
    shard_server_->start();
    simulator.run_for(2s);
    expect_complete_repair();
    for (uint32_t index = 0; index < kDirectoryCount; ++index) {
      for (const Fork fork : {Fork::kMain, Fork::kFsm}) compare_fork({make_relation(index), fork});
    }
  }
  EXPECT_GT(removed_count, 20);
  const PageKey key{records::kRelation, Fork::kMain, 0};
  const Lsn first_lsn = postgres::WalWriter().get_cursor().end_lsn;
  EXPECT_EQ(simulator.run_task(databases_[0]->get_page(key, first_lsn + 200 * kKiB)).error().code,
            ErrorCode::kLsnTooOld);
}

// The shards can have prepared a target, or dropped history, that the backup does not know.
TEST_P(RetentionRepairTest, RecoveriesDuringRetentionKeepEveryPageAndSize) {
  std::vector<SimulatedServer*> all_servers;
  for (SimulatedServer& server : servers) all_servers.push_back(&server);
  SimulatedNode& host = simulator.add_node("operator");
  const DatabaseId id = databases_[0]->get_route().database_id;
  MetadataStore& store = host.get_metadata_store();
  const auto read_pointer = [&](uint32_t shard_number) {
    const std::string key = make_pointer_key(id, ShardId{shard_number});
    return simulator.run_task(load_record<PointerRecord>(store, key)).value().record.pointer;
  };
  for (int recovery = 0; recovery < 4 && !HasFailure(); ++recovery) {
    for (int round = 0; round < 6; ++round) run_round();
    const Lsn earlier_lsn = read_pointer(1).prepared_lsn;
    for (int poll = 0; read_pointer(1).prepared_lsn == earlier_lsn; ++poll) {
      ASSERT_LT(poll, 6000) << "retention has stopped";
      simulator.run_for(10ms);
    }
    for (SimulatedServer& server : servers) server.crash(CrashKind::kProcessKill);
    restore_metadata(simulator, {}, false);
    for (SimulatedServer& server : servers) server.start();
    ASSERT_TRUE(recover_metadata(simulator, host, all_servers));
    const auto loaded =
        simulator.run_task(load_record<DatabaseRecord>(store, make_database_key(id)));
    const RetentionRecord& retention = loaded.value().record.retention;
    EXPECT_LE(retention.lsn, earlier_lsn);
    EXPECT_GE(retention.target_lsn,
              std::max(read_pointer(1).prepared_lsn, read_pointer(2).prepared_lsn));
    ASSERT_TRUE(simulator.run_task(client->call_controller(
        ReleaseLeaseRequest{.database_id = id, .lsn = retention.lsn, .holder = "recovery"})));
    for (uint32_t index = 0; index < kDirectoryCount; ++index) {
      for (const Fork fork : {Fork::kMain, Fork::kFsm}) compare_fork({make_relation(index), fork});
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seed, RetentionRepairTest, testing::Range(1, 7));

class UndetectedOutageTest : public SmallClusterFixture {
 protected:
  UndetectedOutageTest() {
    options.shard.storage.max_flush_age = 2s;
    options.shard.storage.log_bytes_per_aged_flush = 0;
    options.shard.storage.scan_fetch_bytes = 1 * kKiB;  // Each page prolongs a read-back.
    options.log.max_archive_delay = 1s;
    shard_server_ = &start_cluster();
    database_ =
        simulator
            .run_task(client->create_database(
                {.name = "a", .shard_count = 2, .stripe_size_pages = 1, .retention_seconds = 30}))
            .value();
    writer_ = simulator.run_task(database_->open_writer()).value();
  }

  void append_pages(BlockNumber count) {
    const Lsn start_lsn = wal_writer_.get_cursor().end_lsn;
    for (BlockNumber index = 0; index < count; ++index) {
      std::string row(7000, 0);
      for (char& byte : row) byte = static_cast<char>(random_.draw_bits());
      append_record(wal_writer_, records::make_insert(block_count_++, 1, row));
    }
    CHECK(simulator.run_task(writer_->append(WalChunk{start_lsn, wal_writer_.take_chunk()})));
  }

  std::string get_scrub_errors() {
    const auto results =
        simulator.run_task(scrub_cluster(runtime, *endpoint, *client, {.starts_pass = true}));
    std::string errors;
    for (const auto& [worker, report] : results.value()) errors += report.value().error;
    return errors;
  }

  uint64_t get_first_log_index() {
    return simulator.run_task(database_->get_log_status()).value().first_index;
  }

  // Loses the first layers after a shard has read them back, while a fault delays the log's
  // release. set_fault(true) starts that fault, and set_fault(false) ends it.
  void check_repair_after_delayed_release(const std::function<void(bool)>& set_fault) {
    const ScopedTestHook hook("hold.storage.compaction");  // It would find the damage.
    const auto& read_back_bytes = get_counter("storage_read_back_bytes_total", "");
    const double initial_bytes = read_back_bytes.Value();
    append_pages(41);  // The shard with fewer pages finishes its read-back first.
    simulator.run_for(5s);
    ObjectStoreState& store = simulator.get_object_store_state();
    const auto first_objects = store.objects;
    append_pages(1);
    // The duplicates that the preparation of retention reads are smaller.
    ASSERT_TRUE(simulator.run_until(
        [&] { return read_back_bytes.Value() > initial_bytes + 100 * kKiB; }, 20min));
    set_fault(true);
    simulator.run_for(100s);
    ASSERT_EQ(get_first_log_index(), 1);
    std::erase_if(store.objects, [&](const auto& object) {
      return object.first.ends_with(".layer") && first_objects.contains(object.first);
    });
    set_fault(false);
    simulator.run_for(100s);
    ASSERT_GT(get_first_log_index(), 1);
    shard_server_->crash(CrashKind::kProcessKill);
    shard_server_->get_node().get_disk().wipe();
    shard_server_->start();
    for (BlockNumber block = 0; block < 41; ++block) {
      const auto page = simulator.run_task(database_->get_page(
          {records::kRelation, Fork::kMain, block}, wal_writer_.get_cursor().end_lsn));
      ASSERT_TRUE(page) << to_string(page.error());
    }
  }

  RandomSource random_{1};
  SimulatedServer* shard_server_ = nullptr;
  postgres::WalWriter wal_writer_;
  std::shared_ptr<Database> database_;
  std::unique_ptr<Writer> writer_;
  BlockNumber block_count_ = 0;
};

TEST_F(UndetectedOutageTest, ScrubFailsWithoutTheEntriesThatASilentStreamHasNotDelivered) {
  append_pages(4);
  simulator.run_for(1s);
  for (const char* name : {"log1", "log2", "log3"})
    simulator.get_network().partition("shard", name);
  append_pages(4);
  EXPECT_NE(get_scrub_errors().find("has not ingested"), std::string::npos);
  simulator.get_network().heal();
  EXPECT_EQ(get_scrub_errors(), "");
}

TEST_F(UndetectedOutageTest, ReleaseRepeatsItsReadBackAfterReadsHaveTimedOut) {
  ServiceFaults& faults = simulator.get_object_store_state().faults;
  faults.failure_delay = 30s;
  check_repair_after_delayed_release([&](bool is_active) { faults.is_unavailable = is_active; });
}

TEST_F(UndetectedOutageTest, ReleaseRepeatsItsReadBackAfterAPauseOfTheController) {
  auto& node = servers.front().get_node();
  check_repair_after_delayed_release(
      [&](bool is_active) { is_active ? node.pause() : node.resume(); });
}

TEST_F(UndetectedOutageTest, ReleaseRepeatsItsReadBackAfterASlowBackup) {
  std::optional<ScopedTestHook> hook;
  check_repair_after_delayed_release([&](bool is_active) {
    hook.reset();
    if (is_active) hook.emplace("hold.retention.backup");
  });
}

using CacheScrubTest = SmallClusterFixture;

TEST_F(CacheScrubTest, DeletesCachedFileOfShardThatHasLeft) {
  SimulatedServer& server = start_cluster();
  simulator.run_for(2s);
  server.crash(CrashKind::kProcessKill);
  const std::string directory = fmt::format("{}/worker-0/cache", SimulatedServer::kDataDirectory);
  const std::string path = directory + "/databases+1+shards+1-1-0.layer";
  Disk& disk = server.get_node().get_runtime().get_disk();
  ASSERT_TRUE(simulator.run_task(disk.create_directories(directory)));
  const auto file = simulator.run_task(disk.open(path, {.creates_file = true})).value();
  ASSERT_TRUE(simulator.run_task(file->write(0, {Buffer::copy_from(to_bytes("damaged"))})));
  server.start();
  simulator.run_for(2s);
  ASSERT_TRUE(server.get_node().get_disk().read_file(path));
  ASSERT_TRUE(
      simulator.run_task(scrub_cluster(runtime, *endpoint, *client, {.starts_pass = true})));
  simulator.run_for(1s);
  EXPECT_FALSE(server.get_node().get_disk().read_file(path));
}

}  // namespace
}  // namespace pagestore::simulation
