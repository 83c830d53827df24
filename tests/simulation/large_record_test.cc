// Records and chunks that exceed one append or one stream frame.
#include <gmock/gmock.h>

#include "postgres/abridged_chunk.h"
#include "postgres/state/state_keys.h"
#include "postgres/wal_test_support.h"
#include "router/router.h"
#include "tests/simulation/small_cluster_fixture.h"

namespace pagestore::simulation {
namespace {

using namespace postgres::test_support;

constexpr PageKey kRowKey{kRelation, Fork::kMain, 0};

struct TestDatabase {
  WalChunk make_chunk(const TestRecord& record) {
    const Lsn start_lsn = wal.get_cursor().end_lsn;
    append_record(wal, record);
    return {start_lsn, wal.take_chunk()};
  }

  std::unique_ptr<Database> database;
  std::unique_ptr<Writer> writer;
  postgres::WalWriter wal;
};

TestRecord make_images(size_t main_data_size) {
  TestRecord record{postgres::kXlogId, postgres::kXlogImage,
                    make_message(main_data_size).main_data};
  const Page page{};
  for (uint8_t id = 0; id < 32; ++id) {
    auto& block = record.blocks.emplace_back(make_block(id, id));
    block.reference.image = postgres::make_block_image(page, false, block.image);
    block.image = Bytes(ByteSpan(page));
  }
  return record;
}

class LargeRecordTest : public SmallClusterFixture {
 protected:
  template <typename T>
  static Task<T> await_future(Future<T> future) {
    co_return co_await future;
  }
  Result<Lsn> wait_for_append(Future<Result<Lsn>> future) {
    return simulator.run_task(await_future(std::move(future)));
  }

  TestDatabase& create_database(uint32_t shard_count = 2) {
    TestDatabase& test = databases.emplace_back();
    const std::string name = fmt::format("db{}", databases.size());
    test.database =
        simulator.run_task(client->create_database({.name = name, .shard_count = shard_count}))
            .value();
    test.writer = simulator.run_task(test.database->open_writer()).value();
    append(test, make_insert(0, 1, "row")).value();
    return test;
  }
  Result<Lsn> append(TestDatabase& test, const TestRecord& record) {
    return wait_for_append(test.writer->append(test.make_chunk(record)));
  }
  bool has_page(TestDatabase& test, const PageKey& key) {
    const Lsn lsn = test.wal.get_cursor().end_lsn;
    return simulator.run_task(test.database->get_page(key, lsn)).value().is_present;
  }
  // The record of make_prepare(byte_count) is stored behind its 8-byte size.
  void expect_prepared_file(TestDatabase& test, size_t byte_count) {
    const PageKey key{postgres::make_state_relation(postgres::StateKind::kPreparedTransaction,
                                                    kTransactionNumber),
                      Fork::kMain, static_cast<BlockNumber>(byte_count / kPageSize - 1)};
    const auto page =
        simulator.run_task(test.database->get_page(key, test.wal.get_cursor().end_lsn));
    ASSERT_TRUE(page) << to_string(page.error());
    EXPECT_EQ(page->bytes.data()[8], key.block * kPageSize % 251 + 1);
  }
  SimulatedServer& get_leader(const TestDatabase& test) {
    const Address address = test.database->get_route().find_log_leader()->location.address;
    return *std::ranges::find(servers, address, &SimulatedServer::get_address);
  }
  // Sends the first part_count MiB of chunk as the first append of a new writer.
  uint64_t stage_parts(TestDatabase& test, const WalChunk& chunk, size_t part_count) {
    const DatabaseId id = test.database->get_route().database_id;
    const Address leader = get_leader(test).get_address();
    const uint64_t epoch =
        simulator.run_task(endpoint->call(leader, OpenWriterRequest{id}, 5s)).value().writer_epoch;
    for (size_t offset = 0; offset < part_count * kMiB; offset += kMiB) {
      const AppendPartRequest request{
          id, 0, epoch, 1, {offset}, {chunk.start_lsn, chunk.bytes.get_slice(offset, kMiB)}};
      EXPECT_EQ(simulator.run_task(endpoint->call(leader, request, 5s)).value().end_lsn,
                chunk.start_lsn);
    }
    return epoch;
  }

