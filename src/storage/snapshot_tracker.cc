#include "storage/snapshot_tracker.h"

#include "storage/version/layer_set.h"

namespace pagestore::storage {
namespace {

constexpr Duration kCheckInterval = 10ms;
// A younger attempt is probably about to finish.
constexpr Duration kMinCancelledAge = 50ms;

Counter& restart_counter = get_counter("storage_restarted_reads_total",
                                       "Slow reads that started again to release flushed layers.");

}  // namespace

void SnapshotTracker::retire_layer(std::shared_ptr<const MemoryLayer> layer) {
  const size_t byte_count = layer->get_byte_count();
  retired_layers_.push_back({std::move(layer), byte_count});
  check_timer_.start(0s, [this] { check_layers(); });
}

void SnapshotTracker::check_layers() {
  retired_bytes_ = 0;
  for (auto& [layer, byte_count] : retired_layers_) {
    if (layer.use_count() > 1) {
      retired_bytes_ += byte_count;
    } else {
      destroy_on_thread_pool(scheduler_, std::move(layer));
    }
  }
  std::erase_if(retired_layers_, [](const RetiredLayer& retired) { return !retired.layer; });
  if (retired_bytes_ > max_retired_bytes_) cancel_reads();
  if (!retired_layers_.empty()) check_timer_.start(kCheckInterval, [this] { check_layers(); });
}

void SnapshotTracker::cancel_reads() {
  // The retired layers that no spared read holds.
  absl::flat_hash_map<const MemoryLayer*, size_t> releasable_bytes;
  for (const auto& [layer, byte_count] : retired_layers_)
    releasable_bytes[layer.get()] = byte_count;
  std::vector<Reader*> readers;
  for (Reader& reader : readers_) readers.push_back(&reader);
  std::ranges::sort(readers, {}, &Reader::start_time);
  const TimePoint now = scheduler_.get_time();
  size_t spared_bytes = 0;
  for (Reader* reader : readers) {
    size_t held_bytes = 0;
    for (const MemoryLayerEntry& entry : reader->layers.memory_layers) {
      held_bytes += releasable_bytes[entry.layer.get()];
    }
    if (held_bytes == 0) continue;
    if (spared_bytes == 0 || spared_bytes + held_bytes <= max_retired_bytes_) {
      spared_bytes += held_bytes;
      for (const MemoryLayerEntry& entry : reader->layers.memory_layers) {
        releasable_bytes.erase(entry.layer.get());
      }
    } else if (now - reader->attempt_time >= kMinCancelledAge) {
      restart_counter.Increment();
      reader->unlink();
      reader->ended.notify_all();
    }
  }
}

}  // namespace pagestore::storage
