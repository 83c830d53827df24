// Keeps a worker's FsmUpdateIndex current on the thread pool, so that a lookup of a heap page's FSM
// update rarely replays the page. See journal/fsm-values.md.
#pragma once

#include "protocol/log_entry.h"
#include "runtime/synchronization.h"
#include "storage/fsm/fsm_update_index.h"

namespace pagestore::storage {

// Changes are queued, and applied in order by one job at a time. The event loop reads the index
// only between two jobs.
class FsmTracker {
 public:
  FsmTracker(Scheduler& scheduler, size_t capacity_bytes);

  // Call for every batch of a store, also an empty one. After a gap, the store's pages are removed.
  void add_batch(uint64_t store_id, const LogPosition& from, const LogPosition& to,
                 const Buffer& pieces, Lsn retention_lsn);
  // value is the state of key at the store's position.
  void add_page(uint64_t store_id, const LogPosition& position, const PageKey& key, ValuePtr value);
  void remove_store(uint64_t store_id);

  // Waits until the store's queued pieces up to lsn are applied. Returns one lookup for each key.
  Task<std::vector<FsmUpdateIndex::Lookup>> find_updates(uint64_t store_id,
                                                         std::span<const PageKey> keys,
                                                         Lsn after_lsn, Lsn lsn);

 private:
  // Without pieces and value, it removes the store.
  struct Change {
    uint64_t store_id = 0;
    Buffer pieces;
    Lsn retention_lsn;
    PageKey key;
    ValuePtr value;
  };

  // Removes the store unless the tracker has its batches up to exactly position.
  void check_position(uint64_t store_id, const LogPosition& position);
  void add_change(Change change, size_t byte_count);
  // Returns true if the event loop may search the index for the store's updates up to lsn.
  [[nodiscard]] bool is_searchable(uint64_t store_id, Lsn lsn) const;
  void start_job();
  Task<> run_job();

  Scheduler& scheduler_;
  size_t capacity_bytes_;
  std::shared_ptr<FsmUpdateIndex> index_;
  std::vector<Change> changes_;
  size_t queued_bytes_ = 0;
  absl::flat_hash_map<uint64_t, LogPosition> positions_;  // Of the stores that can have pages.
  // For each store with queued changes, the LSN up to which the index answers without them.
  absl::flat_hash_map<uint64_t, Lsn> applied_lsns_;
  bool must_clear_index_ = false;
  bool is_job_running_ = false;
  // Each running find_updates holds one reference.
  std::shared_ptr<char> search_token_ = std::make_shared<char>();
  TimeSlicer search_slicer_;
  Signal job_ended_;
  Timer job_timer_;
  TaskGroup tasks_;
};

}  // namespace pagestore::storage
