#include "postgres/page_mask.h"

#include <algorithm>

#include "postgres/page.h"

namespace pagestore::postgres {
namespace {

constexpr Page kZeroPage{};
// A BRIN range map page keeps its content between pd_lower and pd_upper.
constexpr uint16_t kBrinRangeMapPageType = 0xF092;
constexpr size_t kBrinSpecialOffset = kPageSize - 8;

struct ByteRange {
  size_t start = kPageHeaderSize;
  size_t end = kPageHeaderSize;
};

// Returns the masked range after the header, or the whole page.
ByteRange find_masked_range(Fork fork, const Page& page) {
  if (is_map_fork(fork)) {
    const size_t content_offset = kPageHeaderSize + (fork == Fork::kFsm ? sizeof(uint32_t) : 0);
    const bool is_empty =
        std::memcmp(&page[content_offset], kZeroPage.data(), kPageSize - content_offset) == 0;
    return is_empty ? ByteRange{0, kPageSize} : ByteRange{kPageHeaderSize, content_offset};
  }
  const size_t lower = load<uint16_t>(&page[kPageLowerOffset]);
  const size_t upper = load<uint16_t>(&page[kPageUpperOffset]);
  const size_t special_offset = load<uint16_t>(&page[kPageSpecialOffset]);
  const bool is_range_map = special_offset == kBrinSpecialOffset &&
                            load<uint16_t>(&page[kPageSize - 2]) == kBrinRangeMapPageType;
  if (is_range_map || lower < kPageHeaderSize || lower > upper || upper > special_offset ||
      special_offset > kPageSize) {
    return {};
  }
  return {lower, upper};
}

}  // namespace

void mask_page(Fork fork, Page& page) {
  const ByteRange range = find_masked_range(fork, page);
  std::fill(page.begin() + range.start, page.begin() + range.end, 0);
  store<uint16_t>(&page[kPageChecksumOffset], 0);
}

uint32_t compute_page_digest(Fork fork, const Page& page) {
  const ByteRange range = find_masked_range(fork, page);
  if (range.start == 0) return compute_crc32c(kZeroPage);
  const ByteSpan bytes(page);
  uint32_t crc = 0;
  size_t offset = 0;
  if (load<uint16_t>(&page[kPageChecksumOffset]) != 0) {
    std::array<uint8_t, kPageFlagsOffset> prefix{};
    std::copy_n(page.begin(), kPageChecksumOffset, prefix.begin());
    crc = compute_crc32c(prefix);
    offset = prefix.size();
  }
  crc = compute_crc32c(bytes.subspan(offset, range.start - offset), crc);
  crc = compute_crc32c(ByteSpan(kZeroPage).first(range.end - range.start), crc);
  return compute_crc32c(bytes.subspan(range.end), crc);
}

}  // namespace pagestore::postgres
