// The pages that a standby holds for its first server. They are those that the writer has cached,
// and each is dropped when the log changes it.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "compute/cache/block_file.h"
#include "compute/compute.h"
#include "protocol/standby_messages.h"

namespace pagestore {
class Router;
struct Piece;
}  // namespace pagestore

namespace pagestore::compute {

// Has only main forks, whose pages no record changes without a piece or a barrier.
class WarmPages {
 public:
  // Follows the log and the writer's lists. The pages take slots of blocks, which is empty.
  WarmPages(Scheduler& scheduler, Database& database, std::shared_ptr<BlockFile> blocks,
            uint64_t cache_bytes);

  // Adds no more pages. Precedes the first append of this compute.
  void stop_fetches() { fetch_tasks_.cancel_all(); }
  // The server starts on state. The pages are usable once the log has been followed up to there.
  void start_serving(const StartupState& state);

  // Removes the pages of keys, and returns them as of the server's start, with valid checksums. A
  // buffer is empty if its page is not held.
  Task<std::vector<Buffer>> take_pages(std::vector<PageKey> keys);
  // Must be called when the server writes key.
  void remove_page(const PageKey& key) { pages_.erase(key); }
  // Returns false if no page is left.
  bool remove_any_page();

 private:
  Task<> follow_log();
  Task<Status> follow_from_end();
  Status apply_entry(Router& router, const LogEntry& entry);
  void apply_piece(const Piece& piece);
  void remove_range(const PageKey& first, const PageKey& last);
  Task<> receive_lists();
  void apply_list(const CachedPageList& list);
  Task<> fetch_missing_pages();
  [[nodiscard]] bool is_full() const {
    return pages_.size() + missing_keys_.size() + changed_keys_.size() + fetched_keys_.size() >=
           max_page_count_;
  }

  Scheduler& scheduler_;
  Database& database_;
  const std::shared_ptr<BlockFile> blocks_;
  const size_t max_page_count_;
  // A key is in at most one of these four.
  absl::btree_map<PageKey, BlockPtr> pages_;  // As of followed_lsn_, or of start_lsn_ if lower.
  absl::btree_set<PageKey> missing_keys_;
  absl::btree_set<PageKey> fetched_keys_;  // Of the running read, and unchanged since its LSN.
  // They are fetched once they are listed again, or when the writer pauses, as before a takeover.
  absl::btree_set<PageKey> changed_keys_;
  std::optional<Lsn> followed_lsn_;  // Absent while the log cannot be followed.
  TimePoint last_entry_time_;
  Lsn start_lsn_ = kMaxLsn;
  ChecksumSetter set_checksum_;
  TaskGroup log_task_;
  TaskGroup fetch_tasks_;
};

}  // namespace pagestore::compute
