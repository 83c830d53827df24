#include "compute/cache/database_store.h"

#include "base/log.h"
#include "compute/files/file_content.h"
#include "compute/metrics.h"
#include "runtime/retry.h"

namespace pagestore::compute {
namespace {

template <typename Key>
void report_failure(const Key& first_key, const Error& error) {
  if (error.code == ErrorCode::kLsnTooOld) return;  // The caller has an alternative, or reports it.
  get_metrics().failed_reads.Increment();
  log_warning("store_read_failed", {{"first_key", first_key}, {"error", error}});
}

constexpr auto kIsFsm = [](const auto& key) { return key.fork == Fork::kFsm; };

}  // namespace

template <typename Read>
auto DatabaseStore::retry_read(Read read) {
  const TimePoint deadline = scheduler_.get_time() + timeout_;
  return retry(scheduler_, {.deadline = deadline}, std::bind_front(std::move(read), deadline));
}

Status DatabaseStore::check_repaired(const PageKey& key) const {
  if (!postgres::is_key_unchecked(unchecked_keys_, key)) return {};
  Failure failure =
      make_error(ErrorCode::kCorruption,
                 "key={} was corrupt at this server's start, and so has not been checked for "
                 "unlogged changes; restart the compute once the page is repaired",
                 key);
  report_failure(key, failure.value());
  return failure;
}

Task<Result<std::vector<Buffer>>> DatabaseStore::read_pages(std::vector<PageKey> keys, Lsn lsn,
                                                            Lsn not_modified_since) {
  for (const PageKey& key : keys) CO_RETURN_IF_ERROR(check_repaired(key));
  auto pages = co_await retry_read([&](TimePoint deadline) {
    return read_loops_.read_pages(keys, lsn, not_modified_since, deadline);
  });
  if (pages) co_return pages;
  report_failure(keys.front(), pages.error());
  if (pages.error().code != ErrorCode::kCorruption || !std::ranges::all_of(keys, kIsFsm))
    co_return pages;
  co_return std::vector(keys.size(), get_zero_page());
}

Task<Result<std::vector<ForkSize>>> DatabaseStore::read_unchanged_sizes(
    std::vector<ForkId> fork_ids) {
  co_return co_await retry_read([&](TimePoint deadline) {
    return database_.get_sizes(fork_ids, get_read_lsn(), start_lsn_, deadline);
  });
}

Task<Result<std::vector<ForkListing>>> DatabaseStore::read_initial_sizes(
    std::vector<ForkId> fork_ids) {
  while (true) {
    const auto sizes = co_await read_unchanged_sizes(fork_ids);
    if (sizes) co_return select_existing_forks(fork_ids, *sizes);
    report_failure(fork_ids.front(), sizes.error());
    if (sizes.error().code != ErrorCode::kCorruption || std::erase_if(fork_ids, kIsFsm) == 0)
      co_return Failure(sizes.error());
  }
}

Task<Result<ForkSize>> DatabaseStore::read_current_size(ForkId fork_id) {
  co_return co_await retry_read([&](TimePoint deadline) {
    return database_.get_size(fork_id, get_read_lsn(), {}, deadline);
  });
}

Task<Result<std::vector<ForkId>>> DatabaseStore::list_current_fork_ids() {
  co_return co_await retry_read([&](TimePoint /*deadline*/) {
    return database_.list_fork_ids(get_read_lsn(), postgres::ForkScope::kRelations);
  });
}

}  // namespace pagestore::compute
