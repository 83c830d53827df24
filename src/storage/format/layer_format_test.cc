#include "storage/format/layer_format.h"

#include <gtest/gtest.h>

#include "storage/format/layer_encoder.h"
#include "storage/format/page_payload.h"
#include "storage/testing/piece_factory.h"

namespace pagestore::storage {
namespace {

KeyedPiece make_item(BlockNumber block, uint64_t lsn, std::optional<PageDigests> digests = {}) {
  const PageKey key{{{1663, 5}, 16384}, Fork::kMain, block};
  return {make_layer_key(key, 1 << 30), {PieceKind::kBlockDelta, key, Lsn{lsn}, digests, {}}};
}

std::string format_item(const KeyedPiece& item) {
  const Piece& piece = item.piece;
  const PageDigests digests = piece.digests.value_or(PageDigests{});
  return fmt::format("{} {} {} {} {};", piece.key, piece.lsn, piece.digests.has_value(),
                     digests.before, digests.after);
}

std::string format_block(const Buffer& stored) {
  const Buffer content = decompress_blocks(stored).value();
  std::string text;
  DataBlockReader reader(content);
  for (KeyedPiece item; reader.read(item);) text += format_item(item);
  return reader.has_failed() ? "malformed" : text;
}

TEST(LayerFormatTest, BlockKeepsDescendingLsnsAndLinkedAndUnlinkedDigests) {
  Bytes content;
  std::string expected;
  DataBlockWriter writer;
  for (const KeyedPiece& item :
       {make_item(1, 900, {{1, 2}}), make_item(1, 901, {{2, 3}}), make_item(1, 902, {{4, 0}}),
        make_item(1, 903), make_item(1, 904, {{0, 5}}), make_item(2, 7, {{5, 6}}),
        make_item(9, UINT64_MAX - 1), make_item(10, 1)}) {
    writer.append(content, item);
    expected += format_item(item);
  }
  Bytes frame;
  append_frame(frame, content, Compression::kLz4);
  EXPECT_EQ(format_block(Bytes(frame)), expected);

  KeyedPiece item;
  EXPECT_FALSE(DataBlockReader(frame).read(item));
}

TEST(LayerFormatTest, BlockOfVersion1IsReadable) {
  Bytes block;
  block.push_back(0x20);
  append_fixed(block, make_item(1, 0).key);
  // Two LSNs of block 1, the second with digests, and an absolute LSN of block 3.
  block.append(std::array<uint8_t, 17>{100, 0, 0x10, 5, 1, 0, 0, 0, 2, 0, 0, 0, 0, 0x40, 2, 50, 0});
  EXPECT_EQ(format_block(std::move(block)), format_item(make_item(1, 100)) +
                                                format_item(make_item(1, 105, {{1, 2}})) +
                                                format_item(make_item(3, 50)));
}

TEST(LayerFormatTest, PagePayloadOmitsARunOfZerosAtAnyOffset) {
  for (const size_t offset : {0, 1, 63, 64, 4000, 8064}) {
    for (const size_t length : {size_t{0}, size_t{5}, size_t{128}, kPageSize - offset}) {
      Page page;
      page.fill(7);
      std::fill_n(&page[offset], length, 0);
      Bytes payload;
      append_page_payload(payload, page);
      EXPECT_EQ(payload.size(), length < 128 ? kPageSize : kPageSize - length + 4);
      Page decoded;
      decoded.fill(9);
      ASSERT_TRUE(decode_page_payload(payload, decoded));
      EXPECT_EQ(decoded, page);
      EXPECT_FALSE(decode_page_payload(ByteSpan(payload).first(payload.size() - 1), decoded));
    }
  }
}

TEST(LayerFormatTest, NearlyEmptyPageTakesFewerThan32BytesWithItsIndex) {
  constexpr BlockNumber kPageCount = 50'000;
  LayerEncoder encoder{StorageOptions()};
  for (BlockNumber block = 0; block < kPageCount; ++block) {
    const Page page = testing::make_page(mix_bits(block));
    KeyedPiece item = make_item(block, 1 << 24);
    item.piece.kind = PieceKind::kImportedPage;
    item.piece.payload = page;
    encoder.add_piece(item);
  }
  encoder.finish({});
  const uint64_t byte_count = encoder.take_chunks().back().completed_file->byte_count;
  EXPECT_LT(byte_count, 32 * kPageCount);
}

// Returns the entries of a leaf whose blocks are consecutive pages, at scattered LSNs. With
// has_irregular_entries, some repeat a key, start another stripe or relation, or follow a gap.
std::vector<IndexEntry> make_leaf_entries(size_t entry_count, bool has_irregular_entries) {
  std::vector<IndexEntry> entries;
  IndexEntry entry{.first_key = {1, 2, 3}, .block = {.offset = 8}};
  for (uint64_t index = 1; index <= entry_count; ++index) {
    const uint64_t random = mix_bits(mix_bits(index));
    const uint64_t kind = has_irregular_entries ? random % 8 : 7;
    entry.is_continuation = kind == 0;
    entry.first_lsn = kind == 0 ? entry.first_lsn + 1 : Lsn{(uint64_t{1} << 44) + (random >> 34)};
    entry.first_key.page += kind == 0 ? 0 : (kind == 1 ? uint64_t{1} << 40 : 1);
    entry.first_key.prefix += kind == 2;
    entry.first_key.directory += kind == 3;
    entry.block = {entry.block.offset + entry.block.byte_count + (kind == 4 ? 100 : 0),
                   static_cast<uint32_t>(random % kPageSize), static_cast<uint32_t>(random >> 8)};
    entries.push_back(entry);
  }
  return entries;
}

IndexBlock make_leaf(std::span<const IndexEntry> entries, bool has_bases = true) {
  Bytes bytes;
  std::vector<FilterItem> items;
  for (const IndexEntry& entry : entries)
    items.push_back({compute_key_hash(entry.first_key.get_page_key()), has_bases});
  IndexBlock::append_encoding(bytes, entries, items);
  return IndexBlock::decode(bytes).value();
}

TEST(IndexBlockTest, PackedLeafReturnsEachEntry) {
  for (const size_t entry_count : {1, 15, 16, 17, 128}) {
    const std::vector<IndexEntry> entries = make_leaf_entries(entry_count, true);
    const IndexBlock leaf = make_leaf(entries);
    for (size_t index = 0; index < entry_count; ++index) {
      const IndexEntry& expected = entries[index];
      const IndexEntries unpacked = leaf.unpack_entries(index);
      ASSERT_EQ(unpacked.size(), entry_count - index);
      EXPECT_EQ(std::memcmp(unpacked.data(), &expected, unpacked.size() * sizeof(IndexEntry)), 0);
      const IndexBlock::Match match = leaf.find_entry(expected.first_key, expected.first_lsn);
      EXPECT_EQ(match.index, index);
      EXPECT_EQ(std::memcmp(&match.entry, &expected, sizeof(IndexEntry)), 0);
      EXPECT_EQ(leaf.find_entry(expected.first_key, expected.first_lsn - 1).index,
                index > 0 ? index - 1 : 0);
    }
  }
}

TEST(IndexBlockTest, PagesOfTwoTebibytesHaveAnIndexBelowFourGibibytes) {
  constexpr size_t kPageCount = 128;
  const std::vector<IndexEntry> entries = make_leaf_entries(kPageCount, false);
  const size_t dense_bytes = make_leaf(entries).get_memory_bytes();
  std::vector<IndexEntry> two_stripes = entries;
  two_stripes.back().first_key.prefix += 1 << 8;
  const size_t filtered_bytes = make_leaf(two_stripes).get_memory_bytes();
  EXPECT_LE(filtered_bytes, 20 * kPageCount);
  // A stripe of 2,048 pages has 16 leaves.
  constexpr size_t kStripeCount = 2048 * kGiB / kPageSize / 2048;
  EXPECT_LE(kStripeCount * (15 * dense_bytes + filtered_bytes), 4 * kGiB);
}

TEST(IndexBlockTest, OnlyALeafOfConsecutiveBasesDropsItsFilter) {
  std::vector<IndexEntry> entries = make_leaf_entries(128, false);
  const IndexBlock dense = make_leaf(entries);
  EXPECT_TRUE(dense.copy_filter_words().empty());
  for (size_t index = 0; index < entries.size(); ++index) {
    const IndexEntry& entry = entries[index];
    EXPECT_TRUE(dense.may_have_key(compute_key_hash(entry.first_key.get_page_key())));
    EXPECT_EQ(dense.find_entry(entry.first_key, entry.first_lsn).entry.block.crc, entry.block.crc);
  }
  EXPECT_FALSE(make_leaf(entries, /*has_bases=*/false).copy_filter_words().empty());
  ++entries.back().first_key.page;
  EXPECT_FALSE(make_leaf(entries).copy_filter_words().empty());
}

}  // namespace
}  // namespace pagestore::storage
