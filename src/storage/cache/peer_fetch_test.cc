// Reads of layers from the disk cache of another replica.
#include <gtest/gtest.h>

#include "storage/testing/store_fixture.h"
#include "tests/hooks/hooks.h"

namespace pagestore::storage::testing {
namespace {

constexpr BlockNumber kPageCount = 300;

struct EnginePeer final : PeerSource {
  Task<Result<Buffer>> read_range(ReadCachedRangeRequest request, bool is_urgent) override {
    CO_ASSIGN_OR_RETURN(Buffer bytes, co_await engine->read_cached_range(std::move(request)));
    if (is_corrupt) bytes = Buffer::copy_from(std::vector<uint8_t>(bytes.size(), 1));
    if (!is_urgent && copy_delay > 0s) co_await sleep_for(*scheduler, copy_delay);
    co_return bytes;
  }

  StorageEngine* engine = nullptr;
  bool is_corrupt = false;
  Scheduler* scheduler = nullptr;
  Duration copy_delay{};
};

class PeerFetchTest : public StoreFixture {
 protected:
  PeerFetchTest() {
    write_pages(kPageCount, 1);
    flush(primary);
    peer.engine = primary.engine.get();
  }

  TestReplica& add_secondary() {
    TestReplica& secondary = cluster.add_replica();
    secondary.engine->set_peer_source(peer);
    return secondary;
  }

  EnginePeer peer;
  TestReplica& primary = cluster.add_primary();
  const CounterIncrease fetched_bytes{metrics.fetched_bytes};
  const CounterIncrease object_corruptions{metrics.object_corruptions};
};

TEST_F(PeerFetchTest, BlocksOfPeerNeedNoObjectStore) {
  expect_values(add_secondary(), kPageCount);
  ASSERT_TRUE(cluster.simulator.run_task(add_secondary().store->prefetch_layers()));
  EXPECT_EQ(fetched_bytes.get_value(), 0);
}

TEST_F(PeerFetchTest, PointReadsDoNotWaitForTheCopyOfAScan) {
  TestReplica& secondary = add_secondary();
  peer.scheduler = &secondary.node.get_runtime();
  peer.copy_delay = 1h;
  TaskGroup tasks;
  const auto prefetch = start_task(*peer.scheduler, tasks, secondary.store->prefetch_layers());
  cluster.simulator.run_for(1s);
  const TimePoint start_time = peer.scheduler->get_time();

  expect_values(secondary, kPageCount);
  EXPECT_FALSE(prefetch.is_ready());
  EXPECT_LT(peer.scheduler->get_time() - start_time, 1min);
  EXPECT_EQ(fetched_bytes.get_value(), 0);
}

TEST_F(PeerFetchTest, ObjectStoreSuppliesWhatPeerLacks) {
  restart(primary);
  peer.engine = primary.engine.get();
  expect_values(primary, 1);
  TestReplica& secondary = add_secondary();
  const CounterIncrease disk_corruptions(metrics.disk_corruptions);
  ASSERT_TRUE(cluster.simulator.run_task(secondary.store->prefetch_layers()));
  cluster.simulator.get_object_store_state().faults.is_unavailable = true;
  expect_values(secondary, kPageCount);
  EXPECT_EQ(disk_corruptions.get_value(), 0);
}

TEST_F(PeerFetchTest, CorruptCopyOfPeerIsNoDamageOfStoredObject) {
  peer.is_corrupt = true;
  expect_values(add_secondary(), kPageCount);
  EXPECT_EQ(object_corruptions.get_value(), 0);
}

TEST_F(PeerFetchTest, DamageOnDiskOfPeerDoesNotSpread) {
  Disk& disk = primary.node.get_disk();
  const std::string& directory = cluster.options.cache_directory;
  const auto names = cluster.simulator.run_task(disk.list_directory(directory)).value();
  ASSERT_FALSE(names.empty());
  for (std::string name : names) {
    const auto file =
        cluster.simulator
            .run_task(disk.open(fmt::format("{}/{}", directory, name), {.creates_file = true}))
            .value();
    std::ranges::replace(name, '+', '/');
    const ReadCachedRangeRequest request{name, 0, 1, cluster.options.fetch_chunk_bytes};
    EXPECT_TRUE(cluster.simulator.run_task(primary.engine->read_cached_range(request)));
    ASSERT_TRUE(
        cluster.simulator.run_task(file->write(0, {Buffer::copy_from(std::vector<uint8_t>{0})})));
    EXPECT_FALSE(cluster.simulator.run_task(primary.engine->read_cached_range(request)));
  }
}

TEST_F(PeerFetchTest, DetectsPlantedTrustInCopyOfPeer) {
  const ScopedTestHook hook("defect.storage.trust_peer_copy");
  peer.is_corrupt = true;
  EXPECT_FALSE(try_read(add_secondary(), make_key(0), get_last_lsn()));
}

}  // namespace
}  // namespace pagestore::storage::testing
