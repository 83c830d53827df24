// A steady writer and reader on shard servers with small write buffers and warm replicas, while
// etcd or the object store is down.
#include <gtest/gtest.h>

#include "base/metrics.h"
#include "postgres/wal_test_support.h"
#include "tests/simulation/small_cluster_fixture.h"

namespace pagestore::simulation {
namespace {

constexpr BlockNumber kBlockCount = 8;
constexpr Duration kAppendInterval = 100ms;

enum class Service : uint8_t { kEtcd, kObjectStore };

class OutageTest : public SmallClusterFixture, public testing::WithParamInterface<Service> {
 protected:
  explicit OutageTest(size_t max_layer_count = StorageOptions().max_layer_count) {
    options.shard.storage.max_layer_count = max_layer_count;
    options.shard.storage.write_buffer_bytes = kMiB;
    options.shard.storage.flush_threshold_bytes = 256 * kKiB;
    options.log.segment_bytes = kMiB;
    options.log.retained_journal_bytes = 4 * kMiB;
    options.log.max_frame_bytes = 256 * kKiB;
    options.controller.warm_replica_reads_per_second = 5;
    options.controller.warm_replica_delay = 500ms;
    start_cluster("shard1");
    add_server("shard2", NodeRole::kShardServer);
    simulator.run_for(2s);
    database = simulator
                   .run_task(client->create_database(
                       {.name = "a", .shard_count = 4, .stripe_size_pages = 1}))
                   .value();
    writer = simulator.run_task(database->open_writer()).value();
    simulator.run_task(end_import());
  }

  Task<> end_import() { EXPECT_TRUE(co_await writer->append(ImportEnd{wal_writer.get_cursor()})); }

  Task<Status> append_and_read_each_page() {
    const Lsn start_lsn = wal_writer.get_cursor().end_lsn;
    const std::string row(4000, static_cast<char>(++append_count));
    for (BlockNumber block = 0; block < kBlockCount; ++block) {
      append_record(wal_writer, postgres::test_support::make_insert(block, 1, row));
    }
    CO_ASSIGN_OR_RETURN(const Lsn lsn,
                        co_await writer->append(WalChunk{start_lsn, wal_writer.take_chunk()}));
    for (BlockNumber block = 0; block < kBlockCount; ++block) {
      CO_ASSIGN_OR_RETURN(const auto page,
                          co_await database->get_page(
                              {postgres::test_support::kRelation, Fork::kMain, block}, lsn));
      EXPECT_TRUE(page.is_present);
      EXPECT_EQ(page.bytes.data()[kPageSize - 100], static_cast<uint8_t>(append_count));
    }
    co_return {};
  }

  void expect_prompt_calls(Duration duration) {
    for (const TimePoint end = simulator.get_time() + duration; simulator.get_time() < end;) {
      const TimePoint start_time = simulator.get_time();
      const Status status = simulator.run_task(append_and_read_each_page());
      ASSERT_TRUE(status) << to_string(status.error());
      ASSERT_LT((simulator.get_time() - start_time) / 1ms, 100) << "append_count=" << append_count;
      simulator.run_for(kAppendInterval);
    }
  }

  // The log of the outage is about 40 times a write buffer.
  void expect_prompt_calls_during_and_after_outage() {
    ServiceFaults& faults = GetParam() == Service::kEtcd
                                ? simulator.get_metadata_store_state().faults
                                : simulator.get_object_store_state().faults;
    faults.is_unavailable = true;
    expect_prompt_calls(2min);
    faults.is_unavailable = false;
    const Counter& publications = get_counter("storage_publications_total", "");
    const double initial_count = publications.Value();
    expect_prompt_calls(10s);
    EXPECT_GT(publications.Value(), initial_count + 8);
  }

  postgres::WalWriter wal_writer{postgres::make_initial_cursor()};
  size_t append_count = 0;
  std::unique_ptr<Database> database;
  std::unique_ptr<Writer> writer;
};

// The secondaries reach their limit on flushed layers.
class TailDroppingOutageTest : public OutageTest {
 protected:
  TailDroppingOutageTest() : OutageTest(/*max_layer_count=*/8) {}
};

TEST_P(OutageTest, WarmReplicasKeepTheirTails) {
  const Counter& dropped_tails = get_counter("storage_dropped_tails_total", "");
  const double initial_count = dropped_tails.Value();
  expect_prompt_calls(10s);
  expect_prompt_calls_during_and_after_outage();
  EXPECT_EQ(dropped_tails.Value(), initial_count);
}

TEST_P(TailDroppingOutageTest, WarmReplicasDelayNoAppendOrRead) {
  const Counter& dropped_tails = get_counter("storage_dropped_tails_total", "");
  const double initial_count = dropped_tails.Value();
  expect_prompt_calls(10s);
  EXPECT_EQ(dropped_tails.Value(), initial_count);
  expect_prompt_calls_during_and_after_outage();
  EXPECT_GT(dropped_tails.Value(), initial_count);
}

TEST_P(OutageTest, ShardsWithoutWriterTermsDelayNoAppendOrRead) {
  expect_prompt_calls(kAppendInterval);
  expect_prompt_calls_during_and_after_outage();
}

const auto kServices = testing::Values(Service::kEtcd, Service::kObjectStore);

std::string get_service_name(const testing::TestParamInfo<Service>& info) {
  return info.param == Service::kEtcd ? "Etcd" : "ObjectStore";
}

INSTANTIATE_TEST_SUITE_P(, OutageTest, kServices, get_service_name);
INSTANTIATE_TEST_SUITE_P(, TailDroppingOutageTest, kServices, get_service_name);

}  // namespace
}  // namespace pagestore::simulation
