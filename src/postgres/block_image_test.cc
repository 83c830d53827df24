#include "postgres/block_image.h"

#include <gtest/gtest.h>
#include <lz4.h>
#include <zstd.h>

#include "postgres/page.h"
#include "postgres/wal_writer.h"

namespace pagestore::postgres {
namespace {

TEST(BlockImageTest, RestoresEachLibraryCompressionAndRefusesTruncatedInput) {
  Page page;
  PageView(page).initialize(16);
  PageView(page).append_item(to_bytes(std::string(1000, 'x')));
  Bytes content;
  const BlockImage plain = make_block_image(page, true, content);
  std::array<char, kPageSize> lz4_bytes{};
  std::array<char, kPageSize> zstd_bytes{};
  const size_t lz4_size =
      LZ4_compress_default(reinterpret_cast<const char*>(content.data()), lz4_bytes.data(),
                           static_cast<int>(content.size()), kPageSize);
  const size_t zstd_size =
      ZSTD_compress(zstd_bytes.data(), kPageSize, content.data(), content.size(), 1);
  for (const auto& [compression, bytes] :
       {std::pair{ImageCompression::kNone, plain.bytes},
        {ImageCompression::kLz4, to_bytes({lz4_bytes.data(), lz4_size})},
        {ImageCompression::kZstd, to_bytes({zstd_bytes.data(), zstd_size})}}) {
    BlockImage image{bytes, plain.hole_offset, plain.hole_length, compression};
    Page restored;
    restored.fill(0xFF);
    ASSERT_TRUE(restore_image(image, restored));
    EXPECT_EQ(restored, page);
    image.bytes = bytes.first(bytes.size() - 1);
    EXPECT_FALSE(restore_image(image, restored));
  }
}

TEST(BlockImageTest, RestoresPglzOverlappingMatchAndRefusesDistanceBeforeStart) {
  // Two literals, then a match of 18 + 4 bytes at distance 2.
  std::array<uint8_t, 6> bytes{0b100, 'a', 'b', 0x0F, 2, 4};
  const BlockImage image{bytes, 4, kPageSize - 24, ImageCompression::kPglz};
  Page page;
  ASSERT_TRUE(restore_image(image, page));
  EXPECT_EQ(to_text(ByteSpan(page).first(5)), std::string_view("abab\0", 5));
  EXPECT_EQ(to_text(ByteSpan(page).last(20)), "abababababababababab");
  bytes[4] = 3;
  EXPECT_FALSE(restore_image(image, page));
}

}  // namespace
}  // namespace pagestore::postgres
