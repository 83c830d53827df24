#include "postgres/reference_replayer.h"

#include <gmock/gmock.h>

#include "postgres/free_space_map.h"
#include "postgres/wal_test_support.h"

namespace pagestore::postgres::test_support {
namespace {

using testing::ElementsAre;
using testing::Pair;

constexpr ForkId kMainFork{kRelation, Fork::kMain};
constexpr ForkId kFsmFork{kRelation, Fork::kFsm};
constexpr ForkId kVmFork{kRelation, Fork::kVm};

class ReferenceReplayerTest : public testing::Test {
 protected:
  Result<WalCursor> apply_records(const std::vector<TestRecord>& records) {
    const WalCursor cursor = writer.get_cursor();
    for (const TestRecord& record : records) append_record(writer, record);
    return replayer.apply_chunk(cursor, writer.take_chunk());
  }

  Page get_page(const ForkId& fork_id, BlockNumber block) {
    return replayer.get_page(make_page_key(fork_id, block)).value();
  }

  WalWriter writer;
  reference::ReferenceReplayer replayer;
};

TEST_F(ReferenceReplayerTest, ExtensionLeavesZeroGapAndTruncatedPagesDoNotReturn) {
  ASSERT_TRUE(apply_records({make_insert(3, 1, "a"), make_truncation(2), make_insert(9, 1, "b")}));
  EXPECT_EQ(replayer.get_fork_size(kMainFork), 10);
  EXPECT_TRUE(is_page_all_zeros(get_page(kMainFork, 3)));
  EXPECT_THAT(replayer.list_forks(), ElementsAre(kMainFork));
  EXPECT_THAT(replayer.get_record_counts(),
              ElementsAre(Pair("Heap/INSERT+INIT", 2), Pair("Storage/TRUNCATE", 1)));
}

TEST_F(ReferenceReplayerTest, TruncationClearsMapTailsAndUpdatesUpperFsmPages) {
  for (const BlockNumber block : {5, 6, 40000}) {
    ASSERT_TRUE(apply_records({make_insert(block, 1, std::string(block == 5 ? 4000 : 1, 'a')),
                               make_visible(block, kVmAllBits)}));
  }
  EXPECT_EQ(replayer.get_fork_size(kFsmFork), 12);
  ASSERT_TRUE(apply_records({make_truncation(6)}));
  EXPECT_EQ(replayer.get_fork_size(kVmFork), 1);
  EXPECT_EQ(replayer.get_fork_size(kFsmFork), 3);
  EXPECT_EQ(get_vm_bits(get_page(kVmFork, 0), 5), kVmAllBits);
  EXPECT_EQ(get_vm_bits(get_page(kVmFork, 0), 6), 0);
  EXPECT_EQ(get_fsm_root_value(get_page(kFsmFork, kFsmRootBlock)), 129);
}

TEST_F(ReferenceReplayerTest, CopyIsIndependentOfLaterChangesAndDropOfSource) {
  const ForkId copy{{{1663, 6}, kRelation.relation_number}, Fork::kMain};
  replayer.import_fork_size({{{1663, 6}, 1}, Fork::kMain}, 4);
  ASSERT_TRUE(apply_records({make_insert(0, 1, "a")}));
  const Page original = get_page(kMainFork, 0);
  ASSERT_TRUE(apply_records({make_directory_copy(kRelation.directory, copy.relation.directory),
                             make_insert(0, 2, "b"), make_dropping_commit(kRelation)}));
  EXPECT_THAT(replayer.list_forks(), ElementsAre(copy));
  EXPECT_EQ(get_page(copy, 0), original);
}

TEST_F(ReferenceReplayerTest, MissingPageFailsUntilBaseChange) {
  ASSERT_TRUE(apply_records({make_insert(0, 2, "a")}));
  EXPECT_EQ(replayer.get_page(make_page_key(kMainFork, 0)).error().code, ErrorCode::kCorruption);
  ASSERT_TRUE(apply_records({make_insert(0, 1, "a")}));
  EXPECT_FALSE(is_page_new(get_page(kMainFork, 0)));
}

TEST_F(ReferenceReplayerTest, SameChunkResumesAtLargerUntilLsn) {
  const Lsn first_lsn = append_record(writer, make_insert(0, 1, "a"));
  const Lsn second_lsn = append_record(writer, make_insert(0, 2, "b"));
  const Bytes chunk = writer.take_chunk();
  EXPECT_EQ(replayer.apply_chunk({}, chunk, second_lsn - 1).value().end_lsn, first_lsn);
  EXPECT_EQ(get_page_lsn(get_page(kMainFork, 0)), first_lsn);
  EXPECT_EQ(replayer.apply_chunk({}, chunk, second_lsn).value(), writer.get_cursor());
  EXPECT_THAT(replayer.get_redo_counts(),
              ElementsAre(Pair("Heap/INSERT", 1), Pair("Heap/INSERT+INIT", 1)));
}

TEST_F(ReferenceReplayerTest, DifferentVerificationImageIsCorruption) {
  ASSERT_TRUE(apply_records({make_insert(0, 1, "a")}));
  TestRecord record = make_insert(0, 1, "b");
  attach_image(record.blocks[0], get_page(kMainFork, 0), false);
  EXPECT_THAT(apply_records({record}).error().message, testing::HasSubstr("primary's image"));
}

}  // namespace
}  // namespace pagestore::postgres::test_support
