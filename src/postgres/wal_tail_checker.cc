#include "postgres/wal_tail_checker.h"

#include <algorithm>

#include "postgres/record_reader.h"

namespace pagestore::postgres {

bool WalTailChecker::is_page_outdated(Lsn page_lsn) const {
  const auto header = load<WalPageHeader>(page_header_.data());
  const Lsn stated_lsn{header.page_lsn};
  if (header.magic == 0 || cursor_.end_lsn == Lsn{}) return false;
  const bool is_former_timeline = header.timeline != 0 && header.timeline < cursor_.timeline;
  if (page_lsn.value % cursor_.segment_size != stated_lsn.value % cursor_.segment_size) {
    // A promotion fills the rest of the new timeline's first segment with copies of its own page.
    return is_former_timeline && stated_lsn != Lsn{} && stated_lsn.value % kWalPageSize == 0 &&
           stated_lsn < cursor_.end_lsn;
  }
  // A promotion recycles the segments of the former timeline that it has not replayed.
  return is_former_timeline ||
         (stated_lsn < cursor_.end_lsn && cursor_.end_lsn - stated_lsn >= kWalPageSize);
}

Status WalTailChecker::check_bytes(ByteSpan bytes) {
  while (!bytes.empty()) {
    const size_t offset = position_.value % kWalPageSize;
    const Lsn page_lsn{position_.value - offset};
    const ByteSpan fragment = bytes.first(std::min(bytes.size(), kWalPageSize - offset));
    if (offset < page_header_.size()) {
      std::copy_n(fragment.begin(), std::min(fragment.size(), page_header_.size() - offset),
                  page_header_.begin() + offset);
    }
    has_nonzero_byte_ = (offset > 0 && has_nonzero_byte_) || !is_all_zeros(fragment);
    const bool has_header = offset + fragment.size() >= page_header_.size();
    if (has_nonzero_byte_ && has_header && !is_page_outdated(page_lsn)) {
      return make_error(
          ErrorCode::kInvalidWal,
          "lsn={}: the stream has a segment switch, zeros or a recycled page, and other "
          "content after that at lsn={}",
          tail_lsn_, position_);
    }
    position_ = position_ + fragment.size();
    bytes = bytes.subspan(fragment.size());
  }
  return {};
}

}  // namespace pagestore::postgres
