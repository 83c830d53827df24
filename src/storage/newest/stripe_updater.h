// Keeps the cached stripes of one store's range up to date with its stored layers.
#pragma once

#include <absl/container/btree_set.h>

#include <deque>

#include "storage/newest/stripe_scan.h"
#include "storage/shard_store.h"
#include "storage/version/version_set.h"

namespace pagestore::storage {

// All of its work is optional: a stripe that it leaves behind only covers a lower LSN.
class StripeUpdater {
 public:
  StripeUpdater(ReadContext& context, NewestCache& cache, const ShardIdentity& identity,
                const ShardVersionSet& versions)
      : context_(context), cache_(cache), identity_(identity), versions_(versions) {}

  // Absorbs the in-memory layers of `previous` that stored layers have replaced.
  void absorb_flushed_layers(const LayerSet& previous);
  // Returns true if the stored layers have pieces that the stripe will not get by absorption.
  [[nodiscard]] bool is_behind(const CachedStripe& stripe) const;
  // Builds the stripe from the stored layers, or catches it up. is_urgent applies to the whole
  // queue until that is empty. Without it, updates yield to those of the worker's other stores.
  void request_update(const StripeId& id, bool is_urgent);
  [[nodiscard]] BuildPacer& get_pacer() { return pacer_; }
  [[nodiscard]] bool has_queued_updates() const { return !queued_ids_.empty(); }

 private:
  struct FlushedLayer {
    std::shared_ptr<const MemoryLayer> layer;
    // The layer has every piece and barrier of the store's range from here to its max_lsn.
    Lsn after_lsn;
  };

  Task<> absorb_layers();
  Task<> absorb_layer(FlushedLayer flushed);
  Task<> update_stripes();
  Task<Status> update_stripe_in_turn(StripeId id);
  Task<Status> update_stripe(StripeId id);
  Task<Status> build_stripe(const LayerSet& layers, RunHeader header);
  Task<Status> catch_up_stripe(const LayerSet& layers, StripeExtension extension);

  ReadContext& context_;
  NewestCache& cache_;
  const ShardIdentity& identity_;
  const ShardVersionSet& versions_;
  std::deque<FlushedLayer> flushed_layers_;  // The first is being absorbed.
  std::deque<StripeId> update_queue_;
  absl::btree_set<StripeId> queued_ids_;  // Includes those that are being updated.
  size_t update_task_count_ = 0;
  bool is_urgent_ = false;
  BuildPacer pacer_{context_.runtime, cache_.paced_io_mutex};
  TaskGroup tasks_;
};

// Returns the cached stripes of the shard's range.
[[nodiscard]] std::ranges::subrange<NewestCache::StripeMap::const_iterator> find_shard_stripes(
    const NewestCache& cache, const ShardIdentity& identity);

}  // namespace pagestore::storage
