#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "postgres/free_space_map.h"
#include "postgres/page.h"
#include "postgres/visibility_map.h"

namespace pagestore::postgres {
namespace {

TEST(VisibilityMapTest, ClearChangesOnlySelectedBitsAndKeepsLsn) {
  Page page{};
  for (const BlockNumber block : {4, 5, 6}) set_vm_bits(page, block, kVmAllBits);
  clear_vm_bits(page, kHeapBlocksPerVmPage + 5, kVmAllFrozen);
  EXPECT_EQ(page[kPageHeaderSize + 1], 0b110111);
  EXPECT_EQ(get_page_lsn(page), Lsn{});
}

TEST(VisibilityMapTest, TailClearKeepsEarlierBlocksAtEveryBitOffset) {
  for (BlockNumber block_count = 7; block_count <= 12; ++block_count) {
    Page page{};
    clear_vm_tail(page, block_count);
    EXPECT_TRUE(is_page_all_zeros(page));
    for (BlockNumber block = 0; block < kHeapBlocksPerVmPage; ++block) set_vm_bits(page, block, 3);
    clear_vm_tail(page, block_count);
    for (BlockNumber block = 0; block < kHeapBlocksPerVmPage; ++block) {
      ASSERT_EQ(get_vm_bits(page, block), block < block_count ? 3 : 0);
    }
  }
}

TEST(FreeSpaceMapTest, RootIsMaximumOfSlots) {
  std::mt19937 random(1);
  Page page{};
  std::vector<uint8_t> slots(kSlotsPerFsmPage);
  for (int round = 0; round < 2000; ++round) {
    const BlockNumber block = kSlotsPerFsmPage - 1 - random() % 7 * 678;
    slots[block] = random();
    set_fsm_leaf_slot(page, block, slots[block]);
    ASSERT_EQ(get_fsm_root_value(page), std::ranges::max(slots));
    ASSERT_TRUE(is_fsm_tree_consistent(page));
  }
}

TEST(FreeSpaceMapTest, ValueAboveRootRebuildsInconsistentTree) {
  Page page{};
  set_fsm_leaf_slot(page, 9, 100);
  page[kPageHeaderSize + 4] = 0;
  EXPECT_FALSE(is_fsm_tree_consistent(page));
  set_fsm_leaf_slot(page, 9, 100);
  EXPECT_TRUE(is_fsm_tree_consistent(page));
}

TEST(FreeSpaceMapTest, TruncationClearsLeafTailAndLaterChildren) {
  Page leaf{};
  set_fsm_leaf_slot(leaf, 9, 10);
  set_fsm_leaf_slot(leaf, 10, 200);
  clear_fsm_leaf_tail(leaf, kSlotsPerFsmPage + 10);
  EXPECT_EQ(get_fsm_root_value(leaf), 10);
  Page middle{};
  for (const BlockNumber child : {0, 1, 2, 4068})
    set_fsm_leaf_slot(middle, child, child == 0 ? 5 : 99);
  truncate_fsm_upper_page(middle, 1, kSlotsPerFsmPage + 10, 10);
  EXPECT_EQ(get_fsm_leaf_slot(middle, 0), 5);
  EXPECT_EQ(get_fsm_leaf_slot(middle, 1), 10);
  EXPECT_EQ(get_fsm_root_value(middle), 10);
}

}  // namespace
}  // namespace pagestore::postgres
