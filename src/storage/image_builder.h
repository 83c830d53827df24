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
  void count_dependent_piece(const Piece& piece);
  // Requests an image at the shard's position.
  void request_dependent_image(const PageKey& key);
  // Forgets the counts of dependent pieces.
  void release_memory() { dependent_piece_counts_ = {}; }

 private:
  Task<> dispatch_requests();
  Task<> build_images(PageKey key, std::vector<Lsn> lsns);
  Task<> build_dependent_images();
  void start_dispatching();

  StoreState& state_;
  absl::btree_map<PageKey, std::vector<Lsn>> requested_lsns_;
  absl::btree_set<PageKey> keys_in_progress_;
  absl::flat_hash_map<PageKey, uint32_t> dependent_piece_counts_;
  std::vector<PageKey> dependent_keys_;  // In the order of their requests.
  bool is_dispatching_ = false;
  TaskGroup tasks_;
};

}  // namespace pagestore::storage
