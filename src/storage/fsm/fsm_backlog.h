// Resolves in the background the FSM entries of one store that redo on outlines has left, so that
// reads rarely replay heap pages.
#pragma once

#include <absl/container/btree_map.h>

#include "storage/store_state.h"

namespace pagestore::storage {

// The backlog is not stored: a layer counts its unresolved entries, and a primary scans each such
// layer once.
class FsmBacklog {
 public:
  explicit FsmBacklog(StoreState& state);
  FsmBacklog(const FsmBacklog&) = delete;
  ~FsmBacklog();

  // Call when the layers or the role may have changed.
  void check_layers() {
    if (!has_task_ && find_unscanned_layer()) start_task();
  }

 private:
  void add_range(const GroupRange& range);
  [[nodiscard]] LayerPtr find_unscanned_layer() const;
  void start_task();
  Task<> run_rounds();
  Task<Status> resolve_queued_ranges();
  // Also resolves the ranges that are queued meanwhile, which reads are more likely to need.
  Task<Status> resolve_layer(LayerPtr layer);
  void mark_scanned(const Layer& layer);

  StoreState& state_;
  absl::btree_map<PageKey, GroupRange> ranges_;
  std::vector<std::string> scanned_layer_names_;
  bool has_task_ = false;
  TaskGroup tasks_;
};

}  // namespace pagestore::storage
