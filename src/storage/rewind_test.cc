// A store returns to an earlier position, and must not answer from the versions that remain.
#include <gtest/gtest-spi.h>

#include "runtime/concurrency.h"
#include "storage/layered_store.h"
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

class RewindImageTest : public StoreFixture {};

// No time passes between the ingests, so one round of the image builder gets the requests of both.
TEST_F(RewindImageTest, ImageRequestBelowAnEarlierOneStoresNoLaterVersion) {
  TestReplica& replica = cluster.add_replica();
  StoreState& state = static_cast<LayeredStore&>(*replica.store).get_state();
  const size_t image_delta_count = cluster.options.image_delta_count;
  const PageKey key = make_key(0);
  std::vector<Lsn> lsns{cluster.log.append_entry({make_base(key, draw_content())}, 0)};
  while (lsns.size() <= 3 * image_delta_count) {
    lsns.push_back(cluster.log.append_entry({make_delta(key, draw_content())}, 0));
  }
  const CounterIncrease image_count(metrics.ingest_images);
  // Deltas are counted for each layer, so the two ingests request different LSNs.
  ASSERT_TRUE(replica.ingest_log(image_delta_count / 2));
  state.versions.freeze_active_layer();
  ASSERT_TRUE(replica.ingest_log());
  state.rewind_to_pointer();
  ASSERT_TRUE(replica.ingest_log());
  run_for(100ms);
  EXPECT_GT(image_count.get_value(), 0);
  for (const Lsn lsn : lsns) read(replica, key, lsn);
}

StorageOptions make_rarely_flushing_options() {
  StorageOptions options = make_tiny_options();
  options.flush_threshold_bytes = options.write_buffer_bytes = 64 * kMiB;
  options.max_flush_age = 1h;
  return options;
}

class RewindFlushTest : public StoreFixture {
 protected:
  RewindFlushTest() : StoreFixture(make_rarely_flushing_options()) {}
};

// An open bug: journal/bugs/bug-rewind-forgets-flush-request.md.
TEST_F(RewindFlushTest, PendingFlushCompletesAfterTheLogIsIngestedAgain) {
  TestReplica& replica = cluster.add_primary();
  write_pages(kPageCount, 2);
  TaskGroup tasks;
  const auto pending_flush = start_task(replica.node.get_runtime(), tasks, replica.store->flush());
  static_cast<LayeredStore&>(*replica.store).get_state().rewind_to_pointer();
  ASSERT_TRUE(replica.ingest_log());
  run_for(10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(pending_flush.is_ready()), "pending_flush");

  // A second request completes both.
  EXPECT_EQ(flush(replica).position, cluster.log.get_position());
  run_for(1s);
  EXPECT_TRUE(pending_flush.is_ready());
}

StorageOptions make_uncached_options() {
  StorageOptions options = make_tiny_options();
  options.page_cache_bytes = 0;
  options.idle_timeout = 1h;
  return options;
}

class DeposedPrimaryTest : public StoreFixture {
 protected:
  DeposedPrimaryTest() : StoreFixture(make_uncached_options()) {}
};

TEST_F(DeposedPrimaryTest, FsmReadResolvesCopyWhoseMaterializationIsDiscardedMeanwhile) {
  TestReplica& replica = cluster.add_primary();
  const StoreState& state = static_cast<LayeredStore&>(*replica.store).get_state();
  PageKey key{kForkId.relation, Fork::kFsm, 2};
  const auto copy_and_change_page = [&] {
    const DirectoryId source = key.relation.directory;
    ++key.relation.directory.database_oid;
    return append(
        {make_copy(source, key.relation.directory), make_candidate(key, draw_content(), 0)});
  };
  append({make_base(key, draw_content())});
  const Lsn target_lsn = copy_and_change_page();
  copy_and_change_page();
  flush(replica);

  // The first copy is materialized, but another writer claims a term before the publication.
  cluster.pointer_faults.is_unavailable = true;
  cluster.set_retention(Lsn{}, target_lsn);
  const auto is_materialized = [&] { return !state.get_layers()->materialized_copies.empty(); };
  ASSERT_TRUE(cluster.simulator.run_until(is_materialized));
  run_for(1s);  // The uploads end.
  TestCluster::ShardRecord& shard = cluster.shards[ShardId{1}];
  shard.primary = nullptr;
  ++shard.pointer.writer_term;
  shard.pointer.revision = ++cluster.revision;

  // The store adopts that pointer while the read waits for its first block.
  cluster.pointer_faults = {};
  replica.node.get_disk().get_faults() = {
      .min_latency = 10s, .max_latency = 10s, .cached_read_probability = 0};
  read(replica, key, get_last_lsn());
  EXPECT_FALSE(is_materialized());
}

}  // namespace
}  // namespace pagestore::storage::testing
