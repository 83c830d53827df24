// Cached and uncached reads of one shard while the object store is down.
#include "postgres/wal_test_support.h"
#include "shard/serving/read_admission.h"
#include "tests/simulation/small_cluster_fixture.h"

namespace pagestore::simulation {
namespace {

constexpr BlockNumber kBlockCount = 500;
constexpr BlockNumber kCachedBlock = 0;
constexpr Duration kOutageDuration = 20s;

class UncachedReadTest : public SmallClusterFixture {
 protected:
  UncachedReadTest() {
    StorageOptions& storage = options.shard.storage;
    storage.layer_compression = Compression::kNone;
    storage.flush_threshold_bytes = kMiB;
    storage.disk_cache_bytes = storage.fetch_chunk_bytes = storage.scan_fetch_bytes = 4 * kKiB;
  }

  Task<Status> write_pages() {
    CO_ASSIGN_OR_RETURN(database,
                        co_await client->create_database({.name = "a", .shard_count = 1}));
    CO_ASSIGN_OR_RETURN(const std::unique_ptr<Writer> writer, co_await database->open_writer());
    postgres::WalWriter wal_writer{postgres::make_initial_cursor()};
    CO_ASSIGN_OR_RETURN(lsn, co_await writer->append(ImportEnd{wal_writer.get_cursor()}));
    const std::string row(4000, 'x');
    for (BlockNumber block = 0; block < kBlockCount; ++block) {
      append_record(wal_writer, postgres::test_support::make_insert(block, 1, row));
    }
    CO_ASSIGN_OR_RETURN(lsn, co_await writer->append(WalChunk{lsn, wal_writer.take_chunk()}));
    co_return {};
  }

  Task<> expect_page_within(BlockNumber block, Duration max_duration) {
    const TimePoint start_time = runtime.get_time();
    const auto page =
        co_await database->get_page({postgres::test_support::kRelation, Fork::kMain, block}, lsn);
    failed_count += !page || !page->is_present;
    late_count += runtime.get_time() - start_time > max_duration;
  }

  void start_with_one_cached_page() {
    SimulatedServer& server = start_cluster();
    simulator.run_for(2s);
    ASSERT_TRUE(simulator.run_task(write_pages()));
    simulator.run_task(expect_page_within(kCachedBlock, 5s));
    simulator.run_for(5s);
    server.crash(CrashKind::kProcessKill);
    server.get_node().get_disk().wipe();
    server.start();
    simulator.run_task(expect_page_within(kCachedBlock, 5s));
  }

  void expect_only_uncached_reads_wait() {
    start_with_one_cached_page();
    ServiceFaults& faults = simulator.get_object_store_state().faults;
    faults = {.is_unavailable = true, .failure_delay = 10s};
    TaskGroup reads;
    BlockNumber read_count = 0;
    for (Duration elapsed{}; elapsed < kOutageDuration; elapsed += 10ms) {
      reads.spawn(expect_page_within(1 + read_count++ % (kBlockCount - 1), 30s));
      // Until then the server cannot tell an outage from an overload.
      if (elapsed > 5s) reads.spawn(expect_page_within(kCachedBlock, 10ms));
      faults.failure_delay = std::min<Duration>(10s, kOutageDuration - elapsed);
      simulator.run_for(10ms);
    }
    EXPECT_GT(reads.get_task_count(), read_count * 9 / 10);
    faults.is_unavailable = false;
    ASSERT_TRUE(simulator.run_until([&] { return reads.get_task_count() == 0; }));
    EXPECT_EQ(failed_count, 0);
    EXPECT_EQ(late_count, 0);
  }

  std::unique_ptr<Database> database;
  Lsn lsn;
  size_t failed_count = 0;
  size_t late_count = 0;
};

TEST_F(UncachedReadTest, ReadsAboveTheFetchLimitOutlastOutageAndDelayNoCachedRead) {
  options.shard.storage.max_fetch_count = 16;
  expect_only_uncached_reads_wait();
}

TEST_F(UncachedReadTest, ReadsAboveTheRunningLimitOutlastOutageAndDelayNoCachedRead) {
  options.shard.storage.read_buffer_bytes = 64 * ReadAdmission::kRunningReadBytes;
  expect_only_uncached_reads_wait();
}

TEST_F(UncachedReadTest, ListOfForksOutlastsTimeoutsOfTheObjectStore) {
  start_with_one_cached_page();
  ServiceFaults& faults = simulator.get_object_store_state().faults;
  faults = {.ambiguous_failure_probability = 1, .failure_delay = 10s};
  Timer outage_timer(runtime);
  outage_timer.start(15s, [&] { faults = {}; });
  const auto fork_ids = simulator.run_task(database->list_forks(lsn));
  ASSERT_TRUE(fork_ids) << to_string(fork_ids.error());
  EXPECT_FALSE(fork_ids->empty());
  EXPECT_EQ(faults.ambiguous_failure_probability, 0);
}

}  // namespace
}  // namespace pagestore::simulation
