#include "postgres/page_verification.h"

#include <algorithm>

#include "postgres/page.h"
#include "postgres/page_checksum.h"

namespace pagestore::postgres {

std::string find_page_defect(const Page& page, BlockNumber block, bool has_data_checksums) {
  if (is_page_new(page)) {
    return is_page_all_zeros(page) ? "" : "invalid page header: pd_upper=0 in a nonzero page";
  }
  const auto get_field = [&](size_t offset) { return load<uint16_t>(&page[offset]); };
  if (has_data_checksums) {
    const uint16_t stored = get_field(kPageChecksumOffset);
    if (const uint16_t computed = compute_page_checksum(page.data(), block); computed != stored) {
      return fmt::format("page checksum mismatch: pd_checksum={} computed={}", stored, computed);
    }
  }
  const uint16_t flags = get_field(kPageFlagsOffset);
  const uint16_t lower = get_field(kPageLowerOffset);
  const uint16_t upper = get_field(kPageUpperOffset);
  const uint16_t special = get_field(kPageSpecialOffset);
  if (flags <= (kPageHasFreeLinePointers | kPageFull | kPageAllVisible) && lower <= upper &&
      upper <= special && special <= kPageSize && special == align_to_8(special)) {
    return {};
  }
  return fmt::format("invalid page header: pd_flags={:#x} pd_lower={} pd_upper={} pd_special={}",
                     flags, lower, upper, special);
}

Page make_invalid_page_marker() {
  Page page{};
  store(page.data(), UINT64_MAX);
  store<uint16_t>(&page[kPageLowerOffset], kPageHeaderSize);
  store<uint16_t>(&page[kPageUpperOffset], kPageHeaderSize);
  store<uint16_t>(&page[kPageSpecialOffset], kPageHeaderSize);
  std::ranges::copy(to_bytes("invalid page in the base backup"), &page[kPageHeaderSize]);
  return page;
}

bool is_invalid_page_marker(const Page& page) {
  return load<uint64_t>(page.data()) == UINT64_MAX && page == make_invalid_page_marker();
}

Failure make_invalid_page_error(const PageKey& key, Lsn lsn) {
  return make_error(ErrorCode::kCorruption,
                    "key={} had an invalid checksum or header in the base backup, and no record up "
                    "to lsn={} has replaced the page",
                    key, lsn);
}

}  // namespace pagestore::postgres
