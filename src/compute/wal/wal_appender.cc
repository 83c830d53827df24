#include "compute/wal/wal_appender.h"

#include "base/test_hook.h"
#include "compute/files/file_content.h"
#include "compute/metrics.h"

namespace pagestore::compute {
namespace {

using postgres::kWalPageSize;

constexpr size_t kMaxUnacknowledgedBytes = 32 * kMiB;
constexpr size_t kKeptAcknowledgedBytes = 4 * kMiB;
constexpr Duration kMinPollInterval = 100us;
// Each kFailedPollsPerStep consecutive failures add one unpolled flush between two polled ones.
constexpr int kFailedPollsPerStep = 4;
constexpr int kMaxFailedPollCount = 15 * kFailedPollsPerStep;
constexpr size_t kMaxPolledBytes = 256 * kKiB;

}  // namespace

WalAppender::WalAppender(Scheduler& scheduler, Database& database, Writer& writer,
                         SavedFiles& saved_files, const postgres::WalCursor& cursor,
                         ByteSpan last_page, std::function<void(const Error&)> on_failure)
    : scheduler_(scheduler),
      writer_(writer),
      saved_files_(saved_files),
      on_failure_(std::move(on_failure)),
      start_cursor_(cursor),
      reader_(scheduler, database),
      skips_wait_(is_test_hook_active("defect.compute.acknowledge_before_append")),
      parser_(cursor, last_page, transactions_),
      sent_lsn_(cursor.end_lsn),
      written_lsn_(cursor.end_lsn),
      acknowledged_lsn_(cursor.end_lsn),
      waiters_(scheduler) {
  reader_.enable_sharing(get_metrics().log_reads);
  std::array<uint8_t, kWalPageSize> page{};
  std::ranges::copy(last_page, page.begin());
  keep_pages(cursor.end_lsn - last_page.size(), Buffer::copy_from(page));
}

Task<Status> WalAppender::write_bytes(Lsn lsn, Buffer pages) {
  CO_RETURN_IF_ERROR(status_);
  const Lsn previous_sent_lsn = sent_lsn_;
  const bool has_new_writer =
      std::exchange(synced_writer_id_, std::nullopt).value_or(writer_id_) != writer_id_;
  append_records(lsn, pages);
  CO_RETURN_IF_ERROR(status_);
  if (std::exchange(buffers_, std::nullopt)) record_poll_outcome(sent_lsn_ == previous_sent_lsn);
  written_lsn_ = std::max(written_lsn_, std::min(sent_lsn_, lsn + pages.size()));
  keep_pages(lsn, pages);
  if (has_new_writer && pages.size() <= kMaxPolledBytes && --unpolled_count_ < 0) {
    unpolled_count_ = 0;
    co_await locate_buffers(lsn);
  }
  co_await writer_.wait_for_capacity(kMaxUnacknowledgedBytes);
  co_return status_;
}

void WalAppender::append_records(Lsn lsn, ByteSpan pages) {
  Result<std::vector<ParsedChunk>> chunks = parser_.parse_write(lsn, pages);
  if (!chunks) return record_failure(chunks.error());
  for (ParsedChunk& chunk : *chunks) tasks_.spawn(append_chunk(std::move(chunk)));
}

// Polls cost CPU time, and gain nothing unless they send all records of the next flush.
void WalAppender::record_poll_outcome(bool has_sent_next_flush) {
  failed_poll_count_ =
      has_sent_next_flush ? 0 : std::min(failed_poll_count_ + 1, kMaxFailedPollCount);
  unpolled_count_ = failed_poll_count_ / kFailedPollsPerStep;
}

// Runs after the append has been sent. The writer's request can arrive before it has blocked.
Task<> WalAppender::locate_buffers(Lsn write_lsn) {
  for (Duration delay{}; status_ && acknowledged_lsn_ < written_lsn_;
       delay = std::max(2 * delay, kMinPollInterval / 2)) {
    co_await sleep_for(scheduler_, delay);
    const Result<WalBuffers> buffers =
        WalBuffers::locate(writer_id_, write_lsn, start_cursor_.segment_size);
    if (buffers) buffers_ = *buffers;
    if (buffers || buffers.error().code != ErrorCode::kUnavailable) break;
  }
}

// The next flush needs the last record before its start, so an append gains only after a pause of
// the insertions. Two equal reads also show that the first has not raced with any of them.
Task<> WalAppender::append_buffered_records() {
  const TimePoint start_time = scheduler_.get_time();
  Bytes previous_pages;
  for (size_t window_size = 4 * kWalPageSize; window_size <= kMaxPolledBytes;) {
    const Duration elapsed_time = scheduler_.get_time() - start_time;
    co_await sleep_for(scheduler_,
                       std::max(kMinPollInterval, elapsed_time / (previous_pages.empty() ? 3 : 8)));
    if (!buffers_ || !status_) break;
    const Lsn lsn = parser_.get_page_lsn();
    Bytes pages = parser_.select_complete_records(buffers_->read_pages(lsn, window_size));
    if (pages.size() > window_size / 2) {
      window_size *= 2;
    } else if (!pages.empty() && std::ranges::equal(pages, previous_pages)) {
      get_metrics().early_appends.Increment();
      append_records(lsn, std::exchange(pages, {}));
    }
    previous_pages = std::move(pages);
  }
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
  const DurationObserver observer(get_metrics().commit_durations, scheduler_);
  synced_writer_id_ = writer_id_;
  if (status_ && acknowledged_lsn_ < written_lsn_ && !is_defect_enabled(skips_wait_)) {
    TaskGroup polling_task;
    if (buffers_) polling_task.spawn(append_buffered_records());
    co_await waiters_.wait(written_lsn_);
  }
  if (const auto record = parser_.find_incomplete_record(); record && status_) {
    const Status status = co_await saved_files_.save_incomplete_record(*record);
    if (!status) record_failure(status.error());
  }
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
  recent_pages_.erase(recent_pages_.begin(), recent_pages_.lower_bound(first_kept_lsn));
}

// PostgreSQL reads a prepared transaction from the WAL until the next checkpoint.
Lsn WalAppender::get_oldest_needed_lsn(Lsn first_lsn) const {
  return std::max(transactions_.get_oldest_lsn(), first_lsn);
}

Task<Result<Buffer>> WalAppender::read_page(Lsn page_lsn, bool allows_gaps) {
  if (const auto entry = recent_pages_.find(page_lsn); entry != recent_pages_.end())
    co_return entry->second;
  if (page_lsn + kWalPageSize > acknowledged_lsn_) co_return get_zero_page();
  co_return co_await (allows_gaps
                          ? reader_.read_page_with_gaps(start_cursor_, page_lsn, kWalPageSize)
                          : reader_.read_wal(page_lsn, kWalPageSize));
}

}  // namespace pagestore::compute
