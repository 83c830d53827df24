#include "storage/write_buffer.h"

#include <algorithm>

#include "storage/store_state.h"

namespace pagestore::storage {
namespace {

// Between two passes over the stores. Up to kMaxUnpacedStoreCount are checked after each batch.
constexpr Duration kCheckInterval = 5ms;
constexpr size_t kMaxUnpacedStoreCount = 16;
// Added for each store. A pass takes about a twentieth of this, so it cannot saturate the loop.
constexpr Duration kCheckIntervalPerStore = 10us;

struct StoreBytes {
  StoreState* store = nullptr;
  size_t byte_count = 0;
};

// Returns the largest stores without which the others have at most max_remaining_bytes.
std::vector<StoreState*> select_largest_stores(std::vector<StoreBytes> candidates,
                                               size_t max_remaining_bytes) {
  std::ranges::sort(candidates, {}, &StoreBytes::byte_count);
  std::vector<StoreState*> selected;
  for (size_t total_bytes = 0; const auto& [store, byte_count] : candidates) {
    total_bytes += byte_count;
    if (total_bytes > max_remaining_bytes) selected.push_back(store);
  }
  std::ranges::reverse(selected);
  return selected;
}

}  // namespace

void WriteBuffer::add_bytes(int64_t increase) {
  used_bytes_ += increase;
  // A further holder of a layer is subtracted before its store is updated.
  memory_.set_byte_count(std::max<int64_t>(static_cast<int64_t>(get_charged_bytes()), 0));
  metrics_.write_buffer_bytes.Increment(static_cast<double>(increase));
}

void WriteBuffer::update_store(StoreState& store, size_t previous_bytes) {
  if (previous_bytes == 0) stores_.emplace(store.get_store_id(), &store);
  if (store.get_buffered_bytes() == 0) stores_.erase(store.get_store_id());
  add_bytes(static_cast<int64_t>(store.get_buffered_bytes() - previous_bytes));
}

void WriteBuffer::add_layer_holder(const MemoryLayer& layer) {
  add_bytes(-repeated_bytes_.emplace(&layer, layer.get_byte_count())->second);
}

void WriteBuffer::remove_layer_holder(std::shared_ptr<const MemoryLayer> layer) {
  if (const auto entry = repeated_bytes_.extract(layer.get())) return add_bytes(entry.mapped());
  snapshots_.retire_layer(std::move(layer));
}

bool WriteBuffer::has_large_share(const StoreState& store) const {
  return 2 * store.get_buffered_bytes() * stores_.size() >= used_bytes_;
}

double WriteBuffer::get_pressure() const {
  const double excess = static_cast<double>(get_charged_bytes()) / options_.write_buffer_bytes - 1;
  return std::clamp(excess / kMaxWriteBufferExcess, 0.0, 1.0);
}

void WriteBuffer::relieve_pressure(const StoreState& store) {
  if (!is_nearly_full()) return;
  const TimePoint now = scheduler_.get_time();
  const Duration interval = kCheckInterval + kCheckIntervalPerStore * std::ssize(stores_);
  if (now >= next_freeze_time_ || stores_.size() <= kMaxUnpacedStoreCount) {
    next_freeze_time_ = now + interval;
    freeze_layers();
  }
  // A rewind restarts its replica's stream, so it does not run within the dispatch of a frame.
  if (store.can_flush() && used_bytes_ > options_.write_buffer_bytes / 16 * 15 &&
      now >= next_drop_time_) {
    next_drop_time_ = now + interval;
    drop_timer_.start(0s, [this] { drop_secondary_tails(); });
  }
}

void WriteBuffer::freeze_layers() {
  metrics_.write_buffer_visits.Increment(static_cast<double>(stores_.size()));
  std::vector<StoreBytes> active_layers;
  size_t unflushable_bytes = get_retired_bytes();
  for (const auto& [store_id, store] : stores_) {
    const MemoryLayer* const layer = store->versions.find_active_layer();
    const size_t active_bytes = layer != nullptr ? layer->get_byte_count() : 0;
    // A manifest releases only the layers that it covers completely.
    if (!store->versions.is_primary() &&
        active_bytes >=
            std::max(store->get_buffered_bytes() / 3, options_.flush_threshold_bytes / 4)) {
      store->versions.freeze_active_layer();
      store->notify_change();
    } else if (store->can_flush()) {
      if (active_bytes > 0) active_layers.push_back({store, active_bytes});
      // A store without a writer term flushes its frozen layers only under pressure.
      if (active_bytes < store->get_buffered_bytes()) store->on_change();
    }
    if (!store->can_flush()) unflushable_bytes += store->get_buffered_bytes();
  }
  // The other half of the remainder is for the layers that are being flushed.
  const size_t budget_bytes = options_.write_buffer_bytes;
  const size_t max_active_bytes =
      (budget_bytes - std::min(unflushable_bytes, budget_bytes / 2)) / 2;
  for (StoreState* store : select_largest_stores(std::move(active_layers), max_active_bytes)) {
    store->versions.freeze_active_layer();
    store->notify_change();
  }
}

void WriteBuffer::drop_secondary_tails() {
  absl::flat_hash_set<const MemoryLayer*> flushable_layers;
  size_t flushable_bytes = 0;
  for (const auto& [store_id, store] : stores_) {
    if (!store->can_flush()) continue;
    for (const MemoryLayerEntry& entry : store->get_layers()->memory_layers) {
      if (flushable_layers.insert(entry.layer.get()).second)
        flushable_bytes += entry.layer->get_byte_count();
    }
  }
  std::vector<StoreBytes> tails;
  for (const auto& [store_id, store] : stores_) {
    size_t byte_count = 0;
    for (const MemoryLayerEntry& entry : store->get_layers()->memory_layers) {
      if (!flushable_layers.contains(entry.layer.get()))
        byte_count += entry.layer->get_byte_count();
    }
    if (byte_count > 0) tails.push_back({store, byte_count});
  }
  // The smallest tails stay, because each drop costs a pass over the log.
  const size_t min_kept_bytes = options_.write_buffer_bytes / 16;
  const size_t target_bytes = std::max(14 * min_kept_bytes, flushable_bytes + min_kept_bytes);
  for (StoreState* store :
       select_largest_stores(std::move(tails), target_bytes - flushable_bytes)) {
    store->drop_tail();
  }
}

}  // namespace pagestore::storage
