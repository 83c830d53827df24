// The comparison with stock recovery in tests/oracle covers what a server logs in practice. These
// tests cover the remaining paths, and the rejection of impossible records.
#include <gmock/gmock.h>

#include <map>

#include "postgres/redo/index_page.h"
#include "postgres/wal_decoder.h"
#include "postgres/wal_test_support.h"

namespace pagestore::postgres::test_support {
namespace {

using index_redo::IndexTupleHeader;
using index_redo::kInvalidBlock;
using index_redo::pack_block;
using index_redo::TupleId;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr size_t kSpecialOffset = kPageSize - 16;  // Of B-tree, hash and GiST pages.

TestRecord::Block make_new_block(uint8_t id, BlockNumber block, Bytes data = {}) {
  TestRecord::Block result = make_block(id, block, std::move(data));
  result.reference.will_initialize = true;
  return result;
}

Bytes make_index_tuple(ItemNumber heap_item, uint64_t key) {
  return pack_values(IndexTupleHeader{{pack_block(1), heap_item}, 16}, key);
}

class IndexRedoTest : public testing::Test {
 protected:
  // Returns the error message, or an empty string.
  std::string apply_record(const TestRecord& record) {
    const WalCursor cursor = writer.get_cursor();
    append_record(writer, record);
    const Bytes chunk = writer.take_chunk();
    WalDecoder decoder;
    decoder.start_chunk(cursor, chunk);
    const Result<const DecodedRecord*> decoded = decoder.read_record();
    if (!decoded) return to_string(decoded.error());
    for (const BlockEffect& effect : (*decoded)->effects.blocks) {
      const BlockChange change = make_block_change(cursor, (*decoded)->record, effect.block_index);
      const Result<RedoResult> result = redo_block(change, pages[change.block.key.block]);
      if (!result) return to_string(result.error());
    }
    return {};
  }

  PageView get_view(BlockNumber block) { return PageView(pages[block]); }

  template <typename T, size_t kCount>
  std::array<T, kCount> read_array(BlockNumber block, size_t offset) {
    return get_view(block).read<std::array<T, kCount>>(offset);
  }

  // Makes block 1 a B-tree leaf whose only item is a posting tuple with heap items 2, 4 and 6.
  void create_posting_tuple() {
    get_view(1).initialize(16);
    for (const ItemNumber heap_item : {2, 4, 6}) {
      get_view(1).append_item(make_index_tuple(heap_item, 7));
    }
    ASSERT_EQ(apply_record(make_deduplication(1, 3)), "");
  }

  static TestRecord make_deduplication(uint16_t first_item, uint16_t item_count) {
    return {kBtreeId,
            0x60,
            pack_values<uint16_t>(1),
            {make_block(0, 1, pack_values(first_item, item_count))}};
  }

  // A hash index with the metapage in block 0 and its first bitmap page in block 3.
  void create_hash_index(double tuple_count) {
    ASSERT_EQ(
        apply_record(
            {kHashId, 0x00, pack_values(tuple_count, 450U, uint16_t{10}), {make_new_block(0, 0)}}),
        "");
    ASSERT_EQ(
        apply_record(
            {kHashId, 0x10, pack_values<uint16_t>(4096), {make_new_block(0, 3), make_block(1, 0)}}),
        "");
  }

