// A read fails with kCorruption only after a search for the sources of its object has found none.
#include <gmock/gmock.h>

#include "storage/format/manifest.h"
#include "storage/testing/image_factory.h"
#include "storage/testing/store_fixture.h"
#include "tests/hooks/hooks.h"

namespace pagestore::storage::testing {
namespace {

class RepairOutcomeTest : public StoreFixture {
 protected:
  static StorageOptions make_options() {
    StorageOptions options = make_tiny_options();
    options.repair_timeout = 1h;
    options.image_delta_count = 100;
    return options;
  }
  RepairOutcomeTest() : StoreFixture(make_options()) { cluster.first_log_index = 1; }

  // Returns the name of the new layer.
  std::string write_layer(OwnedPiece piece) {
    append({std::move(piece)});
    flush(primary);
    return decode_manifest(get_objects().at(get_pointer().object_name))->layers.back().get_name();
  }
  // In a layer, that bit is in the first data block.
  void flip_bit(const std::string& name) {
    Bytes bytes(get_objects().at(name));
    bytes[12] ^= 1;
    get_objects()[name] = std::move(bytes);
  }
  Status scrub() {
    ScrubPacer pacer(primary.node.get_runtime(), kGiB);
    return cluster.simulator.run_task(primary.store->scrub(pacer));
  }
  // Returns the name of a second layer, whose log is retained.
  std::string lose_first_layer() {
    const std::string lost_name = write_layer(make_base(make_key(0), 1));
    cluster.first_log_index = 2;
    std::string name = write_layer(make_base(make_key(1), 2));
    get_objects().erase(lost_name);
    restart(primary);
    CHECK(try_read(primary, make_key(0), get_last_lsn()).error().code == ErrorCode::kCorruption);
    run_for(1min);
    return name;
  }

  const ScopedTestHook hook{"hold.storage.compaction"};
  TestReplica& primary = cluster.add_primary();
};

TEST_F(RepairOutcomeTest, ReadWaitsForTheRepairOfEachOfItsLayers) {
  std::vector<std::string> names{write_layer(make_base(make_key(0), 1))};
  while (names.size() < 80) names.push_back(write_layer(make_delta(make_key(0), draw_content())));
  for (const std::string& name : names) flip_bit(name);
  restart(primary);
  const Result<ValuePtr> value = try_read(primary, make_key(0), get_last_lsn());
  ASSERT_TRUE(value) << to_string(value.error());
  read(primary, make_key(0), get_last_lsn());
}

TEST_F(RepairOutcomeTest, LostLayerFailsNoReadOfARepairableOne) {
  get_objects().erase(lose_first_layer());
  const Result<ValuePtr> value = try_read(primary, make_key(1), get_last_lsn());
  ASSERT_TRUE(value) << to_string(value.error());
  EXPECT_EQ(try_read(primary, make_key(0), get_last_lsn()).error().code, ErrorCode::kCorruption);
}

TEST_F(RepairOutcomeTest, LostLayerMakesNoOutageOfAnotherRepairFinal) {
  get_objects().erase(lose_first_layer());
  cluster.fails_log_reads = true;
  for (int count = 0; count < 3; ++count) {
    EXPECT_EQ(try_read(primary, make_key(1), get_last_lsn()).error().code, ErrorCode::kUnavailable);
  }
  EXPECT_FALSE(scrub());
}

TEST_F(RepairOutcomeTest, CheckOfFsmEvidenceWaitsForTheRepairOfTheManifest) {
  {
    const ScopedTestHook verification_hook("hold.storage.verification");
    write_layer(make_base(make_key(0), 1));
    append({make_delta(make_key(0), 2)});
    write_layer(make_image(make_key(0), 3));
    ASSERT_FALSE(has_verified_mark(get_pointer()));
    flip_bit(get_pointer().object_name);
    restart(primary);
  }
  const auto check_evidence = [&] {
    return cluster.simulator.run_task(primary.store->find_fsm_updates(
        make_key(0), {.checks_evidence_only = true}, get_last_lsn()));
  };
  cluster.fails_log_reads = true;
  const auto result = check_evidence();
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kUnavailable) << result.error().message;
  cluster.fails_log_reads = false;
  run_for(1min);
  EXPECT_TRUE(check_evidence());
}

TEST_F(RepairOutcomeTest, DamagedOutputOfAManifestRepairIsTransient) {
  write_layer(make_base(make_key(0), 1));
  flip_bit(get_pointer().object_name);
  restart(primary);
  SimulatedDisk& disk = primary.node.get_disk();
  TaskGroup tasks;
  auto value = start_task(primary.node.get_runtime(), tasks,
                          primary.store->read_value(make_key(0), get_last_lsn()));
  const auto is_output = [&](const std::string& path) {
    return path.ends_with(".layer") && !disk.read_file(path)->empty();
  };
  ASSERT_TRUE(cluster.simulator.run_until(
      [&] { return std::ranges::any_of(disk.get_file_paths(), is_output); }));
  for (const std::string& path : disk.get_file_paths()) {
    if (is_output(path)) disk.flip_bit(path, 20);
  }
  const Result<ValuePtr> result = cluster.simulator.run_task(std::move(value));
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kUnavailable) << result.error().message;
  run_for(1s);
  read(primary, make_key(0), get_last_lsn());
}

}  // namespace
}  // namespace pagestore::storage::testing
