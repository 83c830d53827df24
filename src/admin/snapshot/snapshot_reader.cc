#include "admin/snapshot/snapshot_reader.h"

#include "base/error_reason.h"
#include "base/log.h"
#include "postgres/wal_files.h"
#include "runtime/concurrency.h"
#include "runtime/retry.h"
#include "storage/verification/evidence.h"

namespace pagestore {
namespace {

constexpr size_t kPagesPerBatch = kMaxPagesPerRead;
constexpr size_t kConcurrentBatchCount = 16;
// Concurrent batches share the link, so their number adapts to keep each far below its deadline.
constexpr int kTargetDurationsPerTimeout = 12;
// A read of up to this many pages does not count as a batch.
constexpr size_t kMaxSmallReadPageCount = 16;
// The running batches may wait for an unavailable shard. So after this long, a waiting batch
// proceeds in parts, which are too small to fill a slow link.
constexpr Duration kMaxBatchWait = 250ms;
constexpr size_t kPagesPerPartialRead = 2;
// Reads do not depend on the controller: without a lease they fail only if retention passes them.
constexpr Duration kMaxLeaseWait = 1s;
constexpr int kRenewalsPerLease = 4;
constexpr Duration kLastRenewalTimeout = 3s;
constexpr Duration kLeaseRetryInterval = 5s;

// The shards are still replaying, or busy.
bool can_read_later(ErrorCode code) {
  return code == ErrorCode::kTimeout || code == ErrorCode::kOverloaded;
}

PageKey get_key(const PageKey& key) { return key; }
PageKey get_key(const ForkId& fork_id) { return make_size_key(fork_id); }

}  // namespace

Result<Lsn> resolve_read_lsn(const LogStatus& status, Lsn lsn) {
  const postgres::WalCursor& cursor = status.cursor;
  if (cursor.end_lsn == Lsn{}) {
    return make_error(ErrorCode::kInvalidArgument, "the database has no data: {}",
                      status.import_lsn != Lsn{} ? "the import of its base backup is unfinished"
                                                 : "its log is empty");
  }
  if (lsn > postgres::get_last_equivalent_lsn(cursor)) {
    return make_error(ErrorCode::kInvalidArgument, "lsn={} is beyond the end of the log, {}", lsn,
                      cursor.end_lsn);
  }
  return std::min(lsn, cursor.end_lsn);
}

struct SnapshotReader::Scan {
  // Returns no keys after the last batch.
  std::vector<PageKey> take_keys() {
    std::vector<PageKey> keys;
    while (!forks.empty() && keys.size() < kPagesPerBatch) {
      if (next_block < forks.front().block_count) {
        keys.push_back(make_page_key(forks.front().fork_id, next_block++));
      } else {
        forks = forks.subspan(1);
        next_block = 0;
      }
    }
    return keys;
  }

