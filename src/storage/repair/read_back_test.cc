#include <gmock/gmock.h>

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
};

TEST_F(ReadBackTest, LayerIsReadOnceWhenItsLogBeginsToExpire) {
  const CounterIncrease read_bytes(metrics.read_back_bytes);
  const FileInfo file = write_layer();
  write_layer();
  EXPECT_EQ(read_bytes.get_value(), 0);
  ASSERT_TRUE(prepare_target(cluster.log.get_entry(1).position.lsn));
  EXPECT_EQ(read_bytes.get_value(), file.byte_count);
  cluster.first_log_index = 2;
  restart(primary);
  ASSERT_TRUE(prepare_target(cluster.log.get_entry(2).position.lsn));
  EXPECT_EQ(read_bytes.get_value(), file.byte_count);
}

TEST_F(ReadBackTest, UnreadDamageIsRepairedBeforeThePreparationEnds) {
  get_objects().erase(write_layer().name);
  restart(primary);
  ASSERT_TRUE(prepare_target(get_last_lsn()));
  expect_values_without_log(primary);
}

TEST_F(ReadBackTest, PreparationWaitsForARepairThatFailsTransientlyAlsoAfterARestart) {
  get_objects().erase(write_layer().name);
  cluster.fails_log_reads = true;
  for (int round = 0; round < 2; ++round) {
    restart(primary);
    EXPECT_FALSE(prepare_target(get_last_lsn(), 3 * cluster.options.repair_timeout));
  }
  cluster.fails_log_reads = false;
  ASSERT_TRUE(prepare_target(get_last_lsn()));
  expect_values_without_log(primary);
}

TEST_F(ReadBackTest, DamageThatTheLogCannotRepairDelaysNoPreparation) {
  const FileInfo file = write_layer();
  ASSERT_TRUE(prepare_target(get_last_lsn()));
  cluster.first_log_index = 3;
  get_objects().erase(file.name);
  restart(primary);
  ASSERT_FALSE(try_read(primary, make_key(0), get_last_lsn()));
  EXPECT_TRUE(prepare_target(append({make_base(make_key(kPageCount), 1)}), 3s));
}

TEST_F(ReadBackTest, EachShardRepairsItsPartOfASharedLayer) {
  const FileInfo file = write_layer();
  TestReplica& left = cluster.add_child(ShardId{1}, 2, kLeftRange);
  TestReplica& right = cluster.add_child(ShardId{1}, 3, kRightRange);
  get_objects().erase(file.name);
  restart(primary);
  expect_values(left, kPageCount);
  ASSERT_TRUE(prepare_target(get_last_lsn()));
  for (TestReplica* replica : {&primary, &left, &right}) expect_values_without_log(*replica);
}

TEST_F(ReadBackTest, SettledStoreReadsALayerAgainWhileTheLogStillHasIt) {
  write_layer();
  advance_retention(get_last_lsn());
  run_for(2min);
  get_objects().erase(list_layers().at(0).files.at(0).name);
  ASSERT_TRUE(prepare_target(append({})));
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
  ASSERT_TRUE(prepare_target(get_last_lsn()));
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
