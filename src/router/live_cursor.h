#pragma once

#include <atomic>
#include <condition_variable>
#include <list>
#include <memory>
#include <mutex>

#include "router/router.h"
#include "runtime/scheduler.h"

namespace pagestore {

// Routes consecutive entries while the log replicates them, large ones on another thread. The
// batches do not depend on which thread routes an entry, so the event loop stays deterministic.
// Call the methods from one event loop.
class LiveCursor {
 public:
  // The event loop may wait for the routing of an entry, so a larger one gets kOverloaded.
  static constexpr size_t kMaxEntryBytes = 16 * kMiB;

  struct RoutedEntry {
    LogPosition position;
    const std::vector<RoutedBatch>* batches;  // Valid until they are taken.
  };

  // Entries of min_parallel_bytes or more are routed on another thread.
  LiveCursor(Scheduler& scheduler, uint32_t stripe_size_pages, size_t min_parallel_bytes,
             Callback on_routed = nullptr);
  ~LiveCursor();

  // Requires get_entry_count() == 0.
  void set_targets(std::span<const HashRange> ranges);
  // With should_notify, the event loop normally calls on_routed once the entry is routed.
  // compresses applies to every entry that is not routed yet.
  void add_entry(LogEntryPtr entry, bool should_notify = false, bool compresses = false);

  // These refer to the entries that have been added and not taken.
  [[nodiscard]] size_t get_entry_count() const { return positions_.size(); }
  [[nodiscard]] const LogPosition& get_first_position() const { return positions_.front(); }
  // Returns the first entries that are routed without an error, at most max_count.
  [[nodiscard]] std::vector<RoutedEntry> list_routed_entries(size_t max_count) const;
  // Returns one batch of the first entry for each target. Blocks while another thread routes that
  // entry, and routes it itself if none has started to. After an error the cursor is unusable.
  Result<std::vector<RoutedBatch>> take_batches();

 private:
  struct SharedState {
    explicit SharedState(uint32_t stripe_size_pages) : router(stripe_size_pages) {}

    // Requires !is_routing. Releases lock while it computes.
    void route_next_entry(std::unique_lock<std::mutex>& lock);
    void route_all_entries();

    Result<std::vector<RoutedBatch>> route_entry(const LogEntry& entry);

    std::atomic<bool> compresses = false;
    std::mutex mutex;
    std::condition_variable entry_routed;
    bool is_routing = false;  // The thread that has set it owns router.
    Router router;
    std::list<LogEntryPtr> unrouted_entries;
    std::list<Result<std::vector<RoutedBatch>>> results;
  };

  Scheduler& scheduler_;
  const size_t min_parallel_bytes_;
  const std::shared_ptr<SharedState> state_;
  const std::shared_ptr<Callback> on_routed_;
  std::list<LogPosition> positions_;
};

}  // namespace pagestore