  std::span<const ForkListing> forks;  // Those that are not finished.
  BlockNumber next_block = 0;
  BatchConsumer consume_batch;
  ProgressHandler on_progress;
};

SnapshotReader::SnapshotReader(AdminSession& session, Database& database, Lsn lsn, Lease lease,
                               SnapshotDurations durations, std::string lease_holder)
    : session_(session),
      database_(database),
      lsn_(lsn),
      durations_(durations),
      lease_holder_(std::move(lease_holder)),
      batch_signal_(session.runtime),
      lease_signal_(session.runtime) {
  if (lease != Lease::kOwn) return;
  lease_deadline_ = session_.runtime.get_time() + kMaxLeaseWait;
  lease_task_.spawn(renew_lease());
}

Task<> SnapshotReader::renew_lease() {
  while (true) {
    const Status status = co_await request_lease();
    if (!status) log_warning("lease_failed", {{"lsn", lsn_}, {"error", status.error()}});
    lease_deadline_ = {};
    lease_signal_.notify_all();
    co_await sleep_for(session_.runtime,
                       std::min(durations_.lease / kRenewalsPerLease,
                                status ? kMaxLeaseRenewalInterval : kLeaseRetryInterval));
  }
}

template <typename Read, typename ResultTask>
ResultTask SnapshotReader::read_under_lease(Read read) {
  co_await lease_signal_.wait_until(lease_deadline_);
  const TimePoint deadline = session_.runtime.get_time() + durations_.read_timeout;
  co_return co_await retry(session_.runtime, {10ms, 1s, deadline, can_read_later},
                           std::bind_front(std::move(read), deadline), [](const Error& error) {
                             if (can_read_later(error.code))
                               log_info("read_retried", {{"error", error}});
                           });
}

template <typename Key>
bool SnapshotReader::accept_error(std::span<const Key> keys, const Error& error) {
  if (omits_unusable_keys_ && error.reason == ErrorReason::kOrphanDelta) {
    return std::is_same_v<Key, PageKey>;
  }
  const bool omits_any_fork = omits_unusable_keys_ && std::is_same_v<Key, PageKey>;
  if (!storage::is_verification_failure(error) ||
      (!omits_any_fork && std::ranges::count(keys, Fork::kFsm, &Key::fork) == 0)) {
    return false;
  }
  if (keys.size() > 1) return true;
  if (omits_unusable_keys_) {
    failed_keys_.push_back(get_key(keys.front()));
  } else {
    log_warning("fsm_omitted", {{"key", keys.front()}, {"error", error}});
  }
  return true;
}

template <typename Key, typename Item, typename Read>
Task<Result<std::vector<Item>>> SnapshotReader::read_without_failed_keys(std::span<const Key> keys,
                                                                         const Item& absent_item,
                                                                         Read read) {
  Result<std::vector<Item>> result = co_await read(keys);
  if (result || !accept_error(keys, result.error())) co_return result;
  if (keys.size() == 1) co_return std::vector{absent_item};
  std::vector<Item> items;
  for (const auto half : std::array{keys.first(keys.size() / 2), keys.subspan(keys.size() / 2)}) {
    CO_ASSIGN_OR_RETURN(auto part, co_await read_without_failed_keys(half, absent_item, read));
    std::ranges::move(part, std::back_inserter(items));
  }
  co_return items;
}

Task<Status> SnapshotReader::request_lease() {
  CO_RETURN_IF_ERROR(co_await session_.client.call_controller(
      LeaseLsnRequest{database_.get_route().database_id, lsn_,
                      static_cast<uint64_t>(durations_.lease / 1s), lease_holder_, renews_lease_}));
  co_return {};
}

Task<> SnapshotReader::stop_lease_renewal() {
  if (!std::exchange(renews_lease_, false)) co_return;
  lease_task_.cancel_all();
  std::optional<Status> status;
  TaskGroup request_task;
  request_task.spawn(store_result(request_lease(), status, lease_signal_));
  if (!status) co_await lease_signal_.wait_until(session_.runtime.get_time() + kLastRenewalTimeout);
}

Task<Result<std::vector<ForkListing>>> SnapshotReader::list_forks(postgres::ForkScope scope) {
  auto forks = co_await read_under_lease(
      [this, scope](TimePoint /*deadline*/) { return database_.list_forks(lsn_, scope); });
  if (forks || !omits_failed_fsm_keys_ || !storage::is_verification_failure(forks.error())) {
    co_return forks;
  }
  const auto read_sizes = [this](std::span<const ForkId> fork_ids) {
    return read_under_lease([this, fork_ids](TimePoint deadline) {
      return database_.get_sizes({fork_ids.begin(), fork_ids.end()}, lsn_, {}, deadline);
    });
  };
  CO_ASSIGN_OR_RETURN(const std::vector<ForkId> fork_ids, co_await list_fork_ids(scope));
  CO_ASSIGN_OR_RETURN(const auto sizes, co_await read_without_failed_keys(std::span(fork_ids),
                                                                          ForkSize(), read_sizes));
  co_return select_existing_forks(fork_ids, sizes);
}

Task<Result<std::vector<ForkId>>> SnapshotReader::list_fork_ids(postgres::ForkScope scope) {
  return read_under_lease(
      [this, scope](TimePoint /*deadline*/) { return database_.list_fork_ids(lsn_, scope); });
}

Task<Result<ForkSize>> SnapshotReader::get_size(ForkId fork_id) {
  return read_under_lease([this, fork_id](TimePoint deadline) {
    return database_.get_size(fork_id, lsn_, {}, deadline);
  });
}

Task<Result<std::vector<PageData>>> SnapshotReader::get_pages(std::span<const PageKey> keys) {
  const TimePoint wait_deadline =
      session_.runtime.get_time() +
      std::min(kMaxBatchWait, durations_.read_timeout / kTargetDurationsPerTimeout);
  std::vector<PageData> pages;
  while (true) {
    Result<std::vector<PageData>> part;
    if (keys.size() <= kMaxSmallReadPageCount) {
      part = co_await fetch_pages(keys);
    } else if (running_batch_count_ < batch_limit_) {
      part = co_await fetch_batch(keys);
    } else if (session_.runtime.get_time() >= wait_deadline) {
      part = co_await fetch_pages(keys.first(kPagesPerPartialRead));
    } else {
      co_await batch_signal_.wait_until(wait_deadline);
      continue;
    }
    if (!part || (pages.empty() && part->size() == keys.size())) co_return part;
    keys = keys.subspan(part->size());
    std::ranges::move(*part, std::back_inserter(pages));
    if (keys.empty()) co_return pages;
  }
}

Task<Result<std::vector<PageData>>> SnapshotReader::fetch_batch(std::span<const PageKey> keys) {
  const bool is_near_limit = ++running_batch_count_ > batch_limit_ / 2;
  const TimePoint start_time = session_.runtime.get_time();
  auto pages = co_await fetch_pages(keys);
  --running_batch_count_;
  const Duration duration = session_.runtime.get_time() - start_time;
  const Duration target_duration = durations_.read_timeout / kTargetDurationsPerTimeout;
  if (duration < target_duration) {
    // The duration says nothing about more batches than have run at once.
    if (is_near_limit) batch_limit_ = std::min(batch_limit_ + 1, kConcurrentBatchCount);
  } else if (duration > 2 * target_duration && batch_limit_ > 1) {
    --batch_limit_;
  }
  batch_signal_.notify_all();
  co_return pages;
}

Task<Result<std::vector<PageData>>> SnapshotReader::fetch_pages(std::span<const PageKey> keys) {
  const auto read_part = [this](std::span<const PageKey> part) {
    return read_under_lease([this, part](TimePoint deadline) {
      return database_.get_pages({part.begin(), part.end()}, lsn_, {}, deadline);
    });
  };
  if (!omits_failed_fsm_keys_) return read_part(keys);
  static const PageData absent_page{Buffer::copy_from(Page())};
  return read_without_failed_keys(keys, absent_page, read_part);
}

Task<Status> SnapshotReader::read_pages(std::span<const ForkListing> forks,
                                        BatchConsumer consume_batch, ProgressHandler on_progress) {
  Scan scan{.forks = forks,
            .consume_batch = std::move(consume_batch),
            .on_progress = std::move(on_progress)};
  std::vector<Task<Status>> tasks;
  while (tasks.size() < kConcurrentBatchCount) tasks.push_back(read_batches(scan));
  for (const Status& status : co_await wait_for_all(session_.runtime, std::move(tasks))) {
    CO_RETURN_IF_ERROR(status);
  }
  co_return {};
}

Task<Status> SnapshotReader::read_batches(Scan& scan) {
  while (true) {
    while (running_batch_count_ >= batch_limit_) co_await batch_signal_.wait();
    const std::vector<PageKey> keys = scan.take_keys();
    if (keys.empty()) co_return {};
    const auto pages = co_await get_pages(keys);
    Status status = pages.map([](const auto& /*value*/) {});
    if (status) {
      // This task is never cancelled, so the work may borrow from it.
      status = co_await run_offloaded(session_.runtime,
                                      [&] { return scan.consume_batch(keys, *pages); });
    }
    if (!status) {
      scan.forks = {};
      co_return status;
    }
    scan.on_progress(keys.size());
  }
}

uint64_t count_pages(std::span<const ForkListing> forks) {
  uint64_t page_count = 0;
  for (const ForkListing& fork : forks) page_count += fork.block_count;
  return page_count;
}

}  // namespace pagestore
