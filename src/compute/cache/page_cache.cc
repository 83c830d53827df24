#include "compute/cache/page_cache.h"

#include "compute/cache/relation_file.h"
#include "compute/metrics.h"
#include "compute/warm_pages.h"

namespace pagestore::compute {
namespace {

constexpr size_t kMaxReserveCount = 16 * kMiB / kPageSize;
// Two stripes, so that a scan uses several shards.
constexpr size_t kMaxReadAheadCount = 32 * kMiB / kPageSize;
// Beyond kMaxFetchPageCount, each reader gets kMinReadAheadCount.
constexpr int64_t kMaxFetchPageCount = 64 * kMiB / kPageSize;
constexpr size_t kMinReadAheadCount = 4 * kMiB / kPageSize;
// A read or a disk write that ends can also free a slot.
constexpr Duration kSlotPollInterval = 1ms;
constexpr Duration kFailedEvictionDelay = 100ms;

}  // namespace

PageCache::PageCache(CacheContext context, BlockFile& blocks, uint64_t capacity_bytes,
                     Duration timeout)
    : context_(std::move(context)),
      blocks_(blocks),
      slot_count_(capacity_bytes / kPageSize),
      reserve_count_(std::clamp<size_t>(slot_count_ / 4, 1, kMaxReserveCount)),
      timeout_(timeout),
      last_written_lsns_(context_.store.get_read_lsn()),
      eviction_finished_(context_.scheduler),
      slot_mutex_(context_.scheduler, 1) {}

BlockNumber PageCache::get_read_ahead_limit() const {
  return std::min(slot_count_ / 4,
                  fetch_page_count_ < kMaxFetchPageCount ? kMaxReadAheadCount : kMinReadAheadCount);
}

void PageCache::start_verification(PageVerifier::Handlers handlers) {
  verifier_.emplace(context_, evictor_, std::max(slot_count_, kMaxReserveCount),
                    std::move(handlers));
  evictor_.on_unexplained_difference = [this](CacheEntry& entry) {
    if (verifier_) verifier_->add_page(entry, /*is_suspect=*/true);
  };
}

Task<> PageCache::finish_verification() {
  if (verifier_) co_await verifier_->drain_queue();
  verifier_.reset();
}

void PageCache::remove_warm_page(const PageKey& key) {
  if (warm_pages_ != nullptr) warm_pages_->remove_page(key);
}

bool PageCache::remove_any_warm_page() {
  return warm_pages_ != nullptr && warm_pages_->remove_any_page();
}

bool PageCache::try_free_slot() {
  if (blocks_.is_backlogged()) return false;
  while (count_free_slots() == 0) {
    if (remove_any_warm_page()) continue;
    CacheEntry* entry = fetched_entries_.pop_entry();
    if (entry == nullptr) return false;
    entry->file.remove_entry(*entry);
  }
  return true;
}

Task<Status> PageCache::wait_for_slot() {
  // The mutex is fair, so the writes of one file cannot take every slot.
  const Semaphore::Permit permit = co_await slot_mutex_.acquire();
  if (try_free_slot()) co_return {};
  Scheduler& scheduler = context_.scheduler;
  const TimePoint start_time = scheduler.get_time();
  do {
    if (scheduler.get_time() - start_time >= timeout_) {
      co_return make_error(
          ErrorCode::kTimeout,
          "the cache is full of written pages, and none could be evicted within {} s",
          timeout_ / 1s);
    }
    start_evictions();
    co_await eviction_finished_.wait_until(scheduler.get_time() + kSlotPollInterval);
  } while (!try_free_slot());
  get_metrics().throttled_seconds.Increment((scheduler.get_time() - start_time) / 1.0s);
  co_return {};
}

void PageCache::add_page(CacheEntry& entry, Buffer bytes) {
  CHECK(count_free_slots() > 0);
  entry.file.set_source(entry, blocks_.add_block(std::move(bytes)));
  entry.was_read = false;
  (entry.is_written ? written_entries_ : fetched_entries_)
      .push_entry(entry, context_.scheduler.get_time());
  if (entry.is_written && verifier_) verifier_->add_page(entry, /*is_suspect=*/false);
  start_evictions();
}

// The clock algorithm, over both queues in the order of age.
void PageCache::start_evictions() {
  const size_t batch_size = std::min(PageEvictor::kBatchSize, (reserve_count_ + 1) / 2);
  do {  // A warm page is older than any entry.
    if (count_free_slots() + evicting_count_ + batch_size > reserve_count_) return;
  } while (remove_any_warm_page());
  std::vector<EntrySnapshot> batch;
  size_t second_chance_count = 8 * batch_size;  // Bounds the duration of this step.
  for (size_t selected_count = 0; selected_count < batch_size;) {
    EntryQueue& queue = fetched_entries_.get_oldest_time() <= written_entries_.get_oldest_time()
                            ? fetched_entries_
                            : written_entries_;
    CacheEntry* entry = queue.pop_entry();
    if (entry == nullptr) break;
    if (std::exchange(entry->was_read, false) && second_chance_count > 0) {
      --second_chance_count;
      queue.push_entry(*entry, context_.scheduler.get_time());
      continue;
    }
    ++selected_count;
    if (entry->is_written) {
      batch.emplace_back(*entry);
    } else {
      entry->file.remove_entry(*entry);
    }
  }
  if (!batch.empty()) tasks_.spawn(evict_batch(std::move(batch)));
}

Task<> PageCache::evict_batch(std::vector<EntrySnapshot> batch) {
  evicting_count_ += batch.size();
  co_await evictor_.compare_pages(batch);
  if (std::ranges::any_of(batch, &EntrySnapshot::find_entry)) {
    co_await sleep_for(context_.scheduler, kFailedEvictionDelay);
    for (const EntrySnapshot& snapshot : batch) {
      if (CacheEntry* entry = snapshot.find_entry())
        written_entries_.push_entry(*entry, context_.scheduler.get_time());
    }
  }
  evicting_count_ -= batch.size();
  eviction_finished_.notify_all();
}

Task<Result<std::vector<Buffer>>> PageCache::fetch_pages(PageKey first_key,
                                                         BlockNumber page_count) {
  std::vector<PageKey> keys;
  for (PageKey key = first_key; keys.size() < page_count; ++key.block) keys.push_back(key);
  if (warm_pages_ == nullptr) co_return co_await fetch_from_store(std::move(keys));
  std::vector<Buffer> pages = co_await warm_pages_->take_pages(keys);
  std::erase_if(keys,
                [&](const PageKey& key) { return !pages[key.block - first_key.block].empty(); });
  if (keys.empty()) co_return pages;
  CO_ASSIGN_OR_RETURN(std::vector<Buffer> stored_pages, co_await fetch_from_store(keys));
  for (size_t index = 0; index < keys.size(); ++index)
    pages[keys[index].block - first_key.block] = std::move(stored_pages[index]);
  co_return pages;
}

Task<Result<std::vector<Buffer>>> PageCache::fetch_from_store(std::vector<PageKey> keys) {
  get_metrics().fetched_pages.Increment(static_cast<double>(keys.size()));
  Lsn not_modified_since;
  for (const PageKey& key : keys)
    not_modified_since = std::max(not_modified_since, last_written_lsns_.get_lsn(key));
  // Retention never passes the end of the log, so only a replica needs a lease for these reads.
  while (true) {
    const Lsn lsn = context_.store.get_read_lsn();
    auto pages = co_await context_.store.read_pages(keys, lsn, not_modified_since);
    if (pages || pages.error().code != ErrorCode::kLsnTooOld) co_return pages;
    if (lsn != context_.store.get_read_lsn()) continue;
    context_.on_loss(pages.error());
    co_return pages;
  }
}

}  // namespace pagestore::compute
