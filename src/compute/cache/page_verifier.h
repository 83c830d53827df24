// Compares each written page with the store's, also without memory pressure. This replaces the
// evidence against replay bugs that full-page images give the shards.
#pragma once

#include <deque>

#include "compute/cache/page_evictor.h"

namespace pagestore::compute {

struct Mismatch {
  PageKey key;
  Lsn lsn;  // Of the store's wrong version.
  bool has_wrong_free_space = false;
};

class PageVerifier {
 public:
  struct Handlers {
    std::function<Task<Status>(Mismatch)> report_mismatch;
    // The store needs an image of a page, which only this server has.
    std::function<void()> request_repair;
  };

  // The pages beyond a backlog of max_queue_size are left to eviction.
  PageVerifier(const CacheContext& context, PageEvictor& evictor, size_t max_queue_size,
               Handlers handlers);

  // entry has been written. It is verified at a limited rate, or next if is_suspect.
  void add_page(CacheEntry& entry, bool is_suspect);
  // Verifies the next pages without that limit, for a bounded time.
  Task<> drain_queue();

 private:
  struct QueuedPage {
    std::weak_ptr<RelationFile> file;
    BlockNumber block = 0;
  };
  struct Candidate {
    EntrySnapshot snapshot;
    Buffer written_page;
  };

  Task<std::vector<Candidate>> take_batch();
  Task<> verify_batch();
  Task<bool> verify_page(const Candidate& candidate, Buffer stored_page, Lsn lsn);
  [[nodiscard]] std::optional<Mismatch> find_mismatch(const PageKey& key, const Page& written_page,
                                                      const Page& stored_page, Lsn lsn) const;
  Task<> confirm_mismatch(const Candidate& candidate, Mismatch mismatch);
  Task<> verify_continuously();

  const CacheContext& context_;
  PageEvictor& evictor_;
  const size_t max_queue_size_;
  const Handlers handlers_;
  std::deque<QueuedPage> queue_;
  size_t unpaced_batch_count_ = 0;
  bool is_verifying_ = false;
  Signal state_changed_;
  Signal drain_started_;
  Semaphore write_back_mutex_{context_.scheduler, 1};
  TaskGroup tasks_;
};

}  // namespace pagestore::compute
