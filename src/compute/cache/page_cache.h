// The slots of the cache, and the choice of the pages that leave it.
#pragma once

#include "compute/cache/page_verifier.h"

namespace pagestore::compute {

class WarmPages;

// Must outlive its RelationFiles.
class PageCache {
 public:
  // blocks never grows beyond capacity_bytes. A write fails after waiting timeout for a slot.
  PageCache(CacheContext context, BlockFile& blocks, uint64_t capacity_bytes, Duration timeout);

  [[nodiscard]] const CacheContext& get_context() const { return context_; }
  // Returns the largest window of one reader, which is smaller while fetches hold much memory.
  [[nodiscard]] BlockNumber get_read_ahead_limit() const;
  // page_count is the change of the number of pages in all Fetch objects.
  void count_fetch_memory(int64_t page_count) { fetch_page_count_ += page_count; }

  // These are only for a primary. hints must be set before the first fetch of a relation.
  void set_hints(CommitHints& hints) { context_.hints = &hints; }
  void start_verification(PageVerifier::Handlers handlers);
  Task<> finish_verification();
  [[nodiscard]] bool is_retained(const PageKey& key) const {
    return evictor_.get_retained_keys().contains(key);
  }

  // pages has slots of this cache, and outlives it. Precedes the creation of any RelationFile.
  void set_warm_pages(WarmPages& pages) { warm_pages_ = &pages; }
  // Must be called for each written page.
  void remove_warm_page(const PageKey& key);

  // After a success of either, add_page may be called once before the caller suspends.
  [[nodiscard]] bool try_free_slot();
  Task<Status> wait_for_slot();
  void add_page(CacheEntry& entry, Buffer bytes);
  // entry has been written, and needs no slot.
  void add_zero_page(CacheEntry& entry) { evictor_.schedule_comparison(entry); }

  // Returns consecutive pages that have no written entry.
  Task<Result<std::vector<Buffer>>> fetch_pages(PageKey first_key, BlockNumber page_count);
  void spawn_task(Task<> task) { tasks_.spawn(std::move(task)); }

 private:
  [[nodiscard]] size_t count_free_slots() const {
    return slot_count_ - blocks_.get_used_bytes() / kPageSize;
  }
  Task<Result<std::vector<Buffer>>> fetch_from_store(std::vector<PageKey> keys);
  [[nodiscard]] bool remove_any_warm_page();
  void start_evictions();
  Task<> evict_batch(std::vector<EntrySnapshot> batch);

  CacheContext context_;
  BlockFile& blocks_;
  WarmPages* warm_pages_ = nullptr;
  const size_t slot_count_;
  const size_t reserve_count_;  // Eviction runs while fewer slots are free or about to be.
  const Duration timeout_;
  LastWrittenLsns last_written_lsns_;
  EntryQueue fetched_entries_;
  EntryQueue written_entries_;
  size_t evicting_count_ = 0;
  int64_t fetch_page_count_ = 0;
  Signal eviction_finished_;
  Semaphore slot_mutex_;
  PageEvictor evictor_{context_, last_written_lsns_};
  std::optional<PageVerifier> verifier_;
  TaskGroup tasks_;
};

}  // namespace pagestore::compute
