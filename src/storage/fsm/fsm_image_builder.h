// Adds images of a store's dependent keys, so that a read at any LSN starts from a recent one and
// meets no unresolved truncation.
#pragma once

#include <absl/container/btree_map.h>

#include "storage/store_state.h"

namespace pagestore::storage {

// The methods only record work, which starts from the event loop. One key's images are started in
// log order, each from the latest finished one.
class FsmImageBuilder {
 public:
  explicit FsmImageBuilder(StoreState& state) : state_(state) {}

  // Requests an image at each truncation, and at batch_end_lsn after dependent_image_piece_count
  // other pieces of one key.
  void count_piece(const Piece& piece, Lsn batch_end_lsn);
  // Requests an image at the store's position, unless an image of key is pending.
  void report_long_chain(const PageKey& key);
  // Forgets the counts of pieces.
  void release_memory() { piece_counts_ = {}; }

 private:
  // lsn ends a log entry or a truncation record.
  void request_image(const PageKey& key, Lsn lsn);
  Task<> run_rounds();
  // Builds the images that have been requested so far. Always succeeds, because the other keys can
  // depend on other shards than one that has failed.
  Task<Status> build_images(PageKey key);
  Task<Status> build_image(PageKey key, Lsn lsn);

  StoreState& state_;
  absl::flat_hash_map<PageKey, uint32_t> piece_counts_;
  absl::btree_map<PageKey, std::vector<Lsn>> requested_lsns_;  // In ascending order.
  bool has_task_ = false;
  bool has_failed_image_ = false;  // In this round. It stays requested.
  TaskGroup tasks_;
};

}  // namespace pagestore::storage
