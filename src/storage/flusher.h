// Writes a store's in-memory layers to its local disk, which needs neither etcd nor the object
// store. See journal/outages.md and journal/secondary-flushes.md.
#pragma once

#include "storage/publication/publisher.h"

namespace pagestore::storage {

struct MergeJob;

// A layer can be published only if it is written in a writer term, after the manifest is loaded,
// and not behind an orphan. Otherwise it is written as an orphan, once the write buffer is nearly
// full. A primary rewrites it later, and a secondary deletes it once a manifest covers it. The two
// steps can run concurrently.
class Flusher {
 public:
  Flusher(StoreState& state, Publisher& publisher) : state_(state), publisher_(publisher) {}

  [[nodiscard]] bool needs_flush() const;
  Task<Status> flush_oldest_layer();

  [[nodiscard]] bool needs_merge() const { return can_rewrite_orphans() || has_new_layer_; }
  // Rewrites the orphans as one layer that can be published. If that is not possible, or there are
  // none, merges unpublished layers, which compaction ignores, so that reads stay cheap.
  Task<Status> merge_unpublished_layers();

  // Follows a failed claim or publication. Above half of max_unpublished_bytes, uploads the store's
  // layers and lets the cache evict them, so that ingest outlasts an outage of etcd.
  Task<Status> unpin_unpublished_layers();

 private:
  [[nodiscard]] bool can_extend_manifest() const {
    return state_.versions.has_term() && state_.get_layers()->is_loaded;
  }
  [[nodiscard]] bool can_rewrite_orphans() const {
    return state_.versions.has_orphan_layer() && can_extend_manifest();
  }
  [[nodiscard]] bool must_write_orphan() const {
    return state_.versions.has_orphan_layer() || !can_extend_manifest();
  }
  [[nodiscard]] bool is_disk_budget_exhausted() const;
  // Returns the time from which a flush no longer waits for must_write_orphan to become false.
  TimePoint update_orphan_deadline();
  Task<Status> upload_and_unpin_file(LayerFile& file);
  Task<Status> rewrite_orphans();
  Task<Status> merge_one_window();
  // Sets the fields of job that name its output, runs it, and replaces its inputs.
  Task<Status> run_job(MergeJob job, bool writes_orphan);

  StoreState& state_;
  Publisher& publisher_;
  // Of the first flush that met must_write_orphan since that was last false.
  TimePoint blocked_time_ = TimePoint::max();
  uint32_t rewrite_io_error_count_ = 0;  // Consecutive.
  bool has_new_layer_ = false;
  // The last log entry of the layers that unpin_unpublished_layers has unpinned.
  uint64_t unpinned_end_index_ = 0;
};

}  // namespace pagestore::storage
