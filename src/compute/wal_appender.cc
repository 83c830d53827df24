#include "compute/wal_appender.h"

#include "base/test_hook.h"
#include "compute/file_content.h"
#include "compute/metrics.h"
#include "postgres/wal_writer.h"

namespace pagestore::compute {
namespace {

using postgres::kWalPageSize;

constexpr size_t kMaxUnacknowledgedBytes = 32 * kMiB;
constexpr size_t kKeptAcknowledgedBytes = 4 * kMiB;
// Well below the size from which a Writer sends a chunk in parts, which the log abridges.
constexpr size_t kLargeChunkBytes = 2 * kMiB;

}  // namespace

WalAppender::WalAppender(Scheduler& scheduler, Database& database, Writer& writer,
                         const postgres::WalCursor& cursor, ByteSpan last_page,
                         std::function<void(const Error&)> on_failure)
    : scheduler_(scheduler),
      writer_(writer),
      on_failure_(std::move(on_failure)),
      start_cursor_(cursor),
      reader_(scheduler, database),
      skips_wait_(is_test_hook_active("defect.compute.acknowledge_before_append")),
      parser_(cursor, last_page, transactions_),
      sent_lsn_(cursor.end_lsn),
      acknowledged_lsn_(cursor.end_lsn),
      waiters_(scheduler) {
  std::array<uint8_t, kWalPageSize> page{};
  std::ranges::copy(last_page, page.begin());
  keep_pages(cursor.end_lsn - last_page.size(), Buffer::copy_from(page));
}

Task<Status> WalAppender::write_bytes(Lsn lsn, Buffer pages) {
  CO_RETURN_IF_ERROR(status_);
  if (Result<std::vector<ParsedChunk>> chunks = parser_.parse_write(lsn, pages)) {
    for (ParsedChunk& chunk : *chunks) {
      if (chunk.bytes.size() > kLargeChunkBytes) {
        const Lsn last_lsn = chunk.start_lsn + (chunk.bytes.size() - 1);
        for (const Lsn boundary_lsn :
             {chunk.start_lsn, last_lsn - last_lsn.value % start_cursor_.segment_size, last_lsn})
          boundary_pages_.try_emplace(boundary_lsn - boundary_lsn.value % kWalPageSize);
      }
      tasks_.spawn(append_chunk(std::move(chunk)));
    }
    keep_pages(lsn, pages);
    co_await writer_.wait_for_capacity(kMaxUnacknowledgedBytes);
  } else {
    record_failure(chunks.error());
  }
  co_return status_;
}

Task<> WalAppender::append_chunk(ParsedChunk chunk) {
  if (!status_) co_return;
  const TimePoint send_time = scheduler_.get_time();
  sent_lsn_ = chunk.end_lsn;
  const Result<Lsn> result =
      co_await writer_.append(WalChunk{.start_lsn = chunk.start_lsn, .bytes = chunk.bytes});
  if (!result) co_return record_failure(result.error());
  acknowledged_lsn_ = std::max(acknowledged_lsn_, chunk.end_lsn);
  confirmation_time_ = std::max(confirmation_time_, send_time);
  waiters_.notify_through(acknowledged_lsn_);
  get_metrics().appended_bytes.Increment(static_cast<double>(chunk.bytes.size()));
}

Task<Status> WalAppender::sync_writes() {
  if (status_ && acknowledged_lsn_ < sent_lsn_ && !is_defect_enabled(skips_wait_))
    co_await waiters_.wait(sent_lsn_);
  co_return status_;
}

void WalAppender::record_failure(const Error& error) {
  if (!status_) return;
  status_ = Failure(error);
  on_failure_(error);
  waiters_.fail_all();
}

void WalAppender::keep_pages(Lsn lsn, const Buffer& pages) {
  for (size_t offset = 0; offset < pages.size(); offset += kWalPageSize) {
    recent_pages_[lsn + offset] = pages.get_slice(offset, kWalPageSize);
  }
  const Lsn first_kept_lsn =
      acknowledged_lsn_ - std::min(acknowledged_lsn_.value, kKeptAcknowledgedBytes);
  while (!recent_pages_.empty() && recent_pages_.begin()->first < first_kept_lsn) {
    const auto page = recent_pages_.extract(recent_pages_.begin());
    if (const auto entry = boundary_pages_.find(page.key()); entry != boundary_pages_.end())
      entry->second = Buffer::copy_from(page.mapped());
  }
}

void WalAppender::release_pages(Lsn lsn) {
  boundary_pages_.erase(boundary_pages_.begin(), boundary_pages_.lower_bound(lsn));
}

// PostgreSQL reads a prepared transaction from the WAL until the next checkpoint.
Lsn WalAppender::get_oldest_needed_lsn(Lsn first_lsn) const {
  const Lsn lsn = std::max(transactions_.get_oldest_lsn(), first_lsn);
  return lsn - lsn.value % kWalPageSize;
}

Task<Result<Buffer>> WalAppender::read_page(Lsn page_lsn) {
  for (const auto* pages : {&recent_pages_, &boundary_pages_}) {
    if (const auto entry = pages->find(page_lsn); entry != pages->end()) co_return entry->second;
  }
  if (page_lsn + kWalPageSize > acknowledged_lsn_) co_return get_zero_page();
  Result<Buffer> page = co_await reader_.read_wal(page_lsn, kWalPageSize);
  if (page || page.error().code != ErrorCode::kLsnTooOld) co_return page;
  // The log can have released the start of the segment in which a slot is created. Of that part, a
  // decoder needs only the headers of the segment's first page and of the page with restart_lsn.
  const Lsn end_lsn = page_lsn + kWalPageSize;
  const Lsn slot_lsn = get_slot_lsn_();
  const bool has_slot_lsn = page_lsn <= slot_lsn && slot_lsn < end_lsn;
  if (!has_slot_lsn && page_lsn.value % start_cursor_.segment_size != 0) co_return page;
  std::array<uint8_t, kWalPageSize> bytes{};
  std::ranges::copy(postgres::make_wal_page_header(start_cursor_, page_lsn, 0), bytes.begin());
  if (has_slot_lsn) {
    CO_ASSIGN_OR_RETURN(const Buffer records,
                        co_await reader_.read_wal(slot_lsn, end_lsn - slot_lsn));
    std::ranges::copy(ByteSpan(records), bytes.begin() + (slot_lsn - page_lsn));
  }
  co_return Buffer::copy_from(bytes);
}

}  // namespace pagestore::compute
