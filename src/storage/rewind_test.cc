// A store returns to an earlier position, and must not answer from the versions that remain.
#include "storage/testing/store_fixture.h"

namespace pagestore::storage::testing {
namespace {

constexpr BlockNumber kPageCount = 4;

// The standby is at the end of the log, with its manifest not loaded. etcd has an older pointer
// under a newer revision, as after `metadata recover`.
class RewindTest : public StoreFixture {
 protected:
  RewindTest() {
    TestReplica& primary = cluster.add_primary();
    write_pages(kPageCount, 2);
    older_pointer = flush(primary);
    write_pages(kPageCount, 1);
    flush(primary);
    standby = &cluster.add_replica();
    primary.crash();
    older_pointer.writer_term += 100;
    older_pointer.revision = ++cluster.revision;
    cluster.shards[ShardId{1}].pointer = older_pointer;
  }

  template <typename T>
  void expect_unavailable(Task<Result<T>> read) {
    const Result<T> result = cluster.simulator.run_task(std::move(read));
    ASSERT_FALSE(result);
    EXPECT_EQ(result.error().code, ErrorCode::kUnavailable);
  }

  ManifestPointer older_pointer;
  TestReplica* standby = nullptr;
};

TEST_F(RewindTest, OlderPointerWithNewerRevisionPublishesNoGap) {
  cluster.promote(*standby);
  std::ignore = cluster.simulator.run_task(standby->store->flush());
  EXPECT_EQ(get_pointer().position, older_pointer.position);
  ASSERT_EQ(standby->store->get_position(), older_pointer.position);
  ASSERT_TRUE(standby->ingest_log());
  expect_values(*standby, kPageCount);
  EXPECT_EQ(flush(*standby).position, cluster.log.get_position());
  restart(*standby);
  expect_values(*standby, kPageCount);
}

TEST_F(RewindTest, EveryKindOfReadIsRefusedAboveTheNewPosition) {
  ShardStore& store = *standby->store;
  const Lsn lsn = store.get_position().lsn;
  get_objects().erase(store.get_pointer().object_name);
  expect_unavailable(store.read_value(make_key(0), lsn));  // The store rewinds during this read.
  ASSERT_EQ(store.get_position(), older_pointer.position);
  read(*standby, make_key(0), older_pointer.position.lsn);
  expect_unavailable(store.read_value(make_key(0), lsn));
  expect_unavailable(store.find_fsm_updates(make_key(0), {.slots = {0}}, lsn));
  expect_unavailable(store.list_forks(lsn));
  expect_unavailable(store.explain(make_key(0), lsn));
  ASSERT_TRUE(standby->ingest_log());
  expect_values(*standby, kPageCount);
}

}  // namespace
}  // namespace pagestore::storage::testing
