// Plants wrong pages among many images, and requires the failure of each after random restarts,
// failovers, outages, flushes and steps of retention. No page is ever read.
#include <gmock/gmock.h>

#include "storage/format/manifest.h"
#include "storage/testing/image_factory.h"
#include "storage/testing/store_fixture.h"
#include "tests/hooks/hooks.h"

namespace pagestore::storage::testing {
namespace {

class RandomEvidenceTest : public StoreFixture, public ::testing::WithParamInterface<uint64_t> {
 protected:
  RandomEvidenceTest() : StoreFixture(make_options()) {}

  static StorageOptions make_options() {
    StorageOptions options = make_tiny_options();
    options.max_indexed_image_count = 80;
    return options;
  }

  // The previous call has created the pages. The image of one of them contradicts it.
  void append_evidence() {
    constexpr BlockNumber kPageCount = 50;
    const BlockNumber wrong_block = first_block + random.draw_bits() % kPageCount;
    std::vector<OwnedPiece> pieces;
    for (BlockNumber block = first_block; block < first_block + kPageCount; ++block) {
      pieces.push_back(make_image(make_key(block), block == wrong_block ? 2 : 1));
      pieces.push_back(make_base(make_key(block + kPageCount), 1));
    }
    if (first_block > 0) wrong_blocks.insert(wrong_block);
    first_block += kPageCount;
    cluster.log.append_entry(std::move(pieces), 1);
  }

  void run_random_step() {
    bool& is_store_down = cluster.simulator.get_object_store_state().faults.is_unavailable;
    switch (random.draw_bits() % 12) {
      case 0:
        return restart(*primary, /*wipes_disk=*/random.draw_boolean(0.5));
      case 1:
        return restart(*secondary);
      case 2:
        primary->store->set_primary(false);
        std::swap(primary, secondary);
        return cluster.promote(*primary);
      case 3:
        hook.reset();
        if (random.draw_boolean(0.7)) hook.emplace("hold.storage.verification");
        return;
      case 4:
        is_store_down = random.draw_boolean(0.3);
        return;
      case 5:
        if (get_pointer().prepared_lsn < cluster.target_lsn) return;
        return cluster.set_retention(cluster.target_lsn, get_last_lsn());
      case 6:
        CHECK(secondary->ingest_log());
        return;
      case 7:
        return run_for(3s);
      default:
        return append_evidence();
    }
  }

  std::set<BlockNumber> list_published_failures() {
    const Manifest manifest = decode_manifest(get_objects().at(get_pointer().object_name)).value();
    std::set<BlockNumber> blocks;
    for (const Quarantine* failures : {&manifest.quarantine, &manifest.released_failures}) {
      for (const FailedKey& failure : failures->failed_keys) {
        if (failure.key.fork == Fork::kMain) blocks.insert(failure.key.block);
      }
    }
    return blocks;
  }

  RandomSource random{GetParam()};
  TestReplica* primary = &cluster.add_primary();
  TestReplica* secondary = &cluster.add_replica();
  std::optional<ScopedTestHook> hook;
  BlockNumber first_block = 0;
  std::set<BlockNumber> wrong_blocks;
};

TEST_P(RandomEvidenceTest, EveryWrongPageFails) {
  for (int step = 0; step < 100; ++step) {
    run_random_step();
    ASSERT_TRUE(primary->ingest_log());
    run_for(random.draw_duration(0ms, 100ms));
  }
  cluster.simulator.get_object_store_state().faults.is_unavailable = false;
  hook.reset();
  for (int round = 0; round < 3; ++round) {
    ASSERT_TRUE(primary->ingest_log());
    read(*primary, kSizeKey, get_last_lsn());  // Loads the manifest.
    run_for(20s);
  }
  EXPECT_EQ(list_published_failures(), wrong_blocks);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomEvidenceTest, ::testing::Range<uint64_t>(1, 26));

}  // namespace
}  // namespace pagestore::storage::testing
