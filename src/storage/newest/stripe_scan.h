// Derives runs from layers.
#pragma once

#include "storage/newest/build_pacer.h"
#include "storage/newest/newest_cache.h"
#include "storage/read/layer_reader.h"

namespace pagestore::storage {

// Returns true if a barrier in (after_lsn, lsn] covers a page of the stripe.
[[nodiscard]] bool has_stripe_barrier(const LayerSet& layers, const StripeId& id,
                                      uint32_t stripe_size_pages, Lsn after_lsn, Lsn lsn);

// Adds to builder the stripe's pieces in (after_lsn, end_lsn of its header], all of which are in
// the stored layers. Awaits finish_step after each step, and stops if that fails.
Task<Status> scan_stripe(ReadContext& context, const LayerSet& layers, uint32_t stripe_size_pages,
                         Lsn after_lsn, std::shared_ptr<RunBuilder> builder,
                         absl::AnyInvocable<Task<Status>()> finish_step, BuildPacer* pacer);

// Divides a frozen in-memory layer into pending runs. For the thread pool.
class LayerDivider {
 public:
  LayerDivider(std::shared_ptr<const MemoryLayer> layer, uint32_t stripe_size_pages)
      : layer_(std::move(layer)), stripe_size_pages_(stripe_size_pages) {}

  // Sets the runs of extension. The stripes of successive calls ascend.
  Status fill_extension(StripeExtension& extension);

 private:
  void read_piece() { has_item_ = cursor_->read(item_, image_buffers_); }

  std::shared_ptr<const MemoryLayer> layer_;
  uint32_t stripe_size_pages_;
  std::optional<MemoryLayer::Cursor> cursor_;
  KeyedPiece item_;
  bool has_item_ = false;
  std::vector<Buffer> image_buffers_;
};

}  // namespace pagestore::storage
