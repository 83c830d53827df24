#include <gmock/gmock.h>

#include "protocol/log_release_messages.h"
#include "storage/format/manifest.h"
#include "storage/testing/store_fixture.h"

namespace pagestore::storage::testing {
namespace {

constexpr BlockNumber kPageCount = 40;

class ReadBackTest : public StoreFixture {
 protected:
  ReadBackTest() { cluster.first_log_index = 1; }

  std::vector<LayerInfo> list_layers() {
    return decode_manifest(get_objects().at(get_pointer().object_name)).value().layers;
  }
  // Returns the first file of the new layer.
  FileInfo write_layer() {
    write_pages(kPageCount, 2);
    flush(primary);
    return list_layers().back().files.at(0);
  }
  bool prepare_target(Lsn lsn, Duration timeout = 10s) {
    cluster.set_retention(cluster.retention_lsn, lsn);
    run_for(timeout);
    return std::ranges::all_of(cluster.shards, [&](const auto& shard) {
      return shard.second.pointer.prepared_lsn == lsn;
    });
  }
  // Repeats one attempt to release the log below end_index, as the controller does.
  bool read_back(TestReplica& replica, uint64_t end_index = UINT64_MAX, Duration timeout = 10s) {
    const LogRelease release{cluster.first_log_index, end_index, ++attempt_id};
    for (Duration elapsed{}; elapsed <= timeout; elapsed += 1s) {
      if (cluster.simulator.run_task(replica.store->read_back_layers(release))) return true;
      run_for(1s);
    }
    return false;
  }
  void expect_values_without_log(TestReplica& replica) {
    cluster.first_log_index = UINT64_MAX;
    collect();
    restart(replica);
    expect_values(replica, kPageCount);
  }
  // Removes the next layer file that is uploaded, at once.
  void lose_next_upload() {
    const auto known_objects = get_objects();
    const auto is_new_layer = [&](const auto& object) {
      return object.first.ends_with(".layer") && !known_objects.contains(object.first);
    };
    ASSERT_TRUE(cluster.simulator.run_until(
        [&] { return std::ranges::any_of(get_objects(), is_new_layer); }));
    std::erase_if(get_objects(), is_new_layer);
  }

  TestReplica& primary = cluster.add_primary();
  uint64_t attempt_id = 0;
};

TEST_F(ReadBackTest, LayerIsReadOnceBeforeTheReleaseOfItsFirstEntry) {
  const CounterIncrease read_bytes(metrics.read_back_bytes);
  const FileInfo file = write_layer();
  write_layer();
  ASSERT_TRUE(prepare_target(cluster.log.get_entry(2).position.lsn));
  EXPECT_EQ(read_bytes.get_value(), 0);
  ASSERT_TRUE(read_back(primary, 2));
  EXPECT_EQ(read_bytes.get_value(), file.byte_count);
  cluster.first_log_index = 2;
  restart(primary);
  ASSERT_TRUE(read_back(primary, 3));
  EXPECT_EQ(read_bytes.get_value(), file.byte_count);
}

TEST_F(ReadBackTest, RepairOfUnreadDamageIsPublishedBeforeTheReadBackEnds) {
  get_objects().erase(write_layer().name);
  restart(primary);
  ASSERT_TRUE(read_back(primary));
  expect_values_without_log(primary);
}

TEST_F(ReadBackTest, ReadBackWaitsForARepairThatFailsTransientlyAlsoAfterARestart) {
  get_objects().erase(write_layer().name);
  cluster.fails_log_reads = true;
  for (int round = 0; round < 2; ++round) {
    restart(primary);
    EXPECT_FALSE(read_back(primary, UINT64_MAX, 3 * cluster.options.repair_timeout));
  }
  cluster.fails_log_reads = false;
  ASSERT_TRUE(read_back(primary));
  expect_values_without_log(primary);
}

TEST_F(ReadBackTest, DamageThatTheLogCannotRepairDelaysNoPreparationOrRelease) {
  const FileInfo file = write_layer();
  ASSERT_TRUE(prepare_target(get_last_lsn()));
  cluster.first_log_index = 3;
  get_objects().erase(file.name);
  restart(primary);
  ASSERT_FALSE(try_read(primary, make_key(0), get_last_lsn()));
  EXPECT_TRUE(prepare_target(append({make_base(make_key(kPageCount), 1)}), 3s));
  EXPECT_TRUE(read_back(primary, UINT64_MAX, 0s));
}

TEST_F(ReadBackTest, LayerWhoseLogIsLostTooDelaysTheReleaseUntilTheRepairTimeout) {
  get_objects().erase(write_layer().name);
  cluster.first_log_index = 3;
  restart(primary);
  const LogRelease release{1, UINT64_MAX, 1};
  EXPECT_FALSE(cluster.simulator.run_task(primary.store->read_back_layers(release)));
  run_for(2 * cluster.options.repair_timeout);
  EXPECT_TRUE(cluster.simulator.run_task(primary.store->read_back_layers(release)));
}

TEST_F(ReadBackTest, SecondaryConfirmsNoRelease) {
  TestReplica& secondary = cluster.add_replica();
  write_layer();
  EXPECT_FALSE(read_back(secondary));
}

TEST_F(ReadBackTest, EachShardRepairsItsPartOfASharedLayer) {
  const FileInfo file = write_layer();
  TestReplica& left = cluster.add_child(ShardId{1}, 2, kLeftRange);
  TestReplica& right = cluster.add_child(ShardId{1}, 3, kRightRange);
  get_objects().erase(file.name);
  restart(primary);
  expect_values(left, kPageCount);
  for (TestReplica* replica : {&primary, &left, &right}) ASSERT_TRUE(read_back(*replica));
  for (TestReplica* replica : {&primary, &left, &right}) expect_values_without_log(*replica);
}

TEST_F(ReadBackTest, SettledStoreReadsALayerThatTheLogStillHas) {
  write_layer();
  advance_retention(get_last_lsn());
  run_for(2min);
  get_objects().erase(list_layers().at(0).files.at(0).name);
  ASSERT_TRUE(read_back(primary));
  expect_values_without_log(primary);
}

TEST_F(ReadBackTest, EachAttemptReadsALayerAgain) {
  const FileInfo file = write_layer();
  ASSERT_TRUE(read_back(primary));
  get_objects().erase(file.name);
  ASSERT_TRUE(read_back(primary));
  expect_values_without_log(primary);
}

TEST_F(ReadBackTest, LayerOfAPromotedSecondaryNeedsNoEntryOfTheAdoptedManifest) {
  TestReplica& secondary = cluster.add_replica();
  write_layer();
  primary.crash();
  write_pages(kPageCount, 1);
  cluster.promote(secondary);
  flush(secondary);
  cluster.first_log_index = 3;
  get_objects().erase(list_layers().at(1).files.at(0).name);
  restart(secondary);
  ASSERT_TRUE(read_back(secondary));
  expect_values_without_log(secondary);
}

TEST_F(ReadBackTest, CompactionKeepsInputsWithoutLogUntilItsOutputHasBeenReadBack) {
  const FileInfo file = write_layer();
  write_layer();
  ASSERT_TRUE(prepare_target(get_last_lsn()));
  cluster.first_log_index = 5;
  ASSERT_EQ(list_layers().size(), 2);
  cluster.set_retention(get_last_lsn(), get_last_lsn());
  lose_next_upload();
  run_for(10s);
  expect_values_without_log(primary);
  EXPECT_FALSE(get_objects().contains(file.name));
}

}  // namespace
}  // namespace pagestore::storage::testing
