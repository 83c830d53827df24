// Adds images of the most frequently changed keys to the active in-memory layer.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "storage/store_state.h"

namespace pagestore::storage {

// The methods only record work, which starts from the event loop. Images are optional: one that
// fails or arrives late is omitted.
class ImageBuilder {
 public:
  explicit ImageBuilder(StoreState& state) : state_(state) {}

  // key is not dependent, and has a delta at lsn in the active layer.
  void request_image(const PageKey& key, Lsn lsn);

 private:
  // The base is the key's value at base_lsn. The later pieces are visited on the thread pool.
  struct Job {
    PageKey key;
    std::vector<Lsn> lsns;
    Lsn base_lsn;
    Chain base;
    MemoryLayer::PieceList pieces;
    std::vector<MemoryLayerEntry> payload_owners;
    std::vector<CachedValue> images;  // The result.
  };

  // Thread-safe. Stops at the first failure.
  static void replay_job(Job& job);
  Task<> run_rounds();
  Task<> prepare_job(PageKey key, std::vector<Lsn> lsns);
  void add_images(const Job& job);

  StoreState& state_;
  absl::btree_map<PageKey, std::vector<Lsn>> requested_lsns_;
  absl::btree_set<PageKey> keys_in_progress_;
  std::vector<Job> prepared_jobs_;
  bool has_round_task_ = false;
  TaskGroup tasks_;
};

}  // namespace pagestore::storage
