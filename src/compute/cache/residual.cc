#include "compute/cache/residual.h"

#include "base/compression.h"
#include "compute/metrics.h"

namespace pagestore::compute {
namespace {

constexpr size_t kMaxDifferenceBytes = 512;
// This object, its cache entry, and their allocations.
constexpr size_t kOverheadBytes = 224;

void apply_xor(MutableByteSpan page, ByteSpan other_page) {
  std::ranges::transform(page, other_page, page.begin(), std::bit_xor());
}

}  // namespace

Residual::Residual(LocalSpace& space, ResidualCause cause, const Buffer& written_page,
                   ByteSpan stored_page, Lsn read_lsn)
    : space_(space), cause_(cause), page_crc_(compute_crc32c(written_page)) {
  auto difference = load<Page>(written_page.data());
  // These residuals last, so a base would hold back retention.
  const bool may_have_base = cause != ResidualCause::kSequence &&
                             cause != ResidualCause::kFreeSpaceMap &&
                             read_lsn >= space.min_base_lsn_;
  // A page that has only been allocated is all zeros, whatever the store has by now.
  if (may_have_base && difference != Page{} && !stored_page.empty() &&
      load<Page>(stored_page.data()) != Page{}) {
    apply_xor(difference, stored_page);
    base_lsn_ = read_lsn;
  }
  Bytes frame;
  append_frame(frame, difference, Compression::kZstd);
  if (frame.size() <= kMaxDifferenceBytes) {
    difference_.assign(frame.begin(), frame.end());
  } else {
    whole_page_ = space_.blocks_.add_block(written_page);
    base_lsn_ = kNoBase;
  }
  space_.memory_bytes_ += count_memory_bytes();
  ++space_.counts_by_base_lsn_[base_lsn_];
  get_metrics().get_residuals(cause_).created_count.Increment();
  update_metrics(1);
}

Residual::~Residual() {
  space_.memory_bytes_ -= count_memory_bytes();
  if (--space_.counts_by_base_lsn_[base_lsn_] == 0) space_.counts_by_base_lsn_.erase(base_lsn_);
  update_metrics(-1);
}

size_t Residual::count_memory_bytes() const { return difference_.size() + kOverheadBytes; }

void Residual::update_metrics(double sign) const {
  const ResidualMetrics& metrics = get_metrics().get_residuals(cause_);
  metrics.count.Increment(sign);
  metrics.bytes.Increment(
      sign * static_cast<double>(count_memory_bytes() + (whole_page_ ? kPageSize : 0)));
}

Task<Result<Buffer>> Residual::restore_page(Buffer base_page) const {
  if (whole_page_) co_return co_await BlockFile::read_block(whole_page_);
  CO_ASSIGN_OR_RETURN(const Buffer difference,
                      decode_frames(Buffer(nullptr, difference_), kPageSize));
  Bytes page(difference);
  apply_xor(page, base_page);
  if (compute_crc32c(page) == page_crc_) co_return Buffer(std::move(page));
  co_return make_error(ErrorCode::kCorruption,
                       "the residual does not match the store's page at base_lsn={}", base_lsn_);
}

}  // namespace pagestore::compute
