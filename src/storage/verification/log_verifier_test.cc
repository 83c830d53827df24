#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "storage/layered_store.h"
#include "storage/testing/image_factory.h"
#include "storage/testing/store_fixture.h"

namespace pagestore::storage::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::UnorderedElementsAreArray;

constexpr BlockNumber kPageCount = 200;

// Overwrites the 8 bytes by which the pages of make_page differ.
OwnedPiece make_content_change(const PageKey& key, uint64_t content) {
  Bytes data;
  append_fixed<uint16_t>(data, kContentOffset);
  append_fixed<uint16_t>(data, sizeof(content));
  append_fixed(data, content);
  return {PieceKind::kBlockDelta, key, encode_generic_change({.key = key, .data = data})};
}

class LogVerifierTest : public StoreFixture {
 protected:
  LogVerifierTest() {
    cluster.first_log_index = 1;
    for (BlockNumber block = 0; block < kPageCount; ++block) {
      append({make_base(make_key(block), 1)});
      if (block == kPageCount / 2) flush(replica);
    }
    shared_lsn = get_last_lsn();
  }

  // The store does not ingest the entry.
  void append_to_log(OwnedPiece piece) { cluster.log.append_entry({std::move(piece)}, 0); }

  Status verify_log() {
    const LogPosition end = cluster.log.get_position();
    return cluster.simulator.run_task(replica.store->verify_log_evidence(end.index, end.lsn));
  }

  std::vector<BlockNumber> list_refused_blocks() {
    std::vector<BlockNumber> blocks;
    for (BlockNumber block = 0; block < kPageCount; ++block) {
      if (!try_read(replica, make_key(block), shared_lsn)) blocks.push_back(block);
    }
    return blocks;
  }

  TestReplica& replica = cluster.add_primary();
  Lsn shared_lsn;
};

TEST_F(LogVerifierTest, RefusesOnlyTheVersionsThatTheLogContradicts) {
  append_to_log(make_image(make_key(0), 2));
  append_to_log(make_image(make_key(1), 1));
  append_to_log(make_content_change(make_key(1), 5));
  append_to_log(make_image(make_key(1), 5));
  append_to_log(make_base(make_key(2), 3));
  append_to_log(make_image(make_key(2), 4));  // It contradicts only the later base.
  append_to_log(make_image(make_key(kPageCount - 1), 2));
  append_to_log({PieceKind::kTruncateFork, make_key(3)});
  append_to_log(make_image(make_key(4), 2));
  ASSERT_TRUE(verify_log());
  run_for(10s);  // No rebuild may end the quarantine.
  EXPECT_THAT(list_refused_blocks(), ElementsAre(0, kPageCount - 1));
  EXPECT_EQ(replica.store->get_position().lsn, shared_lsn);
}

TEST_F(LogVerifierTest, ReplaysDeltasThatExceedItsMemory) {
  constexpr uint64_t kRoundCount = 50;  // About three times the memory of a pass.
  for (uint64_t round = 1; round <= kRoundCount; ++round) {
    for (BlockNumber block = 0; block < kPageCount; ++block) {
      append_to_log(make_content_change(make_key(block), round));
    }
  }
  std::vector<BlockNumber> contradicted_blocks;
  for (BlockNumber block = 0; block < kPageCount; ++block) {
    if (block % 17 == 0) contradicted_blocks.push_back(block);
    append_to_log(make_image(make_key(block), block % 17 == 0 ? 1 : kRoundCount));
  }
  ASSERT_TRUE(verify_log());
  EXPECT_THAT(list_refused_blocks(), UnorderedElementsAreArray(contradicted_blocks));
}

TEST_F(LogVerifierTest, ImageOfACopiedPageIsComparedWithItsSource) {
  constexpr DirectoryId kCopyDirectory{1663, 10};
  const auto make_copied_key = [&](BlockNumber block) {
    PageKey key = make_key(block);
    key.relation.directory = kCopyDirectory;
    return key;
  };
  append_to_log(make_image(make_key(1), 1));
  append_to_log(make_content_change(make_key(1), 7));
  append_to_log(make_copy(kDirectory, kCopyDirectory));
  append_to_log(make_image(make_copied_key(0), 2));
  append_to_log(make_image(make_copied_key(1), 7));
  ASSERT_TRUE(verify_log());
  EXPECT_THAT(list_refused_blocks(), ElementsAre(0));
}

TEST_F(LogVerifierTest, CopyAddsNoChecksInOtherDirectories) {
  const StoreState& state = static_cast<LayeredStore&>(*replica.store).get_state();
  run_for(10s);
  const CounterIncrease verified_versions(state.context.metrics.verified_versions);
  append_to_log(make_copy({1663, 1}, {1663, 10}));
  for (int count = 0; count < 3; ++count) append_to_log(make_image(make_key(0), 1));
  ASSERT_TRUE(verify_log());
  EXPECT_EQ(verified_versions.get_value(), 1);
}

// An open bug: journal/bugs/bug-full-store-blocks-deletion-of-parent.md.
TEST_F(LogVerifierTest, NumberOfPassesDoesNotGrowWithTheLogOfACopiedDatabase) {
  constexpr uint64_t kMaxPassCount = 4;
  const auto count_passes = [&] {
    cluster.replayed_entry_count = 0;
    EXPECT_TRUE(verify_log());
    return cluster.replayed_entry_count /
           (cluster.log.get_position().index - replica.store->get_position().index);
  };
  for (uint64_t round = 1; round <= 20; ++round) {  // About six times the memory of a pass.
    for (BlockNumber block = 0; block < kPageCount; ++block) {
      append_to_log(make_image(make_key(block), 1));
    }
  }
  ASSERT_LE(count_passes(), kMaxPassCount);
  append_to_log(make_copy(kDirectory, {1663, 10}));
  const uint64_t pass_count = count_passes();
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(pass_count, kMaxPassCount), "pass_count");
}

TEST_F(LogVerifierTest, FailsWhileTheLogIsUnreadable) {
  append_to_log(make_image(make_key(0), 2));
  cluster.fails_log_reads = true;
  EXPECT_FALSE(verify_log());
}

}  // namespace
}  // namespace pagestore::storage::testing