  WalWriter writer;
  std::map<BlockNumber, Page> pages;
};

TEST_F(IndexRedoTest, DecoderRejectsRecordsThatContradictTheirType) {
  const Bytes item = pack_values<ItemNumber>(1);
  EXPECT_THAT(apply_record({kBtreeId, 0x00, {}, {make_block(0, 1)}}),
              HasSubstr("main data is too short"));
  EXPECT_THAT(apply_record({kBtreeId, 0x10, item, {make_block(0, 1)}}),
              HasSubstr("required block reference is missing"));
  EXPECT_THAT(apply_record({kBtreeId, 0x00, item, {make_block(0, 1), make_block(32, 2)}}),
              HasSubstr("no block reference with this ID"));
  EXPECT_THAT(apply_record({kBtreeId, 0x00, item, {make_new_block(0, 1)}}),
              HasSubstr("must not have WILL_INIT"));
  EXPECT_THAT(apply_record({kBtreeId, 0xE0, {}, {make_block(0, 0)}}), HasSubstr("lacks WILL_INIT"));
  EXPECT_THAT(apply_record({kGinId, 0x40, {}, {make_block(0, 1)}}),
              HasSubstr("lacks an applied image"));
  EXPECT_THAT(apply_record({kBtreeId, 0xF0}), HasSubstr("unknown record type"));
}

TEST_F(IndexRedoTest, GistAssignLsnIsAcceptedAndChangesNoPage) {
  EXPECT_EQ(apply_record({kGistId, 0x70, pack_values(0)}), "");
  EXPECT_TRUE(pages.empty());
}

TEST_F(IndexRedoTest, BtreeInsertInsidePostingTupleDisplacesItsLastTupleId) {
  create_posting_tuple();
  Bytes data = pack_values<uint16_t>(1);
  data.append(make_index_tuple(3, 7));
  ASSERT_EQ(apply_record({kBtreeId, 0x50, pack_values<ItemNumber>(2), {make_block(0, 1, data)}}),
            "");
  const auto ids = load<std::array<TupleId, 3>>(get_view(1).get_item(1).data() + 16);
  EXPECT_THAT((std::array{ids[0].item, ids[1].item, ids[2].item}), ElementsAre(2, 3, 4));
  EXPECT_EQ(to_text(get_view(1).get_item(2)), to_text(make_index_tuple(6, 7)));
}

TEST_F(IndexRedoTest, BtreeRejectsPostingIndexesOutOfRange) {
  for (const uint16_t posting_index : {0, 3}) {
    create_posting_tuple();
    Bytes data = pack_values(posting_index);
    data.append(make_index_tuple(3, 7));
    EXPECT_THAT(
        apply_record({kBtreeId, 0x50, pack_values<ItemNumber>(2), {make_block(0, 1, data)}}),
        HasSubstr("posting list index is out of range"));
  }
  create_posting_tuple();
  const Bytes removal = pack_values(std::array<uint16_t, 3>{1, 1, 3});
  EXPECT_THAT(
      apply_record(
          {kBtreeId, 0xC0, pack_values<uint16_t, uint16_t>(0, 1), {make_block(0, 1, removal)}}),
      HasSubstr("unsorted or out of range"));
}

TEST_F(IndexRedoTest, BtreeRejectsDeduplicationBeyondTheLastItem) {
  create_posting_tuple();
  EXPECT_THAT(apply_record(make_deduplication(1, 65535)), HasSubstr("item number is out of range"));
}

TEST_F(IndexRedoTest, BtreeRejectsPageOfAnotherAccessMethod) {
  get_view(1).initialize(8);
  EXPECT_THAT(apply_record(make_deduplication(1, 2)), HasSubstr("another access method"));
}

TEST_F(IndexRedoTest, HashBucketCountIsRoundedUpToASplitPoint) {
  constexpr size_t kHighestBucketOffset = 48;
  // Each array is the highest bucket, the high mask, the low mask and the split point.
  const std::map<double, std::array<uint32_t, 4>> expected_fields{
      {-5, {1, 3, 1, 1}},
      {5120, {511, 1023, 511, 9}},
      {5130, {639, 1023, 511, 10}},
      {10240, {1023, 2047, 1023, 13}},
      {1e300, {0x3FFFFFFF, 0x7FFFFFFF, 0x3FFFFFFF, 93}}};
  for (const auto& [tuple_count, expected] : expected_fields) {
    create_hash_index(tuple_count);
    EXPECT_EQ((read_array<uint32_t, 4>(0, kHighestBucketOffset)), expected) << tuple_count;
  }
}

// A server needs a second bitmap page only after 32,768 overflow pages.
TEST_F(IndexRedoTest, HashOverflowPageWithNewBitmapPageCountsBothPages) {
  constexpr size_t kBitmapCountOffset = 68;
  constexpr size_t kOverflowCountsOffset = 76;
  constexpr size_t kBitmapBlocksOffset = 468;
  create_hash_index(0);
  get_view(1).initialize(16);
  ASSERT_EQ(apply_record({kHashId,
                          0x30,
                          pack_values(uint16_t{4096}, uint8_t{0}),
                          {make_new_block(0, 9, pack_values(0U)), make_block(1, 1),
                           make_new_block(3, 8), make_block(4, 0, pack_values(2U))}}),
            "");
  EXPECT_EQ(get_view(0).read<uint32_t>(kBitmapCountOffset), 2U);
  EXPECT_THAT((read_array<uint32_t, 3>(0, kOverflowCountsOffset)), ElementsAre(0, 3, 0));
  EXPECT_THAT((read_array<uint32_t, 3>(0, kBitmapBlocksOffset)), ElementsAre(3, 8, 0));
  EXPECT_EQ(get_view(8).get_lower(), kPageHeaderSize + 4096);
}

// A server frees only the last page of a chain, so it never logs reference 4.
TEST_F(IndexRedoTest, HashSqueezeRelinksBothNeighborsAndLeavesTheLockedPage) {
  create_hash_index(0);
  for (const BlockNumber block : {4, 5, 6}) get_view(block).initialize(16);
  const Bytes main_data = pack_values(4U, 6U, uint16_t{0}, uint8_t{0}, uint8_t{1});
  ASSERT_EQ(apply_record({kHashId,
                          0x80,
                          main_data,
                          {make_block(0, 1), make_block(1, 4), make_block(2, 5), make_block(4, 6),
                           make_block(5, 3, pack_values(9U))}}),
            "");
  EXPECT_FALSE(pages.contains(1));
  EXPECT_THAT((read_array<BlockNumber, 2>(4, kSpecialOffset)), ElementsAre(0, 6));
  EXPECT_THAT((read_array<BlockNumber, 2>(5, kSpecialOffset)),
              ElementsAre(kInvalidBlock, kInvalidBlock));
  EXPECT_THAT((read_array<BlockNumber, 2>(6, kSpecialOffset)), ElementsAre(4, 0));
  EXPECT_THAT((read_array<uint8_t, 3>(3, kPageHeaderSize)), ElementsAre(0xFF, 0xFD, 0xFF));
}

TEST_F(IndexRedoTest, HashSplitCompleteChangesRestoredImages) {
  TestRecord record{kHashId,
                    0x60,
                    pack_values<uint16_t, uint16_t>(0x42, 0x02),
                    {make_block(0, 1), make_block(1, 2)}};
  get_view(9).initialize(16);
  for (TestRecord::Block& block : record.blocks) attach_image(block, pages[9], true);
  ASSERT_EQ(apply_record(record), "");
  EXPECT_EQ(get_view(1).read<uint16_t>(kSpecialOffset + 12), 0x42);
  EXPECT_EQ(get_view(2).read<uint16_t>(kSpecialOffset + 12), 0x02);
}

TEST_F(IndexRedoTest, GistUpdateClearsFollowRightInTheRestoredImageOfTheChild) {
  constexpr uint16_t kLeaf = 0x1;
  constexpr uint16_t kFollowRight = 0x8;
  get_view(0).initialize(16);
  get_view(9).initialize(16);
  get_view(9).write<uint16_t>(kSpecialOffset + 12, kLeaf | kFollowRight);
  TestRecord record{kGistId,
                    0x00,
                    pack_values<uint16_t, uint16_t>(0, 1),
                    {make_block(0, 0, make_index_tuple(1, 7)), make_block(1, 5)}};
  attach_image(record.blocks[1], pages[9], true);
  ASSERT_EQ(apply_record(record), "");
  EXPECT_THAT((read_array<uint32_t, 2>(5, kSpecialOffset)),
              ElementsAre(0, writer.get_cursor().end_lsn.value));
  EXPECT_EQ(get_view(5).read<uint16_t>(kSpecialOffset + 12), kLeaf);
}

// Only a cluster that was upgraded from PostgreSQL 9.3 or older has such a page.
TEST_F(IndexRedoTest, GinCompressesLegacyLeafBeforeAddingItems) {
  constexpr size_t kDataOffset = 32;
  PageView view = get_view(1);
  view.initialize(8);
  view.write<std::array<uint16_t, 2>>(kPageSize - 4, {2, 0x03});  // Two items on a data leaf.
  view.write<std::array<TupleId, 2>>(kDataOffset, {{{pack_block(0), 1}, {pack_block(1), 1}}});
  const Bytes actions =
      pack_values(uint16_t{1}, uint8_t{0}, uint8_t{4}, uint16_t{1}, TupleId{pack_block(0), 6});
  ASSERT_EQ(apply_record({kGinId, 0x20, pack_values<uint16_t>(3), {make_block(0, 1, actions)}}),
            "");
  // The first ID, 3 bytes of differences (5 and 2,043), and padding.
  EXPECT_THAT((read_array<uint8_t, 12>(1, kDataOffset)),
              ElementsAre(0, 0, 0, 0, 1, 0, 3, 0, 5, 0xFB, 0x0F, 0));
  EXPECT_EQ(view.get_lower(), kDataOffset + 12);
  EXPECT_THAT((read_array<uint16_t, 2>(1, kPageSize - 4)), ElementsAre(0, 0x83));
}

// A server logs an index build as page images, so it never sets the flag.
TEST_F(IndexRedoTest, SpgistMoveDuringIndexBuildLeavesPlaceholderInsteadOfRedirect) {
  const Bytes inner_tuple = pack_values(std::array<uint16_t, 4>{0, 0, 8, 0});
  for (const uint32_t is_index_build : {0, 1}) {
    get_view(1).initialize(8);
    get_view(1).append_item(inner_tuple);
    // Item 1 moves to item 1 of a new page; no reference holds the parent.
    Bytes main_data = pack_values(std::array<uint16_t, 6>{1, 1, 0xFF01}, 700U, is_index_build);
    main_data.append(inner_tuple);
    ASSERT_EQ(apply_record({kSpgistId, 0x30, main_data, {make_block(0, 1), make_new_block(1, 2)}}),
              "");
    EXPECT_EQ(get_view(1).get_item(1)[0] & 3, is_index_build != 0 ? 3 : 1);
    EXPECT_THAT((read_array<uint16_t, 2>(1, kPageSize - 6)),
                ElementsAre(1 - is_index_build, is_index_build));
  }
}

TEST_F(IndexRedoTest, BrinRejectsZeroPagesPerRange) {
  get_view(1).initialize(8);
  get_view(2).initialize(8);
  EXPECT_THAT(apply_record({kBrinId,
                            0x50,
                            pack_values(0U, 5U, ItemNumber{1}),
                            {make_block(0, 1), make_block(1, 2)}}),
              HasSubstr("pages_per_range is 0"));
}

TEST_F(IndexRedoTest, GenericFragmentMayEndAtButNotBeyondThePage) {
  const auto make_record = [](uint16_t offset) -> TestRecord {
    return {kGenericId, 0x00, {}, {make_block(0, 1, pack_values(offset, uint16_t{4}, 77U))}};
  };
  get_view(1).initialize(8);
  get_view(1).write<uint8_t>(100, 1);
  ASSERT_EQ(apply_record(make_record(kPageSize - 4)), "");
  EXPECT_EQ(get_view(1).read<uint32_t>(kPageSize - 4), 77U);
  EXPECT_EQ(get_view(1).read<uint8_t>(100), 0);
  EXPECT_THAT(apply_record(make_record(kPageSize - 3)), HasSubstr("exceeds the page"));
}

}  // namespace
}  // namespace pagestore::postgres::test_support
