// Resolves the FSM entries of a worker's new pieces on the thread pool, by redo on the outlines of
// their pages. See journal/fsm-entries.md.
#pragma once

#include <absl/container/btree_map.h>

#include "runtime/synchronization.h"
#include "storage/fsm/outline_table.h"
#include "storage/version/memory_layer.h"

namespace pagestore::storage {

// Changes are queued, and applied in order by one job at a time. Only the jobs use the table. An
// entry that they leave unresolved costs a replay of its page, and never a wrong answer.
class FsmResolver {
 public:
  struct Batch {
    LogPosition from;
    LogPosition to;
    Buffer pieces;
    std::vector<OutcomeCell*> cells;  // One for each piece that has_fsm_entry.
    std::shared_ptr<const MemoryLayer> cell_owner;
    uint32_t stripe_size_pages = 0;
  };
  // The state of a page at the store's position: its outline at lsn, and the pieces above lsn.
  struct ReplayedPage {
    PageKey key;
    Lsn lsn;
    postgres::HeapOutline outline;
    std::vector<std::pair<std::shared_ptr<const MemoryLayer>, MemoryLayer::PieceList>> piece_lists;

    [[nodiscard]] std::vector<Piece> copy_later_pieces() const;
  };
  // Receives a range in which a job has left entries unresolved.
  using Listener = absl::AnyInvocable<void(const GroupRange&)>;

  FsmResolver(Scheduler& scheduler, size_t capacity_bytes);

  // A null listener removes the store's.
  void set_listener(uint64_t store_id, Listener listener);
  // Call for every batch of a store, also an empty one. After a gap, the store's pages are removed.
  void add_batch(uint64_t store_id, Batch batch);
  void add_page(uint64_t store_id, const LogPosition& position, ReplayedPage page);
  void remove_page(uint64_t store_id, const PageKey& key);
  void remove_store(uint64_t store_id);
  // Gives the parent's outlines in range to a child that starts at the parent's position.
  void add_child(uint64_t parent_id, uint64_t child_id, HashRange range,
                 uint32_t stripe_size_pages);

  // Returns when the store's pieces up to lsn are applied. That needs neither I/O nor other shards.
  Task<> wait_until_applied(uint64_t store_id, Lsn lsn);
  // Returns false if it has returned true for this page in the last few seconds.
  [[nodiscard]] bool take_outline_request(uint64_t store_id, const PageKey& key);

 private:
  // The lowest and highest LSN of the unresolved entries, by store ID and group.
  using UnresolvedRanges = absl::btree_map<std::pair<uint64_t, PageKey>, std::pair<Lsn, Lsn>>;
  using Change = absl::AnyInvocable<void(OutlineTable&, UnresolvedRanges&)>;

  static void apply_batch(uint64_t store_id, const Batch& batch, OutlineTable& table,
                          UnresolvedRanges& unresolved);
  // Removes the store unless the resolver has its batches up to exactly position.
  void check_position(uint64_t store_id, const LogPosition& position);
  void add_change(Change change, size_t byte_count = 0);
  void start_job();
  Task<> run_job();

  Scheduler& scheduler_;
  size_t capacity_bytes_;
  std::shared_ptr<OutlineTable> table_;
  std::vector<Change> changes_;
  size_t queued_bytes_ = 0;
  absl::flat_hash_map<uint64_t, LogPosition> positions_;  // Of the stores that can have pages.
  // For each store with pieces in changes_, the LSN above which they are.
  absl::flat_hash_map<uint64_t, Lsn> queued_after_lsns_;
  absl::flat_hash_map<uint64_t, Listener> listeners_;
  uint64_t started_job_count_ = 0;
  uint64_t finished_job_count_ = 0;
  std::vector<uint32_t> request_tags_;  // Direct-mapped, and empty until the first request.
  Signal job_finished_;
  Timer job_timer_;
  TaskGroup tasks_;
};

}  // namespace pagestore::storage
