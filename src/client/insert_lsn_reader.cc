#include "client/insert_lsn_reader.h"

#include "postgres/wal_format.h"
#include "runtime/concurrency.h"

namespace pagestore {
namespace {

constexpr uint64_t kMinSegmentSize = kMiB;
// Reads must not depend on the log.
constexpr Duration kLogStatusTimeout = 1s;

}  // namespace

Task<bool> InsertLsnReader::is_end_of_page_header(Lsn lsn) {
  if (lsn.value % postgres::kWalPageSize == sizeof(postgres::WalPageHeader)) co_return true;
  constexpr size_t kHeaderSize = sizeof(postgres::WalSegmentHeader);
  if (lsn.value % kMinSegmentSize != kHeaderSize) co_return false;
  if (segment_size_ == 0) {
    std::optional<Result<LogStatus>> status;
    Signal reply_signal(runtime_);
    TaskGroup request_task;
    request_task.spawn(store_result(database_.get_log_status(), status, reply_signal));
    const Duration timeout = std::min(kLogStatusTimeout, timeout_ / 2);
    if (!status) co_await reply_signal.wait_until(runtime_.get_time() + timeout);
    if (status && *status) segment_size_ = (*status)->cursor.segment_size;
  }
  co_return segment_size_ != 0 && lsn.value % segment_size_ == kHeaderSize;
}

template <typename T, typename Read>
Task<Result<T>> InsertLsnReader::read_at_equivalent_lsn(Lsn lsn, Read read) {
  const TimePoint deadline = runtime_.get_time() + timeout_;
  if (co_await is_end_of_page_header(lsn)) {
    Result<T> result = co_await read(lsn - lsn.value % postgres::kWalPageSize, deadline);
    // lsn can be the first that is readable.
    if (result || result.error().code != ErrorCode::kLsnTooOld) co_return result;
  }
  co_return co_await read(lsn, deadline);
}

Task<Result<std::vector<PageData>>> InsertLsnReader::get_pages(std::vector<PageKey> keys, Lsn lsn) {
  return read_at_equivalent_lsn<std::vector<PageData>>(
      lsn, [this, keys = std::move(keys)](Lsn read_lsn, TimePoint deadline) {
        return database_.get_pages(keys, read_lsn, {}, deadline);
      });
}

Task<Result<ForkSize>> InsertLsnReader::get_size(ForkId fork_id, Lsn lsn) {
  return read_at_equivalent_lsn<ForkSize>(lsn, [this, fork_id](Lsn read_lsn, TimePoint deadline) {
    return database_.get_size(fork_id, read_lsn, {}, deadline);
  });
}

Task<Result<std::vector<ForkSize>>> InsertLsnReader::get_sizes(std::vector<ForkId> fork_ids,
                                                               Lsn lsn) {
  return read_at_equivalent_lsn<std::vector<ForkSize>>(
      lsn, [this, fork_ids = std::move(fork_ids)](Lsn read_lsn, TimePoint deadline) {
        return database_.get_sizes(fork_ids, read_lsn, {}, deadline);
      });
}

}  // namespace pagestore
