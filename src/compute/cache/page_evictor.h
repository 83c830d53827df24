// Drops the written pages that the store reproduces, and reduces the others to residuals, which it
// compares again at growing intervals.
#pragma once

#include <set>

#include "compute/cache/page_patches.h"
#include "compute/last_written_lsns.h"

namespace pagestore::compute {

// Refers to an entry across a suspension.
struct EntrySnapshot {
  explicit EntrySnapshot(const CacheEntry& entry);

  // Returns nullptr if the page has been written, evicted or truncated since.
  [[nodiscard]] CacheEntry* find_entry() const;

  std::shared_ptr<RelationFile> file;
  BlockNumber block;
  PageSource source;
};

class PageEvictor {
 public:
  static constexpr size_t kBatchSize = 64;

  PageEvictor(const CacheContext& context, LastWrittenLsns& last_written_lsns);

  // batch has written entries that are in no queue. Leaves an entry unchanged only after a failure.
  Task<> compare_pages(std::span<const EntrySnapshot> batch);
  // For a written entry without a slot in the cache.
  void schedule_comparison(CacheEntry& entry);
  // Keeps the page of entry whole, now and after any later write, so that its quarantine in the
  // store does not affect this server.
  void retain_page(CacheEntry& entry, const Buffer& written_page);
  [[nodiscard]] const std::set<PageKey>& get_retained_keys() const { return retained_keys_; }

  std::function<void(CacheEntry&)> on_unexplained_difference;  // May be empty.

 private:
  static constexpr size_t kIntervalCount = 6;

  struct Comparison {
    Buffer written_page;
    Buffer stored_page;  // Empty if the store has refused the read.
    Lsn lsn;
    std::optional<ResidualCause> cause;
    CommandPatch command;  // Which stored_page needs if there is no cause.
  };

  // stored_page is of lsn. After an eviction, reads of the page are at or above read_lsn.
  [[nodiscard]] Comparison compare_page(const CacheEntry& entry, Buffer written_page,
                                        Buffer stored_page, Lsn lsn, Lsn read_lsn) const;
  // Removes the cause kCommandId if a CommandPatch explains it, and is likely to cover many pages.
  void try_command_patch(CacheEntry& entry, Comparison& comparison) const;
  // Applies comparison unless one with the store's page at the written page's own LSN is better.
  // Returns false if the entry has changed.
  Task<bool> compare_at_page_lsn(const EntrySnapshot& snapshot, Comparison comparison);
  void apply_comparison(CacheEntry& entry, const Comparison& comparison);
  [[nodiscard]] std::vector<EntrySnapshot> take_due_entries();
  Task<> repeat_comparisons();
  Task<> invalidate_kernel_cache();
  Task<> release_invalidated_entries();

  const CacheContext& context_;
  LastWrittenLsns& last_written_lsns_;
  std::array<EntryQueue, kIntervalCount> scheduled_entries_;  // By comparison_count.
  // Entries with ResidualCause::kKernelCache, before and after their invalidation.
  EntryQueue equivalent_entries_;
  EntryQueue invalidated_entries_;
  std::set<PageKey> retained_keys_;
  TaskGroup tasks_;
};

}  // namespace pagestore::compute
