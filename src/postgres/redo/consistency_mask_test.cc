#include "postgres/redo/consistency_mask.h"

#include <gtest/gtest.h>

#include "postgres/redo/heap_format.h"
#include "postgres/redo/resource_manager.h"
#include "postgres/wal_writer.h"

namespace pagestore::postgres {
namespace {

constexpr size_t kFlagsOffset = kPageSize - 4;  // Of B-tree and GiST pages.

bool matches_image(uint8_t resource_manager, const Page& replayed_page, const Page& primary_page) {
  Bytes storage;
  const BlockChange change{.major_version = 15,
                           .block = {.image = make_block_image(primary_page, true, storage)}};
  return compare_with_image(change, resource_manager, replayed_page).has_value();
}

// Has one tuple, below gap_size unreferenced bytes.
Page make_heap_page(uint16_t infomask, size_t gap_size = 0, uint32_t xmin = 700) {
  Page page;
  PageView view(page);
  view.initialize(0);
  view.set_upper(kPageSize - gap_size);
  store(view.allocate_item(1, 32).data(), heap::TupleHeader{.xmin = xmin, .infomask = infomask});
  return page;
}

Page make_index_page(uint16_t flags) {
  Page page;
  PageView view(page);
  view.initialize(16);
  view.write<uint16_t>(kFlagsOffset, flags);
  return page;
}

TEST(ConsistencyMaskTest, FrozenTupleDiffersOnlyInHintComboAndMovedBits) {
  constexpr uint16_t kExpectedMask = 0xCC20;
  for (uint32_t bit = 1; bit <= 0x8000; bit <<= 1) {
    EXPECT_EQ(matches_image(kHeapId, make_heap_page(heap::kXminFrozen),
                            make_heap_page(heap::kXminFrozen ^ bit)),
              (bit & kExpectedMask) != 0)
        << bit;
  }
}

TEST(ConsistencyMaskTest, TupleOffsetsDifferOnlyIfThePrimaryHasUnreferencedStorage) {
  EXPECT_TRUE(matches_image(kHeapId, make_heap_page(0), make_heap_page(0, 64)));
  EXPECT_FALSE(matches_image(kHeapId, make_heap_page(0, 64), make_heap_page(0)));
  EXPECT_FALSE(matches_image(kHeapId, make_heap_page(0, 0, 701), make_heap_page(0, 64)));
}

TEST(ConsistencyMaskTest, GistPageDiffersOnlyInUnloggedFlags) {
  constexpr uint16_t kExpectedMask = 0x1C;
  for (uint32_t bit = 1; bit <= 0x8000; bit <<= 1) {
    EXPECT_EQ(matches_image(kGistId, make_index_page(0), make_index_page(bit)),
              (bit & kExpectedMask) != 0)
        << bit;
  }
}

TEST(ConsistencyMaskTest, BtreeLeftLinkDiffersOnlyOnAHalfDeadPage) {
  constexpr uint16_t kLeaf = 0x01;
  constexpr uint16_t kHalfDeadLeaf = 0x11;
  for (const uint16_t flags : {kLeaf, kHalfDeadLeaf}) {
    Page primary_page = make_index_page(flags);
    primary_page[kPageSize - 16] = 9;
    EXPECT_EQ(matches_image(kBtreeId, make_index_page(flags), primary_page), flags != kLeaf);
    primary_page[kPageSize - 12] = 9;  // The right link.
    EXPECT_FALSE(matches_image(kBtreeId, make_index_page(flags), primary_page));
  }
}

TEST(ConsistencyMaskTest, BtreeMetapageKeepsFieldsFromBeforeAnUpgrade) {
  const auto make_metapage = [](size_t lower, double tuple_count, BlockNumber root_block) {
    Page page = make_index_page(0x08);
    PageView view(page);
    view.set_lower(lower);
    view.write<BlockNumber>(32, root_block);
    view.write<double>(56, tuple_count);
    return page;
  };
  EXPECT_TRUE(matches_image(kBtreeId, make_metapage(72, -1, 3), make_metapage(64, 5000, 3)));
  EXPECT_FALSE(matches_image(kBtreeId, make_metapage(72, -1, 3), make_metapage(72, -1, 4)));
}

}  // namespace
}  // namespace pagestore::postgres
