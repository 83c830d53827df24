#include "compute/wal/received_wal.h"

#include "compute/metrics.h"
#include "postgres/wal_format.h"

namespace pagestore::compute {
namespace {

using postgres::kWalPageSize;

constexpr size_t kMaxKeptBytes = 32 * kMiB;

}  // namespace

ReceivedWal::ReceivedWal(Scheduler& scheduler, Database& database,
                         const postgres::WalCursor& start_cursor, Lsn base_lsn)
    : start_cursor_(start_cursor),
      reader_(scheduler, database),
      replayed_lsn_(base_lsn),
      min_recovery_lsn_(base_lsn),
      restart_lsn_(base_lsn),
      read_end_lsn_(start_cursor.end_lsn),
      written_end_lsn_(start_cursor.end_lsn) {
  reader_.enable_sharing(get_metrics().log_reads);
}

// A WAL receiver starts by writing its first segment again, with the same records.
Task<Status> ReceivedWal::write_bytes(Lsn lsn, Buffer bytes) {
  const Lsn end_lsn = lsn + bytes.size();
  if (lsn > written_end_lsn_) {
    co_return make_error(ErrorCode::kInvalidWal, "the write at lsn={} leaves a gap after lsn={}",
                         lsn, written_end_lsn_);
  }
  if (end_lsn <= written_end_lsn_) co_return {};
  writes_.push_back(
      {written_end_lsn_, bytes.get_slice(written_end_lsn_ - lsn, end_lsn - written_end_lsn_)});
  written_end_lsn_ = end_lsn;
  while (writes_.size() > 1 && (writes_[1].lsn + kWalPageSize <= replayed_lsn_ ||
                                writes_[1].lsn + kMaxKeptBytes <= end_lsn)) {
    writes_.pop_front();
  }
  co_return {};
}

Task<Result<Buffer>> ReceivedWal::read_page(Lsn page_lsn, bool allows_gaps) {
  // Recovery reads the same page again, the next page, or the first page of the next segment.
  const uint32_t segment_size = start_cursor_.segment_size;
  if (page_lsn <= read_end_lsn_ + (page_lsn.value % segment_size == 0 ? segment_size : 0))
    read_end_lsn_ = std::max(read_end_lsn_, page_lsn + kWalPageSize);
  const size_t size = std::clamp(written_end_lsn_, page_lsn, page_lsn + kWalPageSize) - page_lsn;
  Bytes page;
  page.reserve(kWalPageSize);
  if (writes_.empty() || page_lsn < writes_.front().lsn) {
    CO_ASSIGN_OR_RETURN(
        const Buffer bytes,
        co_await (allows_gaps ? reader_.read_page_with_gaps(start_cursor_, page_lsn, size)
                              : reader_.read_wal(page_lsn, size)));
    page.append(bytes);
  }
  for (auto write = std::ranges::upper_bound(writes_, page_lsn, {}, &Write::get_end_lsn);
       page.size() < size; ++write) {
    const ByteSpan rest = ByteSpan(write->bytes).subspan(page_lsn + page.size() - write->lsn);
    page.append(rest.first(std::min(rest.size(), size - page.size())));
  }
  std::fill_n(page.extend(kWalPageSize - size), kWalPageSize - size, 0);
  // The page of the first record can have started on the previous timeline, which recovery accepts
  // only if the history file lists it.
  const Lsn start_lsn = start_cursor_.end_lsn;
  if (allows_gaps && page_lsn < start_lsn && start_lsn < page_lsn + kWalPageSize)
    store(page.data() + offsetof(postgres::WalPageHeader, timeline), start_cursor_.timeline);
  for (auto patch = patches_.lower_bound(std::max(page_lsn, replayed_lsn_));
       allows_gaps && patch != patches_.end() && patch->first < page_lsn + size; ++patch) {
    page[patch->first - page_lsn] = patch->second;
  }
  co_return Buffer(std::move(page));
}

}  // namespace pagestore::compute
