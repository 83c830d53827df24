// ShardStore::ingest_large_batch.
#include "storage/testing/store_fixture.h"

namespace pagestore::storage::testing {
namespace {

// The store has not ingested the log's last entry, which drops the relation of make_key and many
// others, and then writes block 1.
class LargeBatchTest : public StoreFixture {
 protected:
  LargeBatchTest() {
    write_pages(2, 2);
    from = cluster.log.get_position();
    constexpr uint32_t kDropCount = 140'000;
    std::vector<OwnedPiece> entry;
    entry.reserve(kDropCount + 1);
    for (uint32_t index = 0; index < kDropCount; ++index) {
      entry.push_back(
          {PieceKind::kDropRelation, {{kDirectory, kForkId.relation.relation_number + index}}});
    }
    entry.push_back(make_base(make_key(1), 1));
    cluster.log.append_entry(std::move(entry), 1);
    to = cluster.log.get_position();
    pieces = primary.route_entry(to.index);
  }

  TestReplica& primary = cluster.add_primary();
  LogPosition from;
  LogPosition to;
  Buffer pieces;
};

TEST_F(LargeBatchTest, IsRefusedOnTheEventLoopAndIngestedOnTheThreadPool) {
  const Status status = primary.store->ingest(to, pieces);
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().code, ErrorCode::kOverloaded);
  EXPECT_EQ(primary.store->get_position(), from);
  ASSERT_TRUE(cluster.simulator.run_task(primary.store->ingest_large_batch(from, to, pieces)));
  for (int round = 0; round < 2; ++round) {
    EXPECT_TRUE(read(primary, make_key(0), from.lsn)->page);
    EXPECT_FALSE(read(primary, make_key(0), to.lsn)->page);
    EXPECT_TRUE(read(primary, make_key(1), to.lsn)->page);
    EXPECT_EQ(flush(primary).position, to);
    restart(primary);
  }
}

TEST_F(LargeBatchTest, ChangesNothingIfMalformedOrIfThePositionMovesMeanwhile) {
  ShardStore& store = *primary.store;
  const Buffer truncated = pieces.get_slice(0, pieces.size() - 1);
  EXPECT_EQ(cluster.simulator.run_task(store.ingest_large_batch(from, to, truncated)).error().code,
            ErrorCode::kCorruption);
  EXPECT_EQ(store.get_position(), from);
  TaskGroup tasks;
  auto result =
      start_task(primary.node.get_runtime(), tasks, store.ingest_large_batch(from, to, pieces));
  ASSERT_TRUE(store.ingest(to, {}));
  EXPECT_EQ(cluster.simulator.run_task(std::move(result)).error().code, ErrorCode::kConflict);
  EXPECT_TRUE(try_read(primary, make_key(0), to.lsn).value()->page);
}

}  // namespace
}  // namespace pagestore::storage::testing
