#include "postgres/heap_outline.h"

#include <gtest/gtest.h>

#include "postgres/redo/heap_format.h"
#include "postgres/redo/resource_manager.h"

namespace pagestore::postgres {
namespace {

TEST(HeapOutlineTest, RedoRefusesAnOutlineWithAFlippedBit) {
  Page page{};
  store(&page[kPageLowerOffset],
        std::array<uint16_t, 4>{kPageHeaderSize, kPageSize, kPageSize, kPageSize | 4});
  BlockChange change;
  change.resource_manager = kHeapId;
  change.info = heap::kInplace;
  Page scratch_page{};
  for (size_t offset = 0; offset < kPageHeaderSize; ++offset) {
    HeapOutline outline;
    outline.assign(page);
    ASSERT_TRUE(outline.redo(change, /*is_base=*/false, scratch_page));
    const_cast<uint8_t&>(outline.get_bytes()[offset]) ^= 0x40;
    EXPECT_FALSE(outline.redo(change, /*is_base=*/false, scratch_page)) << offset;
    EXPECT_TRUE(outline.is_empty()) << offset;
  }
}

}  // namespace
}  // namespace pagestore::postgres
