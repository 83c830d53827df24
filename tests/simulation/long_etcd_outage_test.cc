// An outage of etcd alone, during which a shard server ingests several times its disk.
#include <gtest/gtest.h>

#include "postgres/wal_test_support.h"
#include "tests/simulation/small_cluster_fixture.h"

namespace pagestore::simulation {
namespace {

constexpr BlockNumber kBlockCount = 8;
constexpr uint64_t kDiskBytes = 16 * kMiB;

// The parameter is the number of appends before the outage. After one, no shard has a writer term.
class LongEtcdOutageTest : public SmallClusterFixture, public testing::WithParamInterface<int> {
 protected:
  struct Version {
    Lsn lsn;
    Bytes page;
  };

  LongEtcdOutageTest() {
    options.shard.storage.write_buffer_bytes = kMiB;
    options.shard.storage.flush_threshold_bytes = 256 * kKiB;
    options.shard.storage.target_file_bytes = 512 * kKiB;
    options.shard.storage.scan_fetch_bytes = 512 * kKiB;
    options.shard.storage.disk_cache_bytes = kDiskBytes / 10 * 8;
    options.shard.storage.max_unpublished_bytes = kDiskBytes / 20 * 9;
    start_cluster().get_node().get_disk().get_faults().capacity_bytes = kDiskBytes;
    database = simulator
                   .run_task(client->create_database(
                       {.name = "a", .shard_count = 2, .stripe_size_pages = 1}))
                   .value();
    writer = simulator.run_task(database->open_writer()).value();
    EXPECT_TRUE(simulator.run_task(writer->append(ImportEnd{wal_writer.get_cursor()})));
  }

  Task<Result<Bytes>> read_first_page(Lsn lsn) {
    CO_ASSIGN_OR_RETURN(
        const PageData page,
        co_await database->get_page({postgres::test_support::kRelation, Fork::kMain, 0}, lsn));
    co_return Bytes(ByteSpan(page.bytes));
  }

  Task<Status> append_and_read(size_t append_count) {
    std::string row(4000, 0);
    for (size_t index = 0; index < append_count; ++index) {
      const Lsn start_lsn = wal_writer.get_cursor().end_lsn;
      for (BlockNumber block = kBlockCount; block-- > 0;) {
        for (char& character : row) character = static_cast<char>(runtime.get_random());
        append_record(wal_writer, postgres::test_support::make_insert(block, 1, row));
      }
      CO_ASSIGN_OR_RETURN(const Lsn lsn,
                          co_await writer->append(WalChunk{start_lsn, wal_writer.take_chunk()}));
      CO_ASSIGN_OR_RETURN(Bytes page, co_await read_first_page(lsn));
      EXPECT_NE(std::string(page.begin(), page.end()).find(row), std::string::npos);
      versions.push_back({lsn, std::move(page)});
      co_await sleep_for(runtime, 100ms);
    }
    co_return {};
  }

  void expect_earlier_versions() {
    for (size_t index = 0; index < versions.size(); index += 50) {
      const Result<Bytes> page = simulator.run_task(read_first_page(versions[index].lsn));
      ASSERT_TRUE(page) << to_string(page.error());
      EXPECT_TRUE(std::ranges::equal(*page, versions[index].page)) << "index=" << index;
    }
  }

  postgres::WalWriter wal_writer{postgres::make_initial_cursor()};
  std::unique_ptr<Database> database;
  std::unique_ptr<Writer> writer;
  std::vector<Version> versions;
};

TEST_P(LongEtcdOutageTest, ReadsContinueAndLayersArePublishedAfterwards) {
  ASSERT_TRUE(simulator.run_task(append_and_read(GetParam())));
  simulator.get_metadata_store_state().faults.is_unavailable = true;
  const Status status = simulator.run_task(append_and_read(3 * kDiskBytes / (kBlockCount * 4000)));
  ASSERT_TRUE(status) << "append_count=" << versions.size() << ": " << to_string(status.error());
  expect_earlier_versions();

  simulator.get_metadata_store_state().faults.is_unavailable = false;
  ASSERT_TRUE(simulator.run_task(append_and_read(400)));
  const Lsn outage_end_lsn = versions[versions.size() - 400].lsn;
  for (const ShardPlacement& shard : std::vector(database->get_route().shards)) {
    const GetShardStatusRequest request{database->get_route().database_id, shard.shard_id};
    const ShardStatus shard_status =
        simulator.run_task(endpoint->call(servers.back().get_address(), request, 1s)).value();
    EXPECT_GE(shard_status.manifest.position.lsn, outage_end_lsn);
  }
  servers.back().crash(CrashKind::kPowerLoss);
  servers.back().start();
  expect_earlier_versions();
}

INSTANTIATE_TEST_SUITE_P(, LongEtcdOutageTest, testing::Values(1, 100));

}  // namespace
}  // namespace pagestore::simulation
