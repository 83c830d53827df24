#include "postgres/page_mask.h"

#include <gtest/gtest.h>

#include "postgres/free_space_map.h"
#include "postgres/page.h"
#include "postgres/visibility_map.h"

namespace pagestore::postgres {
namespace {

// Returns the number of bytes whose change leaves the digest equal, and checks that each digest is
// the CRC of the masked page.
size_t count_masked_bytes(Fork fork, const Page& page) {
  size_t masked_count = 0;
  for (size_t offset = 0; offset < kPageSize; ++offset) {
    Page changed = page;
    changed[offset] ^= 0x80;
    const uint32_t digest = compute_page_digest(fork, changed);
    mask_page(fork, changed);
    EXPECT_EQ(digest, compute_crc32c(changed));
    const bool is_bound = offset >= kPageLowerOffset && offset < kPageSpecialOffset;
    masked_count += !is_bound && digest == compute_page_digest(fork, page);
  }
  return masked_count;
}

TEST(PageMaskTest, StandardPageHidesChecksumAndFreeRange) {
  Page page;
  PageView view(page);
  view.initialize(0);
  view.append_item(to_bytes("12345678"));
  EXPECT_EQ(count_masked_bytes(Fork::kMain, page), 2 + view.get_upper() - view.get_lower());
}

TEST(PageMaskTest, BrinRangeMapPageHidesOnlyChecksum) {
  Page page;
  PageView(page).initialize(8);
  store<uint16_t>(&page[kPageSize - 2], 0xF092);
  EXPECT_EQ(count_masked_bytes(Fork::kMain, page), 2);
}

TEST(PageMaskTest, MapPagesHideOnlyChecksumAndNextSlot) {
  Page vm_page{};
  set_vm_bits(vm_page, 7, kVmAllVisible);
  EXPECT_EQ(count_masked_bytes(Fork::kVm, vm_page), 2);
  Page fsm_page{};
  set_fsm_leaf_slot(fsm_page, 7, 1);
  EXPECT_EQ(count_masked_bytes(Fork::kFsm, fsm_page), 6);
}

TEST(PageMaskTest, EmptyMapPageEqualsZeros) {
  Page page;
  PageView(page).initialize(0);
  PageView(page).set_lsn(Lsn{8});
  EXPECT_EQ(compute_page_digest(Fork::kVm, page), compute_page_digest(Fork::kVm, Page{}));
  EXPECT_NE(compute_page_digest(Fork::kMain, page), compute_page_digest(Fork::kMain, Page{}));
}

}  // namespace
}  // namespace pagestore::postgres