  SimulatedServer& shard_server = start_cluster();
  std::list<TestDatabase> databases;
};

TEST_F(LargeRecordTest, MainDataIsNotCopiedForEachBlock) {
  TestDatabase& test = create_database(1);
  ASSERT_TRUE(append(test, make_images(11 * kMiB)));
  EXPECT_TRUE(has_page(test, {kRelation, Fork::kMain, 31}));
}

TEST_F(LargeRecordTest, ChunkThatExpandsTooMuchIsRefused) {
  TestDatabase& test = create_database(1);
  const Lsn start_lsn = test.wal.get_cursor().end_lsn;
  for (int index = 0; index < 20; ++index) append_record(test.wal, make_images(256 * kKiB));
  const auto result =
      wait_for_append(test.writer->append(WalChunk{start_lsn, test.wal.take_chunk()}));
  EXPECT_THAT(result.error().message, testing::HasSubstr("expands to change_bytes"));
}

TEST_F(LargeRecordTest, PiecesAboveTheFrameLimitAreDelivered) {
  TestDatabase& test = create_database(1);
  ASSERT_TRUE(append(test, make_prepare(kMaxFramePayloadBytes + kMiB)));
  expect_prepared_file(test, kMaxFramePayloadBytes + kMiB);
}

TEST_F(LargeRecordTest, DropsThatOverflowTheLiveCursorReachEveryShard) {
  TestDatabase& test = create_database(16);
  ASSERT_TRUE(has_page(test, kRowKey));
  ASSERT_TRUE(append(test, make_large_commit({.relations = 130'000})));
  EXPECT_FALSE(has_page(test, kRowKey));
  ASSERT_TRUE(append(test, make_insert(0, 1, "row")));
  EXPECT_TRUE(has_page(test, kRowKey));
}

TEST_F(LargeRecordTest, DropsThatAreIngestedOnTheThreadPoolDoNotEndTheStream) {
  TestDatabase& test = create_database();
  const Lsn previous_lsn = test.wal.get_cursor().end_lsn;
  ASSERT_TRUE(append(test, make_large_commit({.relations = 140'000})));
  EXPECT_FALSE(has_page(test, kRowKey));
  ASSERT_TRUE(append(test, make_insert(0, 1, "row")));
  EXPECT_TRUE(has_page(test, kRowKey));
  EXPECT_TRUE(simulator.run_task(test.database->get_page(kRowKey, previous_lsn))->is_present);
}

TEST(LargeRecordRouterTest, BarriersForManyTargetsAreBounded) {
  TestDatabase test;
  const LogEntry entry{
      .start_cursor = test.wal.get_cursor(),
      .body = AppendEntry{.content = test.make_chunk(make_large_commit({.relations = 130'000}))}};
  Router router(kDefaultStripeSizePages);
  router.set_targets(std::vector(16, HashRange{0, UINT32_MAX}));
  EXPECT_EQ(router.add_entry(entry).error().code, ErrorCode::kOverloaded);
}

TEST_F(LargeRecordTest, AppendSurvivesTheLossOfTheLeaderAtAnyPart) {
  TestDatabase& test = create_database();
  for (const Duration delay : {1ms, 10ms, 30ms, 100ms}) {
    auto first = test.writer->append(test.make_chunk(make_message(40 * kMiB)));
    auto second = test.writer->append(test.make_chunk(make_insert(delay / 1ms, 1, "row")));
    simulator.run_for(delay);
    SimulatedServer& leader = get_leader(test);
    leader.crash(CrashKind::kProcessKill);
    ASSERT_TRUE(wait_for_append(std::move(first)));
    ASSERT_TRUE(wait_for_append(std::move(second)));
    leader.start();
    simulator.run_for(3s);
    EXPECT_TRUE(has_page(test, {kRelation, Fork::kMain, static_cast<BlockNumber>(delay / 1ms)}));
  }
}

TEST_F(LargeRecordTest, NewWriterContinuesBeforeAPartialRecord) {
  TestDatabase& test = create_database();
  const postgres::WalCursor cursor = test.wal.get_cursor();
  stage_parts(test, test.make_chunk(make_large_commit({0, 1, 0, 2'000'000})), 20);
  test.writer = simulator.run_task(test.database->open_writer()).value();
  EXPECT_EQ(test.writer->get_initial_cursor(), cursor);
  test.wal = postgres::WalWriter(cursor);
  ASSERT_TRUE(append(test, make_message(20 * kMiB)));
  EXPECT_TRUE(has_page(test, kRowKey));
}

TEST_F(LargeRecordTest, CorruptPartAndForgedAbridgedChunkAreRefused) {
  TestDatabase& test = create_database();
  const postgres::WalCursor cursor = test.wal.get_cursor();
  const WalChunk chunk = test.make_chunk(make_message(20 * kMiB));
  Bytes corrupt(chunk.bytes);
  corrupt[10 * kMiB] ^= 1;
  postgres::ChunkAbridger abridger(cursor);
  ASSERT_TRUE(abridger.append_part(chunk.bytes));
  for (const Buffer& bytes : {Buffer(std::move(corrupt)), abridger.finish_chunk().value()}) {
    EXPECT_EQ(wait_for_append(test.writer->append(WalChunk{chunk.start_lsn, bytes})).error().code,
              ErrorCode::kInvalidWal);
    test.writer = simulator.run_task(test.database->open_writer()).value();
    EXPECT_EQ(test.writer->get_initial_cursor(), cursor);
  }
}

TEST_F(LargeRecordTest, WorkerStagesOneRecordWithLargeEffectsAtATime) {
  TestDatabase& abandoned = create_database();
  TestDatabase* waiting = &create_database();
  while (&get_leader(*waiting) != &get_leader(abandoned)) waiting = &create_database();
  const TestRecord record = make_prepare(24 * kMiB);
  stage_parts(abandoned, abandoned.make_chunk(record), 20);
  const TimePoint start_time = simulator.get_time();
  ASSERT_TRUE(append(*waiting, make_message(24 * kMiB)));
  EXPECT_LT(simulator.get_time() - start_time, 5s);
  ASSERT_TRUE(append(*waiting, record));
  EXPECT_GE(simulator.get_time() - start_time, 9s);  // The abandoned chunk expires after 10 s.
  expect_prepared_file(*waiting, 24 * kMiB);

  shard_server.crash(CrashKind::kProcessKill);
  shard_server.start();
  expect_prepared_file(*waiting, 24 * kMiB);
}

}  // namespace
}  // namespace pagestore::simulation
