#include "compute/warm_pages.h"

#include "base/log.h"
#include "compute/metrics.h"
#include "router/router.h"
#include "runtime/concurrency.h"
#include "runtime/retry.h"

namespace pagestore::compute {
namespace {

constexpr size_t kLogReadBytes = 4 * kMiB;
constexpr size_t kPagesPerFetch = 256;
// Bounds the load on the shards to 16,000 pages a second.
constexpr Duration kMinFetchInterval = 16ms;
constexpr Duration kWriterPauseDuration = 250ms;
constexpr Duration kRetryDelay = 1s;
constexpr PageKey kMaxKey{{{UINT32_MAX, UINT32_MAX}, UINT32_MAX}, Fork::kInit, kSizeBlock};

}  // namespace

// The server needs some free slots at once.
WarmPages::WarmPages(Scheduler& scheduler, Database& database, std::shared_ptr<BlockFile> blocks,
                     uint64_t cache_bytes)
    : scheduler_(scheduler),
      database_(database),
      blocks_(std::move(blocks)),
      max_page_count_(cache_bytes / kPageSize * 15 / 16) {
  log_task_.spawn(follow_log());
  fetch_tasks_.spawn(receive_lists());
  fetch_tasks_.spawn(fetch_missing_pages());
}

void WarmPages::start_serving(const StartupState& state) {
  CHECK(fetch_tasks_.get_task_count() == 0);
  get_metrics().warm_pages.Set(0);
  start_lsn_ = state.lsn;
  set_checksum_ = state.set_checksum;
  missing_keys_.clear();
  fetched_keys_.clear();
  changed_keys_.clear();
  // DatabaseStore must refuse some pages then.
  if (!state.unchecked_keys.empty()) pages_.clear();
  log_info("warm_pages_adopted", {{"page_count", pages_.size()}});
}

Task<std::vector<Buffer>> WarmPages::take_pages(std::vector<PageKey> keys) {
  std::vector<Buffer> pages(keys.size());
  std::vector<size_t> indexes;
  std::vector<Task<Result<Buffer>>> reads;
  for (size_t index = 0; index < keys.size(); ++index) {
    auto node = pages_.extract(keys[index]);
    if (!node || followed_lsn_ < start_lsn_) continue;
    indexes.push_back(index);
    reads.push_back(BlockFile::read_block(std::move(node.mapped())));
  }
  if (reads.empty()) co_return pages;
  std::vector<Result<Buffer>> results = co_await wait_for_all(scheduler_, std::move(reads));
  for (size_t position = 0; position < indexes.size(); ++position) {
    if (!results[position]) continue;
    Bytes page(*results[position]);
    if (set_checksum_) set_checksum_(keys[indexes[position]], page);
    pages[indexes[position]] = std::move(page);
    get_metrics().used_warm_pages.Increment();
  }
  co_return pages;
}

bool WarmPages::remove_any_page() {
  if (pages_.empty()) return false;
  pages_.erase(std::prev(pages_.end()));
  return true;
}

Task<> WarmPages::follow_log() {
  while (true) {
    const Status status = co_await follow_from_end();
    if (status) co_return;
    log_warning("warm_pages_discarded", {{"error", status.error()}});
    followed_lsn_.reset();
    remove_range({}, kMaxKey);
    co_await sleep_for(scheduler_, kRetryDelay);
  }
}

// Succeeds at the server's start. From there on, remove_page shows the changes.
Task<Status> WarmPages::follow_from_end() {
  CO_ASSIGN_OR_RETURN(const LogStatus log, co_await retry(scheduler_, {}, [this] {
                        return database_.get_log_status();
                      }));
  followed_lsn_ = log.commit_position.lsn;
  Router router(log.map.stripe_size_pages);
  router.set_targets(std::array{HashRange{}});
  for (uint64_t index = log.commit_position.index + 1; followed_lsn_ < start_lsn_;) {
    CO_ASSIGN_OR_RETURN(const std::vector<LogEntry> entries, co_await retry(scheduler_, {}, [&] {
                          return database_.await_log(index, kLogReadBytes);
                        }));
    for (const LogEntry& entry : entries) {
      CHECK(entry.position.index == index++);
      CO_RETURN_IF_ERROR(apply_entry(router, entry));
      followed_lsn_ = entry.position.lsn;
      last_entry_time_ = scheduler_.get_time();
    }
  }
  co_return {};
}

Status WarmPages::apply_entry(Router& router, const LogEntry& entry) {
  // The store may have replayed some page wrongly, and refuses it from now on.
  if (entry.has_finding()) remove_range({}, kMaxKey);
  RETURN_IF_ERROR(router.add_entry(entry));
  const Buffer pieces = router.take_batches().front().pieces;
  Piece piece;
  for (PieceReader reader(pieces); !reader.is_at_end(); apply_piece(piece))
    RETURN_IF_ERROR(reader.read(piece));
  return {};
}

void WarmPages::apply_piece(const Piece& piece) {
  const PageKey& key = piece.key;
  const DirectoryId& directory = key.relation.directory;
  if (piece.kind == PieceKind::kTruncateFork) {
    remove_range(key, make_size_key(key.get_fork_id()));
  } else if (piece.kind == PieceKind::kDropRelation) {
    remove_range({key.relation}, make_size_key({key.relation, Fork::kInit}));
  } else if (is_barrier(piece.kind)) {
    remove_range({{directory, 0}}, make_size_key({{directory, UINT32_MAX}, Fork::kInit}));
  } else if (key.fork == Fork::kMain && pages_.erase(key) + fetched_keys_.erase(key) != 0) {
    changed_keys_.insert(key);
  }
}

void WarmPages::remove_range(const PageKey& first, const PageKey& last) {
  const auto erase_keys = [&](auto& keys) {
    keys.erase(keys.lower_bound(first), keys.upper_bound(last));
  };
  erase_keys(pages_);
  erase_keys(missing_keys_);
  erase_keys(fetched_keys_);
  erase_keys(changed_keys_);
}

Task<> WarmPages::receive_lists() {
  for (uint64_t list_id = 0;; co_await sleep_for(scheduler_, kWriterWatchInterval)) {
    const auto response = co_await database_.call_leader(
        GetCachedPagesRequest{database_.get_route().database_id, list_id});
    if (!response || !response->list) continue;
    list_id = response->list->id;
    apply_list(*response->list);
  }
}

// Unlisted pages stay until their slots are needed, because a new writer lists only a few.
void WarmPages::apply_list(const CachedPageList& list) {
  PageKey gap_start = list.first_key;
  const auto remove_gap = [&](const PageKey& end) {
    if (gap_start >= end) return;
    pages_.erase(pages_.lower_bound(gap_start), pages_.lower_bound(end));
    changed_keys_.erase(changed_keys_.lower_bound(gap_start), changed_keys_.lower_bound(end));
  };
  if (is_full()) {
    for (const CachedPageList::Run& run : list.runs) {
      remove_gap(run.first_key);
      gap_start = run.first_key;
      gap_start.block += run.page_count;
    }
    remove_gap(list.next_key.value_or(kMaxKey));
  }
  size_t page_count = 0;
  for (auto [key, run_count] : list.runs) {
    if (key.fork != Fork::kMain) continue;
    for (; run_count-- > 0 && page_count++ < CachedPageList::kMaxPageCount; ++key.block) {
      changed_keys_.erase(key);
      if (!is_full() && !pages_.contains(key) && !fetched_keys_.contains(key))
        missing_keys_.insert(key);
    }
  }
}

Task<> WarmPages::fetch_missing_pages() {
  for (TimePoint next_time;; co_await sleep_for(scheduler_, next_time - scheduler_.get_time())) {
    const TimePoint now = scheduler_.get_time();
    get_metrics().warm_pages.Set(static_cast<double>(pages_.size()));
    const bool has_paused = now - last_entry_time_ >= kWriterPauseDuration;
    auto& source_keys = has_paused && !changed_keys_.empty() ? changed_keys_ : missing_keys_;
    next_time = now + (source_keys.empty() ? kWriterWatchInterval : kMinFetchInterval);
    if (source_keys.empty() || !followed_lsn_) continue;
    std::vector<PageKey> keys;
    while (!source_keys.empty() && keys.size() < kPagesPerFetch)
      keys.push_back(source_keys.extract(source_keys.begin()).value());
    fetched_keys_.insert(keys.begin(), keys.end());
    auto pages = co_await database_.get_pages(keys, *followed_lsn_);
    co_await blocks_->wait_for_backlog();
    for (size_t index = 0; pages && index < keys.size(); ++index) {
      if (PageData& page = (*pages)[index]; page.is_present && fetched_keys_.contains(keys[index]))
        pages_.emplace(keys[index], blocks_->add_block(std::move(page.bytes)));
    }
    fetched_keys_.clear();
    if (!pages) next_time = scheduler_.get_time() + kRetryDelay;
  }
}

}  // namespace pagestore::compute
