// Long series of directory copies.
#include "storage/testing/store_fixture.h"

namespace pagestore::storage::testing {
namespace {

class CopyChainTest : public StoreFixture {
 protected:
  CopyChainTest() : StoreFixture({.cache_directory = "cache", .barrier_reclaim_interval = 1s}) {}

  // Appends a page, and copy_count copies of the previous copy. Returns the last copy's page.
  PageKey append_chain(uint32_t copy_count, uint32_t copies_per_delta) {
    PageKey key = make_key(0);
    std::vector<OwnedPiece> pieces{make_base(key, 1), make_extension(1)};
    for (uint32_t count = 1; count <= copy_count; ++count) {
      const DirectoryId source = key.relation.directory;
      ++key.relation.directory.database_oid;
      pieces.push_back(make_copy(source, key.relation.directory));
      if (count % copies_per_delta == 0) pieces.push_back(make_delta(key, draw_content()));
      if (count % 100 == 0) append(std::exchange(pieces, {}));
    }
    return key;
  }
  Task<> discard_read(PageKey key) {
    (void)co_await primary.store->read_value(key, get_last_lsn());
  }

  TestReplica& primary = cluster.add_primary();
};

TEST_F(CopyChainTest, CancelledReadDoesNotOverflowTheStack) {
  const PageKey key = append_chain(200'000, UINT32_MAX);
  flush(primary);
  restart(primary);
  read(primary, {{{1, 1}, 1}, Fork::kMain, kSizeBlock}, get_last_lsn());  // Loads the manifest.
  DiskFaults& faults = primary.node.get_disk().get_faults();
  faults.min_latency = faults.max_latency = 1s;
  TaskGroup tasks;
  tasks.spawn(discard_read(key));
  run_for(1us);
  ASSERT_EQ(tasks.get_task_count(), 1);
  tasks.cancel_all();
  EXPECT_EQ(try_read(primary, key, get_last_lsn()).value()->page,
            read(primary, make_key(0), get_last_lsn())->page);
}

TEST_F(CopyChainTest, ChangedCopiesMatchTheModelBeforeAndAfterRetention) {
  const PageKey key = append_chain(200, 7);
  for (int round = 0; round < 2; ++round) {
    read(primary, key, get_last_lsn());
    EXPECT_EQ(cluster.simulator.run_task(primary.store->list_forks(get_last_lsn()))->size(), 201);
    advance_retention(get_last_lsn());
    restart(primary);
  }
}

}  // namespace
}  // namespace pagestore::storage::testing
